package plan

import (
	"fmt"
	"strings"
	"sync/atomic"

	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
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
	Version   uint64
	id        uint64
	relations boundedMap[translate.Relation]
}

var lastSchemaID atomic.Uint64

// NewPrivateSchema returns an empty schema for one transaction or request.
func NewPrivateSchema() *Schema { return &Schema{id: lastSchemaID.Add(1)} }

// formatDefinitionQuery returns a query for the statements that define a relation, its indexes and its triggers.
func formatDefinitionQuery(name string) string {
	return "SELECT sql FROM main.sqlite_schema WHERE tbl_name = " + syntax.QuoteString(name) + " COLLATE NOCASE AND sql IS NOT NULL"
}

// formatRelationQuery returns a query for the rows of formatDefinitionQuery, followed by the definitions of
// the tables that may have a foreign key action on the relation. Its second column is 1 for the latter.
func formatRelationQuery(name string) string {
	// A quote in the name may be doubled in a definition.
	pattern := "%REFERENCES%" + strings.NewReplacer(`"`, "%", "'", "%", "`", "%").Replace(fmt.Sprintf("%.64s", name)) + "%ON%"
	return "SELECT sql, 0 FROM (" + formatDefinitionQuery(name) +
		") UNION ALL SELECT sql, 1 FROM main.sqlite_schema WHERE type = 'table' AND sql LIKE " + syntax.QuoteString(pattern)
}

// formatDefinitionCheck returns a statement that fails unless the relation has these definitions.
func formatDefinitionCheck(name string, definitions []string) string {
	return "SELECT " + function.Prefix + "require_definition(coalesce(group_concat(sql, ''), ''), " +
		syntax.QuoteString(strings.Join(definitions, "")) + ") FROM (" + formatDefinitionQuery(name) + ");"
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
	const overheadBytes, treeBytesPerTextByte = 1024, 16
	var collector query.Collector
	if err := database.Query(query.Statement{SQL: formatRelationQuery(name)}, s.Version, &collector); err != nil {
		return nil, nil, err
	}
	if err := collector.Results[0].Error; err != nil {
		return nil, nil, err
	}
	byteCount := overheadBytes
	var childDefinitions []string
	for _, row := range collector.Results[0].Rows {
		if row[1].Integer() == 1 {
			childDefinitions = append(childDefinitions, string(row[0].Bytes()))
			byteCount += len(row[0].Bytes())
			continue
		}
		definitions = append(definitions, string(row[0].Bytes()))
		byteCount += treeBytesPerTextByte * len(row[0].Bytes())
	}
	relation := translate.ParseRelation(definitions)
	if relation == nil {
		description, err := database.Describe("SELECT * FROM " + syntax.QuoteWithBackticks(name))
		if err != nil && sqlstate.ConvertError(err).Code == sqlstate.UndefinedTable {
			return nil, definitions, nil
		}
		if err != nil {
			return nil, nil, err
		}
		relation = translate.NewRelation(description.Columns)
	}
	for _, definition := range childDefinitions {
		relation.RecordCascades(definition)
	}
	s.relations.putEntry(name, relation, min(byteCount, maxEntryBytes/2))
	return relation, definitions, nil
}
