package introspect

import (
	"fmt"
	"slices"
	"sync"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// A tool that reads one table's definition must not pay for all tables, least of all between the steps of a migration,
// where no cache lasts. So SQLite passes an equality on a key, and only the objects that it locates become rows.

// tableKey is a column by which rows are found.
type tableKey struct {
	column string
	// locate returns at least the objects that have rows with value. Without it, all rows are built, cached and hashed.
	locate func(database *catalog.Database, value query.Value) []catalog.Object
}

// keysByTable lists at most builtin.KeyColumnCount keys for a table, the most selective first.
var keysByTable = map[string][]tableKey{
	"pg_class":       {{"oid", locateByOID}, {"relname", locateByName}},
	"pg_attribute":   {{"attrelid", locateByOID}},
	"pg_attrdef":     {{"adrelid", locateByOID}, {column: "oid"}},
	"pg_index":       {{"indexrelid", locateByOID}, {"indrelid", locateDependents}},
	"pg_constraint":  {{"oid", locateByOID}, {"conrelid", locateByOID}, {"confrelid", locateDependents}, {"conname", locateByConstraint}},
	"pg_type":        {{"oid", locateByOID}, {"typname", locateByName}},
	"pg_inherits":    {{"inhrelid", locateByOID}, {"inhparent", locateDependents}},
	"pg_enum":        {{"enumtypid", locateByOID}},
	"pg_sequence":    {{"seqrelid", locateByOID}},
	"pg_rewrite":     {{"oid", locateByOID}, {"ev_class", locateByOID}},
	"pg_description": {{"objoid", locateByOID}},
	"pg_namespace":   {{"oid", locateByOID}, {"nspname", locateByName}},
	"pg_depend":      {{column: "objid"}, {column: "refobjid"}},
	"pg_proc":        {{"oid", locateByOID}, {"proname", locateRoutinesByName}},
	"pg_trigger":     {{"oid", locateByOID}, {"tgrelid", locateDependents}},
	"pg_opclass":     {{column: "oid"}},
	"pg_collation":   {{column: "oid"}},
	"pg_am":          {{column: "oid"}},
	"pg_tables":      {{"tablename", locateByName}},
	"pg_views":       {{"viewname", locateByName}},
	"pg_indexes":     {{"indexname", locateByName}, {"tablename", locateWithDependents}},
	"pg_sequences":   {{"sequencename", locateByName}},

	"tables":                  {{"table_name", locateByName}},
	"views":                   {{"table_name", locateByName}},
	"columns":                 {{"table_name", locateByName}},
	"table_constraints":       {{"constraint_name", locateByConstraint}, {"table_name", locateByName}},
	"key_column_usage":        {{"constraint_name", locateByConstraint}, {"table_name", locateByName}},
	"constraint_column_usage": {{"constraint_name", locateByConstraint}, {"table_name", locateWithDependents}},
	"referential_constraints": {{"constraint_name", locateByConstraint}},
	"check_constraints":       {{"constraint_name", locateByConstraint}},
}

func locateByOID(database *catalog.Database, value query.Value) []catalog.Object {
	if object := database.FindObject(catalog.OID(value.Integer())); object != nil {
		return []catalog.Object{object}
	} else if owner := database.FindOwner(catalog.OID(value.Integer())); owner != nil {
		return []catalog.Object{owner}
	}
	return nil
}

func addDependents(database *catalog.Database, objects []catalog.Object) []catalog.Object {
	for _, object := range objects {
		objects = append(objects, database.ListDependents(object.GetHeader().OID)...)
	}
	slices.SortFunc(objects, func(left, right catalog.Object) int { return int(left.GetHeader().OID) - int(right.GetHeader().OID) })
	return slices.Compact(objects)
}

func locateDependents(database *catalog.Database, value query.Value) []catalog.Object {
	if value.Integer() == 0 { // It stands for no relation.
		return catalog.ListObjects[catalog.Object](database)
	}
	return addDependents(database, locateByOID(database, value))
}

func locateByName(database *catalog.Database, value query.Value) (objects []catalog.Object) {
	name := string(value.Bytes())
	if _, extension := database.FindExtensionType(name); extension != nil {
		objects = append(objects, extension)
	}
	for _, schema := range database.ListSchemas() {
		if schema.Name == name {
			objects = append(objects, schema)
		}
		if relation := database.FindRelation(schema.OID, name); relation != nil {
			objects = append(objects, relation)
		}
		if dataType := database.FindDataType(schema.OID, name); dataType != nil {
			if owners := locateByOID(database, query.NewInteger(int64(dataType.OID))); owners != nil && !slices.Contains(objects, owners[0]) {
				objects = append(objects, owners[0])
			}
		}
	}
	return objects
}

func locateWithDependents(database *catalog.Database, value query.Value) []catalog.Object {
	return addDependents(database, locateByName(database, value))
}

func locateByConstraint(database *catalog.Database, value query.Value) (objects []catalog.Object) {
	for _, table := range database.ListTablesWithConstraint(string(value.Bytes())) {
		objects = append(objects, table)
	}
	return objects
}

// hashKey is the comparable form of an integer or a text.
type hashKey struct {
	number int64
	text   string
}

func newHashKey(value query.Value) hashKey { return hashKey{value.Integer(), string(value.Bytes())} }

// rowSet holds rows, and hashes them by a key on demand. It is safe for concurrent use.
type rowSet struct {
	rows    [][]query.Value
	getHash [builtin.KeyColumnCount]func() map[hashKey][][]query.Value
}

func newRowSet(rows [][]query.Value) *rowSet {
	s := &rowSet{rows: rows}
	for index := range s.getHash {
		s.getHash[index] = sync.OnceValue(func() map[hashKey][][]query.Value {
			hash := map[hashKey][][]query.Value{}
			for _, row := range rows {
				hash[newHashKey(row[index])] = append(hash[newHashKey(row[index])], row)
			}
			return hash
		})
	}
	return s
}

// findRows returns the rows with value in the key at index, or all rows if index is negative.
func (s *rowSet) findRows(index int, value query.Value) [][]query.Value {
	if index < 0 || len(s.rows) == 0 {
		return s.rows
	}
	return slices.Clip(s.getHash[index]()[newHashKey(value)])
}

// systemRows takes the OID of a table, and the arguments that builtin.KeyedSetModule adds.
var systemRows = builtin.AddRowsFunction(16101, "system_rows", func(c *builtin.Call, arguments []query.Value) (builtin.RowSource, error) {
	keyIndex, value := -1, query.Value{}
	if len(arguments) > 1 {
		keyIndex, value = int(arguments[1].Integer()), arguments[2]
	}
	rows, err := findRows(c, systemTables[catalog.OID(arguments[0].Integer())], keyIndex, value)
	return iterateRows(rows), err
})

func findRows(c *builtin.Call, table *systemTable, keyIndex int, value query.Value) ([][]query.Value, error) {
	generator, hasGenerator := generators[table.Name]
	if !hasGenerator && table.Kind == catalog.KindView && !slices.Contains(emptyViews, table.Name) {
		return nil, query.NewSQLError(sqlstate.FeatureNotSupported, `system view "%s" is not supported`, table.Name)
	}
	builtIns := table.getBuiltIns().findRows(keyIndex, value)
	if !hasGenerator || generator.dependency == onNothing {
		return builtIns, nil
	}
	session := c.Session.(Session)
	b := &builder{printer: printer{scope: session.GetScope(), values: &c.Context}, session: session, table: table}
	if keyIndex >= 0 && table.keys[keyIndex].locate != nil {
		b.objects = table.keys[keyIndex].locate(b.scope.Database, value)
		b.hideObjects()
		generator.addRows(b)
		sought := newHashKey(value)
		return append(builtIns, slices.DeleteFunc(b.rows, func(row []query.Value) bool { return newHashKey(row[keyIndex]) != sought })...), b.err
	}
	key := cacheKey{table: table.OID, database: b.scope.OID, catalogVersion: session.GetCatalog().Version, unfinishedTable: session.GetUnfinishedTable()}
	if table.Schema == catalog.InformationSchemaOID {
		key.actor, key.temporarySchema = b.scope.Actor.GetKey(), b.scope.TemporarySchema
	}
	if generator.dependency == onSearchPath {
		key.searchPath, key.formats = fmt.Sprint(b.scope.ListSearchedSchemas()), c.Settings
	}
	rows := cache.findRows(key)
	if rows == nil {
		b.objects, b.rows = catalog.ListObjects[catalog.Object](b.scope.Database), table.getBuiltIns().rows
		b.hideObjects()
		generator.addRows(b)
		if rows = newRowSet(b.rows); b.err == nil && generator.dependency != onSession {
			cache.addRows(key, rows, len(b.rows)*len(table.slotTypes))
		}
	}
	return rows.findRows(keyIndex, value), b.err
}

// cacheKey identifies all rows of a table.
type cacheKey struct {
	table, database   catalog.OID
	catalogVersion    uint64
	searchPath, actor string
	temporarySchema   catalog.OID
	unfinishedTable   catalog.OID
	formats           types.Settings
}

// maxCachedValueCount bounds rowCache, at about 100 MB.
const maxCachedValueCount = 2 << 20

// rowCache holds the tables that were read whole under the most recently read version of the catalog.
type rowCache struct {
	mutex          sync.Mutex
	catalogVersion uint64
	tables         map[cacheKey]*rowSet
	valueCount     int
}

var cache rowCache

func (c *rowCache) findRows(key cacheKey) *rowSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tables[key]
}

func (c *rowCache) addRows(key cacheKey, rows *rowSet, valueCount int) {
	const valuesPerEntry = 64
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.tables == nil || c.catalogVersion != key.catalogVersion || c.valueCount > maxCachedValueCount {
		c.tables, c.catalogVersion, c.valueCount = map[cacheKey]*rowSet{}, key.catalogVersion, 0
	}
	c.tables[key] = rows
	c.valueCount += valuesPerEntry + valueCount
}
