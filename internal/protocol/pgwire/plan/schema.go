package plan

import (
	"fmt"
	"strings"
	"sync/atomic"

	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// Database is the node or the transaction whose schema is read.
type Database interface {
	Describe(sql string) (*query.Description, error)
	// Query runs one read-only statement. schemaVersion is that of query.Request.
	Query(statement query.Statement, schemaVersion uint64, results query.ResultWriter) error
}

// Schema caches the definitions that were read from one schema. It is safe for concurrent use.
type Schema struct {
	// Version is 0 for a private schema, whose definitions are read without a check.
	Version uint64
	// HidesLaterFormIndexes omits the form indexes that a node has added, so that the commit of a
	// transaction reads the same definitions after such a build.
	HidesLaterFormIndexes bool

	id        uint64
	relations boundedMap[translate.Relation]
	// index replaces the scans of the schema once scanCount has reached maxScanCount.
	index     atomic.Pointer[translate.DefinitionIndex]
	scanCount atomic.Int32
}

// maxScanCount is the number of scans for single relations that cost as much as one translate.DefinitionIndex.
const maxScanCount = 4

// getIndex implements translate.SchemaReader.GetIndex. A private schema can change, so it has no index.
func (s *Schema) getIndex(reader translate.SchemaReader) (*translate.DefinitionIndex, error) {
	if index := s.index.Load(); index != nil || s.Version == 0 || s.scanCount.Add(1)%maxScanCount != 0 {
		return index, nil
	}
	index, err := reader.LoadIndex()
	if err == nil {
		s.index.Store(index)
	}
	return index, err
}

// laterFormIndexPattern is an SQL literal that matches the stored result of FormatMissingFormIndex.
var laterFormIndexPattern = syntax.QuoteString("CREATE INDEX `" + types.FormIndexPrefix + "*_" + strings.Repeat("[0-9a-f]", 8) + "` ON *")

var lastSchemaID atomic.Uint64

// NewPrivateSchema returns an empty schema for one transaction or request.
func NewPrivateSchema() *Schema { return &Schema{id: lastSchemaID.Add(1)} }

// formatDefinitionCheck returns a statement that fails unless the relation has these definitions.
func formatDefinitionCheck(name string, definitions []string) string {
	return "SELECT " + function.Prefix + "require_definition(coalesce(group_concat(sql, ''), ''), " +
		syntax.QuoteString(strings.Join(definitions, "")) + ") FROM (" + translate.FormatDefinitionQuery(name) + ");"
}

// FormatMissingFormIndex returns the statement that creates the form index of column, or "" if it needs none.
// The name contains s.Version, because a renamed table keeps the names of its indexes.
func (s *Schema) FormatMissingFormIndex(database Database, column translate.ColumnName) (_ string, err error) {
	relation := s.relations.getEntry(column.Table)
	if relation == nil {
		relation, _, err = s.loadRelation(database, column.Table)
	}
	if relation == nil {
		return "", err
	}
	return relation.FormatMissingFormIndex(column.Column, fmt.Sprintf("_%08x", uint32(s.Version))), nil
}

// loadRelation reads and caches a relation. The relation is nil if none has that name.
func (s *Schema) loadRelation(database Database, name string) (_ *translate.Relation, definitions []string, _ error) {
	reader := translate.SchemaReader{
		ForEachRow: func(sql string, visit func(row []query.Value) error) error { return s.forEachRow(database, sql, visit) },
		DescribeColumns: func(sql string) ([]query.Column, error) {
			description, err := database.Describe(sql)
			if err == nil && s.Version != 0 && description.SchemaVersion != s.Version {
				// This fails if s is outdated. A transaction can also report a version of its own.
				err = s.forEachRow(database, "SELECT '' AS sql", func([]query.Value) error { return nil })
			}
			if err != nil {
				return nil, err
			}
			return description.Columns, nil
		},
	}
	reader.GetIndex = func() (*translate.DefinitionIndex, error) { return s.getIndex(reader) }
	loaded, err := reader.LoadRelation(name)
	if loaded.Relation != nil {
		s.relations.putEntry(name, loaded.Relation, min(loaded.ByteCount, maxEntryBytes/2))
	}
	return loaded.Relation, loaded.Definitions, err
}

func (s *Schema) forEachRow(database Database, sql string, visit func(row []query.Value) error) error {
	if s.HidesLaterFormIndexes {
		sql = "SELECT * FROM (" + sql + ") WHERE sql NOT GLOB " + laterFormIndexPattern
	}
	var collector query.Collector
	if err := database.Query(query.Statement{SQL: sql}, s.Version, &collector); err != nil {
		return err
	}
	if err := collector.Results[0].Error; err != nil {
		return err
	}
	for _, row := range collector.Results[0].Rows {
		if err := visit(row); err != nil {
			return err
		}
	}
	return nil
}
