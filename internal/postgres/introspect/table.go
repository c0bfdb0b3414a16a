package introspect

import (
	_ "embed" // For relations.tsv.
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// relationTable holds facts from the catalog of PostgreSQL 18.
//
//go:generate psql -Xq -f relations.sql -o relations.tsv
//go:embed relations.tsv
var relationTable string

// systemTable is a relation of pg_catalog or information_schema.
type systemTable struct {
	*catalog.Relation
	indexByName map[string]int
	// builtInLines holds the text of the rows that every database has.
	builtInLines []string
	// getDefaults returns a row with the zero value in each column that is not nullable.
	getDefaults func() []query.Value
	getBuiltIns func() [][]query.Value
}

// dependency is what the rows of a table depend on.
type dependency uint8

const (
	onCatalog dependency = iota
	// onSearchPath marks text with names that are qualified only where needed. It also depends on the formats of values.
	onSearchPath
	onSession
)

// generator adds the rows of a table, other than the built-in ones.
type generator struct {
	addRows    func(b *builder)
	dependency dependency
}

var (
	systemTables = map[catalog.OID]*systemTable{}
	// generators is keyed by the name of a relation. The names in the two schemas differ.
	generators = map[string]generator{}
)

func define(name string, dependency dependency, addRows func(b *builder)) {
	generators[name] = generator{addRows, dependency}
}

// emptyViews lists the views of objects that cannot exist. Any other view without a generator is refused, and any
// such table is empty.
var emptyViews = strings.Fields(`pg_group pg_policies pg_rules pg_matviews pg_publication_tables pg_available_extensions
	pg_available_extension_versions pg_prepared_xacts pg_seclabels pg_user_mappings pg_replication_slots pg_stats pg_stats_ext pg_stats_ext_exprs
	attributes column_domain_usage domain_constraints domain_udt_usage domains parameters routines triggered_update_columns triggers transforms
	user_defined_types column_options foreign_data_wrapper_options foreign_data_wrappers foreign_server_options foreign_servers
	foreign_table_options foreign_tables user_mapping_options user_mappings`)

var systemRows = builtin.AddRowsFunction(16101, "system_rows", func(c *builtin.Call, arguments []query.Value) (builtin.RowSource, error) {
	rows, err := getRows(c, systemTables[catalog.OID(arguments[0].Integer())])
	return iterateRows(rows), err
})

func iterateRows(rows [][]query.Value) builtin.RowSource {
	return func() (row []query.Value, _ error) {
		if len(rows) > 0 {
			row, rows = rows[0], rows[1:]
		}
		return row, nil
	}
}

func parseOID(text string) catalog.OID {
	oid, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		panic(fmt.Sprintf("relations.tsv: %v", err))
	}
	return catalog.OID(oid)
}

func init() {
	var table *systemTable
	for line := range strings.Lines(relationTable) {
		line = strings.TrimSuffix(line, "\n")
		if values, isRow := strings.CutPrefix(line, "V\t"); isRow {
			table.builtInLines = append(table.builtInLines, values)
			continue
		}
		table = parseTable(strings.Split(line, "\t"))
		systemTables[table.OID] = table
		catalog.RegisterSystemObjects(table.Relation)
	}
}

func parseTable(fields []string) *systemTable {
	relation := &catalog.Relation{Header: catalog.Header{OID: parseOID(fields[1]), Name: fields[3], Schema: catalog.SystemSchemaOID}, Kind: catalog.RelationKind(fields[4])}
	if fields[2] == "1" {
		relation.Schema = catalog.InformationSchemaOID
	}
	t := &systemTable{Relation: relation, indexByName: map[string]int{}}
	var targets []string
	for index, definition := range strings.Fields(fields[5]) {
		parts := strings.Split(definition, ":")
		column := catalog.Column{Number: index + 1, Name: parts[0], Type: parseOID(parts[1]), Modifier: catalog.NoModifier, IsNotNull: parts[2] == "1"}
		if parts[3] != "0" {
			column.Modifier = int32(parseOID(parts[3]))
		}
		if dataType := types.FindByOID(column.Type); dataType == nil || !dataType.IsSupported() { // No such column has a value.
			column.Type = types.Text.OID
		}
		relation.Columns, t.indexByName[column.Name] = append(relation.Columns, column), index
		targets = append(targets, fmt.Sprintf("c%d AS c%d", index, index+1))
	}
	relation.SystemSource = "(SELECT " + strings.Join(targets, ", ") + " FROM " + systemRows.FormatCall(fields[1:2], nil) + ")"
	t.getDefaults, t.getBuiltIns = sync.OnceValue(t.buildDefaults), sync.OnceValue(t.parseBuiltIns)
	return t
}

func (t *systemTable) buildDefaults() []query.Value {
	row := make([]query.Value, len(t.Columns))
	for index, column := range t.Columns {
		switch dataType := types.FindByOID(column.Type); {
		case !column.IsNotNull:
		case dataType == types.Int2Vector || dataType == types.OIDVector:
			row[index] = types.NewVector(nil)
		case dataType.Storage == query.KindInteger:
			row[index] = query.NewInteger(0)
		case dataType.Storage == query.KindReal:
			row[index] = query.NewReal(0)
		default:
			row[index] = query.NewText("")
		}
	}
	return row
}

func (t *systemTable) parseBuiltIns() (rows [][]query.Value) {
	for _, line := range t.builtInLines {
		row := make([]query.Value, len(t.Columns))
		for index, text := range strings.Split(line, "\t") {
			var err error
			if text != `\N` {
				row[index], err = types.FindByOID(t.Columns[index].Type).ParseText(&types.Context{}, []byte(text))
			}
			if err != nil {
				panic(fmt.Sprintf("relations.tsv: column %d of %s: %v", index+1, t.Name, err))
			}
		}
		rows = append(rows, row)
	}
	return slices.Clip(rows)
}

// builder collects the rows of one table.
type builder struct {
	printer
	session Session
	table   *systemTable
	rows    [][]query.Value
}

// addRow takes pairs of a column's name and its value. An empty string is NULL in a nullable column, as is an empty slice.
func (b *builder) addRow(pairs ...any) {
	b.rows = append(b.rows, slices.Clone(b.table.getDefaults()))
	b.setColumns(pairs...)
}

// setColumns amends the last row.
func (b *builder) setColumns(pairs ...any) {
	row := b.rows[len(b.rows)-1]
	for ; len(pairs) > 0; pairs = pairs[2:] {
		index, found := b.table.indexByName[pairs[0].(string)]
		if !found {
			panic(fmt.Sprintf("relation %s has no column %s", b.table.Name, pairs[0]))
		}
		if value := convertValue(types.FindByOID(b.table.Columns[index].Type), pairs[1]); value.Kind() != query.KindNull {
			row[index] = value
		}
	}
}

func convertValue(dataType *types.Type, value any) query.Value {
	switch value := value.(type) {
	case query.Value:
		return value
	case bool:
		if dataType != types.Bool { // It is yes_or_no of information_schema.
			return query.NewText(map[bool]string{false: "NO", true: "YES"}[value])
		}
		return types.NewBool(value)
	case int:
		return query.NewInteger(int64(value))
	case int32:
		return query.NewInteger(int64(value))
	case int64:
		return query.NewInteger(value)
	case catalog.OID:
		return query.NewInteger(int64(value))
	case float64:
		return query.NewReal(value)
	case byte:
		return types.NewChar(value)
	case string:
		if value != "" {
			return query.NewText(value)
		}
	case []int:
		return convertList(dataType, value)
	case []catalog.OID:
		return convertList(dataType, value)
	case []string:
		return convertList(dataType, value)
	case nil:
	default:
		panic(fmt.Sprintf("value %v has the unexpected type %T", value, value))
	}
	return query.Value{}
}

func convertList[T any](dataType *types.Type, list []T) query.Value {
	elements := make([]query.Value, len(list))
	for index, element := range list {
		if elements[index] = convertValue(types.Text, element); elements[index].Kind() == query.KindNull {
			elements[index] = query.NewText("")
		}
	}
	switch {
	case len(list) == 0:
		return query.Value{}
	case dataType == types.Int2Vector || dataType == types.OIDVector:
		return types.NewVector(elements)
	}
	return types.NewArray(dataType.Element, elements)
}

func (b *builder) listRelations() []*catalog.Relation {
	return catalog.ListObjects[*catalog.Relation](b.scope.Database)
}

// listUserRelations returns the user's relations of one kind.
func (b *builder) listUserRelations(kind catalog.RelationKind) []*catalog.Relation {
	return slices.DeleteFunc(b.listRelations(), func(relation *catalog.Relation) bool { return relation.IsSystem() || relation.Kind != kind })
}

func (b *builder) getSchemaName(object catalog.Object) string {
	return b.scope.FindSchemaByOID(object.GetHeader().Schema).Name
}

// rowsKey identifies the rows of a table.
type rowsKey struct {
	table, database catalog.OID
	catalogVersion  uint64
	searchPath      string
	formats         types.Settings
}

// maxCachedValueCount bounds rowCache, at about 100 MB.
const maxCachedValueCount = 2 << 20

// rowCache holds the rows of the most recently read version of the catalog.
var rowCache struct {
	sync.Mutex
	catalogVersion uint64
	rows           map[rowsKey][][]query.Value
	valueCount     int
}

func getRows(c *builtin.Call, table *systemTable) ([][]query.Value, error) {
	generator, hasGenerator := generators[table.Name]
	if !hasGenerator {
		if table.Kind == catalog.KindView && !slices.Contains(emptyViews, table.Name) {
			return nil, query.NewSQLError(sqlstate.FeatureNotSupported, `system view "%s" is not supported`, table.Name)
		}
		return table.getBuiltIns(), nil
	}
	session := c.Session.(Session)
	scope := session.GetScope()
	key := rowsKey{table: table.OID, database: scope.OID, catalogVersion: session.GetCatalog().Version}
	if generator.dependency == onSearchPath {
		key.searchPath, key.formats = fmt.Sprint(scope.SearchPath), c.Settings
	}
	rowCache.Lock()
	rows, isCached := rowCache.rows[key]
	rowCache.Unlock()
	if isCached {
		return rows, nil
	}
	b := &builder{printer: printer{scope: scope, values: &c.Context}, session: session, table: table, rows: table.getBuiltIns()}
	if generator.addRows(b); b.err == nil && generator.dependency != onSession {
		cacheRows(key, b.rows, len(b.rows)*len(table.Columns))
	}
	return b.rows, b.err
}

func cacheRows(key rowsKey, rows [][]query.Value, valueCount int) {
	rowCache.Lock()
	defer rowCache.Unlock()
	if rowCache.rows == nil || rowCache.catalogVersion != key.catalogVersion || rowCache.valueCount > maxCachedValueCount {
		rowCache.rows, rowCache.catalogVersion, rowCache.valueCount = map[rowsKey][][]query.Value{}, key.catalogVersion, 0
	}
	rowCache.rows[key] = rows
	rowCache.valueCount += max(valueCount, 1)
}

func selectValue[T any](condition bool, ifTrue, ifFalse T) T {
	if condition {
		return ifTrue
	}
	return ifFalse
}
