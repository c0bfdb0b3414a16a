// Package dump writes a database as a SQL script in the form of SQLite's .dump command.
package dump

import (
	"context"
	"io"
	"slices"
	"strings"

	"quorate/internal/sql/query"
	"quorate/internal/sql/syntax"
)

// Querier runs read requests. service.Database implements it.
type Querier interface {
	Query(ctx context.Context, request *query.Request, results query.ResultWriter) error
}

// schemaSQL lists tables first, and otherwise keeps the order of creation. Its last column holds the
// quoted names of the stored columns of a table.
const schemaSQL = `SELECT type, tbl_name, sql, CASE WHEN type = 'table' AND rootpage > 0 THEN
  (SELECT group_concat('"' || replace(c.name, '"', '""') || '"', ',' ORDER BY cid) FROM pragma_table_xinfo(s.name) c WHERE hidden = 0) END
FROM sqlite_schema s WHERE sql NOT NULL AND (name NOT LIKE 'sqlite\_%' ESCAPE '\' OR name = 'sqlite_sequence')
ORDER BY type != 'table', name = 'sqlite_sequence', s.rowid`

const sequenceTable = "sqlite_sequence"

// schemaObject is one row of schemaSQL.
type schemaObject struct {
	kind, tableName, sql, columnList string
}

// Write writes one version of the database to output. If tableNames is not empty, it writes only
// those tables and views, with their indexes and triggers. It refuses virtual tables.
func Write(ctx context.Context, database Querier, tableNames []string, output io.Writer) error {
	// Only the statements of one request share a version, and the schema determines the statements.
	// The second request therefore reads the schema again, and fails if it has changed.
	request := &query.Request{Statements: []query.Statement{{SQL: schemaSQL}}, Atomic: true}
	var first scriptWriter
	if err := database.Query(ctx, request, &first); err != nil {
		return err
	}
	objects, err := selectObjects(first.schema, tableNames)
	if err != nil {
		return err
	}
	sections, epilogue := planSections(objects)
	for _, section := range sections {
		request.Statements = append(request.Statements, query.Statement{SQL: section.selectSQL})
	}
	if _, err := io.WriteString(output, "PRAGMA foreign_keys=OFF;\nBEGIN TRANSACTION;\n"); err != nil {
		return err
	}
	if err := database.Query(ctx, request, &scriptWriter{output: output, expectedSchema: first.schema, sections: sections}); err != nil {
		return err
	}
	_, err = io.WriteString(output, epilogue+"COMMIT;\n")
	return err
}

func selectObjects(schema []schemaObject, tableNames []string) ([]schemaObject, error) {
	for _, name := range tableNames {
		if !slices.ContainsFunc(schema, func(object schemaObject) bool { return object.belongsTo(name) }) {
			return nil, query.NewError(query.ClassInvalid, "no such table: %s", name)
		}
	}
	var selected []schemaObject
	for _, object := range schema {
		if len(tableNames) > 0 && object.tableName != sequenceTable && !slices.ContainsFunc(tableNames, object.belongsTo) {
			continue
		}
		if object.kind == "table" && object.columnList == "" {
			return nil, query.NewError(query.ClassInvalid, "a SQL script cannot hold the virtual table %q; take a binary backup",
				object.tableName)
		}
		selected = append(selected, object)
	}
	return selected, nil
}

func (o schemaObject) belongsTo(tableName string) bool {
	return strings.EqualFold(o.tableName, tableName)
}

// formatStatement drops a comment that ends the stored text of a view or index, because it would
// hide the semicolon.
func (o schemaObject) formatStatement() string {
	tokens := syntax.Tokenize(o.sql)
	return o.sql[:tokens[len(tokens)-1].EndOffset()] + ";\n"
}

// planSections returns one section per table, and the statements that must follow all rows.
func planSections(objects []schemaObject) ([]section, string) {
	var sections []section
	var epilogue strings.Builder
	var nameLiterals []string
	for _, object := range objects {
		if object.kind != "table" {
			epilogue.WriteString(object.formatStatement())
			continue
		}
		name := syntax.QuoteIdentifier(object.tableName)
		planned := section{
			prologue:  object.formatStatement(),
			selectSQL: "SELECT " + object.columnList + " FROM " + name,
			rowPrefix: "INSERT INTO " + name + " VALUES(",
		}
		if object.tableName == sequenceTable { // It is the last table.
			if !slices.ContainsFunc(objects, schemaObject.usesSequence) {
				continue
			}
			condition := " WHERE name IN (" + strings.Join(nameLiterals, ",") + ")"
			planned.prologue = "DELETE FROM " + name + condition + ";\n"
			planned.selectSQL += condition
		}
		sections, nameLiterals = append(sections, planned), append(nameLiterals, syntax.QuoteString(object.tableName))
	}
	return sections, epilogue.String()
}

func (o schemaObject) usesSequence() bool {
	return slices.ContainsFunc(syntax.Tokenize(o.sql), func(token syntax.Token) bool { return token.Is("AUTOINCREMENT") })
}
