package dump

import (
	"fmt"
	"slices"
	"strings"

	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// schemaSQL lists the tables with pages first, SQLite's own last among them, and otherwise keeps the
// order of creation. Its columns are the fields of schemaObject.
const schemaSQL = `SELECT type, tbl_name, sql,
  CASE WHEN is_stored THEN (SELECT group_concat('"' || replace(c.name, '"', '""') || '"', ',' ORDER BY cid)
    FROM pragma_table_xinfo(tbl_name) c WHERE hidden = 0) END,
  CASE WHEN is_stored AND NOT EXISTS (SELECT 1 FROM pragma_index_info(tbl_name)) THEN
    (SELECT column1 FROM (VALUES ('rowid'), ('_rowid_'), ('oid'))
     WHERE column1 NOT IN (SELECT lower(c.name) FROM pragma_table_xinfo(tbl_name) c)) END
FROM (
  SELECT type, tbl_name, sql, type = 'table' AND rootpage > 0 AS is_stored, rowid AS position FROM sqlite_schema
  WHERE sql NOT NULL AND (name NOT LIKE 'sqlite\_%' ESCAPE '\' OR name IN ('sqlite_sequence', 'sqlite_stat1'))
  UNION ALL SELECT 'pragma', '', 'PRAGMA user_version=' || user_version, 0, -1 FROM pragma_user_version WHERE user_version
  UNION ALL SELECT 'pragma', '', 'PRAGMA application_id=' || application_id, 0, 0 FROM pragma_application_id WHERE application_id)
ORDER BY NOT is_stored, iif(tbl_name GLOB 'sqlite_*', tbl_name, ''), position`

const sequenceTable, statisticsTable = rowid.SequenceTable, "sqlite_stat1"

// schemaObject is one row of schemaSQL.
type schemaObject struct {
	kind, tableName, sql string
	// columnList holds the quoted names of the stored columns. It is empty unless the object is a table with pages.
	columnList string
	// rowIDName is a name of the table's rowid that no column hides, if there is one.
	rowIDName string
	// isDependency marks a view that another dumped definition records.
	isDependency bool
}

func (o schemaObject) isVirtualTable() bool { return o.kind == "table" && o.columnList == "" }

func (o schemaObject) usesSequence() bool {
	tree, _ := syntax.SQLite.Parse(o.sql)
	table, isTable := tree.(*syntax.CreateTable)
	return isTable && table.HasAutoincrement
}

func selectObjects(schema []schemaObject, tableNames []string) ([]schemaObject, error) {
	if len(tableNames) == 0 {
		// A dump that omitted them would be an incomplete backup.
		if slices.ContainsFunc(schema, func(object schemaObject) bool { return catalog.IsReservedName(object.tableName) }) {
			return nil, query.NewError(query.ClassInvalid,
				"a SQL dump cannot hold the PostgreSQL databases of this cluster: take a binary backup, use pg_dump for them, or name the tables to dump")
		}
		return schema, nil
	}
	tables := map[string]schemaObject{}
	for _, object := range schema {
		if object.kind == "table" || object.kind == "view" {
			tables[strings.ToLower(object.tableName)] = object
		}
	}
	isSelected := map[string]bool{sequenceTable: true, statisticsTable: true}
	for _, name := range tableNames {
		table, found := tables[strings.ToLower(name)]
		if !found {
			return nil, query.NewError(query.ClassInvalid, "no such table: %s", name)
		}
		isSelected[strings.ToLower(name)] = true
		if table.isVirtualTable() {
			for _, shadowName := range syntax.ListShadowTables(name, table.sql) {
				isSelected[strings.ToLower(shadowName)] = true
			}
		}
	}
	isOmitted := func(object schemaObject) bool { return !isSelected[strings.ToLower(object.tableName)] }
	return slices.DeleteFunc(slices.Clone(schema), isOmitted), nil
}

// formatStatement returns the statement that creates o.
func (o schemaObject) formatStatement() string {
	if o.isVirtualTable() { // CREATE VIRTUAL TABLE needs the module, and would create the shadow tables again.
		return fmt.Sprintf("PRAGMA writable_schema=ON;\n"+
			"INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql) VALUES('table',%[1]s,%[1]s,0,%[2]s);\n"+
			"PRAGMA writable_schema=OFF;\n", syntax.QuoteString(o.tableName), syntax.QuoteString(o.sql))
	}
	// A comment that ends the stored text of a view or index would hide the semicolon.
	statement, _ := syntax.CutStatement(o.sql)
	return syntax.MarkSQLiteLike(translate.AddChecksum(syntax.JoinCommentLines(statement), o.isDependency)) + ";\n"
}

// planSections returns one section per table, and the statements that must follow all rows.
func planSections(objects []schemaObject) ([]section, string) {
	var sections []section
	var epilogue strings.Builder
	var nameLiterals []string
	// A full-text or spatial index refers to the rows of other tables by their rowids.
	keepsRowIDs := slices.ContainsFunc(objects, schemaObject.isVirtualTable)
	viewNames := map[string]bool{}
	for _, object := range objects {
		translate.CollectViewDependencies(viewNames, object.sql)
	}
	for _, object := range objects {
		object.isDependency = object.kind == "view" && viewNames[strings.ToLower(object.tableName)]
		switch {
		case object.columnList == "":
			epilogue.WriteString(object.formatStatement())
		case object.tableName == statisticsTable:
			planned := object.planInternalSection("tbl", nameLiterals)
			planned.prologue = "ANALYZE sqlite_schema;\n" + planned.prologue // It creates the table.
			sections = append(sections, planned)
		case object.tableName != sequenceTable:
			sections = append(sections, object.planSection(keepsRowIDs))
			nameLiterals = append(nameLiterals, syntax.QuoteString(object.tableName))
		default:
			planned := object.planInternalSection("name", nameLiterals)
			if !slices.ContainsFunc(objects, schemaObject.usesSequence) {
				planned.prologue = rowid.CreateSequenceTableSQL + planned.prologue
			}
			sections = append(sections, planned)
		}
	}
	return sections, epilogue.String()
}

func (o schemaObject) planSection(keepsRowIDs bool) section {
	name := syntax.QuoteIdentifier(o.tableName)
	columnList, target := o.columnList, name
	if keepsRowIDs && o.rowIDName != "" {
		columnList = o.rowIDName + "," + columnList
		target += "(" + columnList + ")"
	}
	return section{
		prologue: o.formatStatement(), selectSQL: "SELECT " + columnList + " FROM " + name, rowPrefix: "INSERT INTO " + target + " VALUES(",
	}
}

// planInternalSection replaces the rows of one of SQLite's own tables whose nameColumn is among nameLiterals.
func (o schemaObject) planInternalSection(nameColumn string, nameLiterals []string) section {
	planned := o.planSection(false)
	condition := " WHERE " + nameColumn + " IN (" + strings.Join(nameLiterals, ",") + ")"
	planned.prologue = "DELETE FROM " + syntax.QuoteIdentifier(o.tableName) + condition + ";\n"
	planned.selectSQL += condition
	return planned
}
