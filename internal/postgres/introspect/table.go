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
)

// relationTable holds facts from the catalog of PostgreSQL 18.
//
//go:generate psql -Xq -f relations.sql -o relations.tsv
//go:embed relations.tsv
var relationTable string

// systemTable is a relation of pg_catalog or information_schema.
type systemTable struct {
	*catalog.Relation
	// A row has the columns that are keys, then unused slots up to builtin.KeyColumnCount, and then the other columns.
	keys []tableKey
	// indexByName locates a column in a row, and slotTypes has the type at each index, or nil.
	indexByName map[string]int
	slotTypes   []*types.Type
	// builtInLines holds the text of the rows that every database has.
	builtInLines []string
	// getDefaults returns a row with the zero value in each column that is not nullable.
	getDefaults func() []query.Value
	getBuiltIns func() *rowSet
}

// dependency is what the rows of a table depend on.
type dependency uint8

const (
	onNothing dependency = iota
	onCatalog
	// onSearchPath marks text with names that are qualified only where needed. It also depends on the formats of values.
	onSearchPath
	onSession
)

// generator adds the rows of a table, other than the built-in ones.
type generator struct {
	addRows    func(b *builder)
	dependency dependency
	// addBuiltIns, if set, adds the rows that every database has.
	addBuiltIns func(b *builder)
}

var (
	systemTables = map[catalog.OID]*systemTable{}
	// generators is keyed by the name of a relation. The names in the two schemas differ.
	generators = map[string]generator{}
)

func define(name string, dependency dependency, addRows func(b *builder)) {
	generators[name] = generator{addRows: addRows, dependency: dependency}
}

// emptyViews lists the views of objects that cannot exist. Any other view without a generator is refused, and any
// such table is empty.
var emptyViews = strings.Fields(`pg_group pg_policies pg_rules
	pg_available_extension_versions pg_prepared_xacts pg_seclabels pg_user_mappings pg_stats_ext pg_stats_ext_exprs
	transforms column_options foreign_data_wrapper_options foreign_data_wrappers foreign_server_options foreign_servers
	foreign_table_options foreign_tables user_mapping_options user_mappings`)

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

// maxSlotCount is the width of builtin.KeyedSetModule. Only views without rows are wider.
const maxSlotCount = 62

func parseTable(fields []string) *systemTable {
	relation := &catalog.Relation{Header: catalog.Header{OID: parseOID(fields[1]), Name: fields[3], Schema: catalog.SystemSchemaOID}, Kind: catalog.RelationKind(fields[4])}
	if fields[2] == "1" {
		relation.Schema = catalog.InformationSchemaOID
	}
	t := &systemTable{Relation: relation, keys: keysByTable[relation.Name], indexByName: map[string]int{}}
	t.slotTypes = make([]*types.Type, builtin.KeyColumnCount)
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
		slot := slices.IndexFunc(t.keys, func(key tableKey) bool { return key.column == column.Name })
		if slot < 0 {
			slot, t.slotTypes = len(t.slotTypes), append(t.slotTypes, nil)
		} else {
			relation.SystemKeys = append(relation.SystemKeys, column.Number)
		}
		relation.Columns, t.indexByName[column.Name], t.slotTypes[slot] = append(relation.Columns, column), slot, types.FindByOID(column.Type)
		value := selectValue(slot < maxSlotCount, "c"+strconv.Itoa(slot), "NULL")
		targets = append(targets, value+" AS "+catalog.GetColumnStorageName(column.Number))
	}
	relation.SystemSource = fmt.Sprintf("(SELECT %s FROM %s(%s(%d, %d)))",
		strings.Join(targets, ", "), builtin.KeyedSetModule, builtin.PackFunction, systemRows.OID, relation.OID)
	t.getDefaults, t.getBuiltIns = sync.OnceValue(t.buildDefaults), sync.OnceValue(t.parseBuiltIns)
	return t
}

func (t *systemTable) buildDefaults() []query.Value {
	row := make([]query.Value, len(t.slotTypes))
	for _, column := range t.Columns {
		index := t.indexByName[column.Name]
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

func (t *systemTable) parseBuiltIns() *rowSet {
	b := &builder{table: t}
	for _, line := range t.builtInLines {
		row := make([]query.Value, len(t.slotTypes))
		for index, text := range strings.Split(line, "\t") {
			var err error
			if text != `\N` {
				row[t.indexByName[t.Columns[index].Name]], err = types.FindByOID(t.Columns[index].Type).ParseText(&types.Context{}, []byte(text))
			}
			if err != nil {
				panic(fmt.Sprintf("relations.tsv: column %d of %s: %v", index+1, t.Name, err))
			}
		}
		b.rows = append(b.rows, row)
	}
	if generator, found := generators[t.Name]; found && generator.dependency == onNothing {
		generator.addRows(b)
	} else if generator.addBuiltIns != nil {
		generator.addBuiltIns(b)
	}
	return newRowSet(slices.Clip(b.rows))
}

// builder collects the rows of one table.
type builder struct {
	printer
	session Session
	table   *systemTable
	// objects holds at least those that the requested rows describe.
	objects []catalog.Object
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
		if value := convertValue(b.table.slotTypes[index], pairs[1]); value.Kind() != query.KindNull {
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

func listObjects[T catalog.Object](b *builder) (objects []T) {
	for _, object := range b.objects {
		if typed, matches := object.(T); matches {
			objects = append(objects, typed)
		}
	}
	return objects
}

func (b *builder) listRelations() []*catalog.Relation { return listObjects[*catalog.Relation](b) }

// listUserRelations returns the user's relations of one kind.
func (b *builder) listUserRelations(kind catalog.RelationKind) []*catalog.Relation {
	return slices.DeleteFunc(b.listRelations(), func(relation *catalog.Relation) bool { return relation.IsSystem() || relation.Kind != kind })
}

func (b *builder) getSchemaName(object catalog.Object) string {
	return b.scope.FindSchemaByOID(object.GetHeader().Schema).Name
}

func selectValue[T any](condition bool, ifTrue, ifFalse T) T {
	if condition {
		return ifTrue
	}
	return ifFalse
}
