package plan

import (
	"quorate/internal/sql/query"
	"quorate/internal/sql/syntax"
)

// Database is the node or the transaction whose schema is analyzed.
type Database interface {
	Describe(sql string) (*query.Description, error)
	// Query runs one read-only statement.
	Query(statement query.Statement, results query.ResultWriter) error
}

// Table is the definition of a table or view at one schema version. It is immutable.
type Table struct {
	// ProbeSQL returns no rows. Its columns equal Columns as long as the definition is current.
	ProbeSQL string
	*query.Description
}

// schema implements inference.Schema and records what the inference depends on.
type schema struct {
	cache *Cache
	// database is nil if definitions must come from the cache. Any version is then accepted.
	database Database
	version  uint64

	tables []*Table
	// isIncomplete is set if the inference asked for anything that tables does not record.
	isIncomplete bool
	// hasChanged is set if the schema changed from version during the inference.
	hasChanged bool
}

func (s *schema) GetColumns(name string) ([]query.Column, error) {
	table := s.cache.tables.getEntry(name)
	if s.database != nil && (table == nil || table.SchemaVersion != s.version) {
		var err error
		if table, err = s.describeTable(name); err != nil && query.GetClass(err) != query.ClassSQL {
			return nil, err
		}
	}
	if table == nil {
		s.isIncomplete = true
		return nil, nil
	}
	s.tables = append(s.tables, table)
	return table.Columns, nil
}

func (s *schema) describeTable(name string) (*Table, error) {
	const columnBytes = 128
	probeSQL := "SELECT * FROM " + syntax.QuoteIdentifier(name) + " LIMIT 0"
	description, err := s.database.Describe(probeSQL)
	if err != nil {
		return nil, err
	}
	table := &Table{ProbeSQL: probeSQL, Description: description}
	s.hasChanged = s.hasChanged || table.SchemaVersion != s.version
	s.cache.tables.putEntry(name, table, columnBytes*len(table.Columns))
	return table, nil
}

func (s *schema) QueryStrings(sql, parameter string) (texts []string, err error) {
	if s.isIncomplete = true; s.database == nil {
		return nil, nil
	}
	var collector query.Collector
	if err := s.database.Query(query.Statement{SQL: sql, Parameters: []query.Value{query.NewText(parameter)}}, &collector); err != nil {
		return nil, err
	}
	for _, result := range collector.Results {
		if result.Error != nil {
			return nil, result.Error
		}
		for _, row := range result.Rows {
			texts = append(texts, string(row[0].Bytes()))
		}
	}
	return texts, nil
}
