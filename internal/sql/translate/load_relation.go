package translate

import (
	"fmt"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// SchemaReader runs the queries with which LoadRelation reads a schema.
type SchemaReader struct {
	ForEachRow      func(sql string, visit func(row []query.Value) error) error
	DescribeColumns func(sql string) ([]query.Column, error)
	// GetIndex, if set, may return the result of LoadIndex. LoadRelation otherwise scans the schema.
	GetIndex func() (*DefinitionIndex, error)
}

// LoadedRelation is the result of LoadRelation.
type LoadedRelation struct {
	// Relation is nil if none has the name.
	*Relation
	// Definitions holds the rows of FormatDefinitionQuery.
	Definitions []string
	// ByteCount estimates the memory of Relation.
	ByteCount int
}

// FormatDefinitionQuery returns a query for the statements that define a relation, its indexes and its triggers.
func FormatDefinitionQuery(name string) string {
	return "SELECT sql FROM main.sqlite_schema WHERE tbl_name = " + syntax.QuoteString(name) + " COLLATE NOCASE AND sql IS NOT NULL"
}

// formatRelationQuery returns a query for the rows of FormatDefinitionQuery, followed by the definitions of
// the tables that may have a foreign key action on the relation. Its second column is 1 for the latter.
func formatRelationQuery(name string) string {
	// A quote in the name may be doubled in a definition.
	pattern := "%REFERENCES%" + strings.NewReplacer(`"`, "%", "'", "%", "`", "%").Replace(fmt.Sprintf("%.64s", name)) + "%ON%"
	return "SELECT sql, 0 FROM (" + FormatDefinitionQuery(name) +
		") UNION ALL SELECT sql, 1 FROM main.sqlite_schema WHERE type = 'table' AND sql LIKE " + syntax.QuoteString(pattern)
}

// findDefinitions returns the two parts of the result of formatRelationQuery.
func (s SchemaReader) findDefinitions(name string) (definitions, childDefinitions []string, _ error) {
	if s.GetIndex != nil {
		index, err := s.GetIndex()
		if err != nil {
			return nil, nil, err
		}
		if index != nil {
			return index.definitions[foldASCIICase(name)], index.childDefinitions[strings.ToLower(name)], nil
		}
	}
	err := s.ForEachRow(formatRelationQuery(name), func(row []query.Value) error {
		if definition := string(row[0].Bytes()); row[1].Integer() == 1 {
			childDefinitions = append(childDefinitions, definition)
		} else {
			definitions = append(definitions, definition)
		}
		return nil
	})
	return definitions, childDefinitions, err
}

// LoadRelation reads the table, view or table function with the given name.
func (s SchemaReader) LoadRelation(name string) (LoadedRelation, error) {
	const overheadBytes, treeBytesPerTextByte = 1024, 16
	definitions, childDefinitions, err := s.findDefinitions(name)
	if err != nil {
		return LoadedRelation{}, err
	}
	loaded := LoadedRelation{Definitions: definitions, ByteCount: overheadBytes}
	for _, definition := range definitions {
		loaded.ByteCount += treeBytesPerTextByte * len(definition)
	}
	for _, definition := range childDefinitions {
		loaded.ByteCount += len(definition)
	}
	loaded.Relation = ParseRelation(loaded.Definitions)
	if loaded.Relation == nil {
		columns, err := s.DescribeColumns("SELECT * FROM " + syntax.QuoteWithBackticks(name))
		if err != nil && sqlstate.ConvertError(err).Code == sqlstate.UndefinedTable {
			return loaded, nil
		}
		if err != nil {
			return LoadedRelation{}, err
		}
		loaded.Relation = NewRelation(columns)
	}
	for _, definition := range childDefinitions {
		loaded.RecordCascades(definition)
	}
	return loaded, nil
}
