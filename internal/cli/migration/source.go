package migration

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"quorate/client"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// definition is one row of sqlite_schema.
type definition struct {
	kind, name, sql string
	// tree is nil if the parser refuses sql.
	tree syntax.Statement
}

// sourceTable is an ordinary table of the database quorate.
type sourceTable struct {
	definition
	*syntax.CreateTable
	// inferredTypes has the type of each column whose declared type PostgreSQL lacks, if its values have one.
	inferredTypes map[*syntax.ColumnDefinition]types.Type
}

// sourceSchema is the schema of the database quorate, without Quorate's own objects and the tables of modules.
type sourceSchema struct {
	tables []*sourceTable
	others []definition
}

const definitionQuery = `SELECT type, name, sql FROM sqlite_schema
	WHERE sql IS NOT NULL AND tbl_name NOT GLOB 'sqlite_*' AND tbl_name NOT GLOB 'quorate_pg_*' AND name NOT GLOB '` + types.FormIndexPrefix + `*'
		AND tbl_name NOT IN (SELECT name FROM pragma_table_list WHERE type = 'shadow')
	ORDER BY rowid`

func runStatement(ctx context.Context, cluster Cluster, database string, mode client.Mode, sql string, parameters ...any) ([][]any, error) {
	response, err := cluster.Run(ctx, client.Request{Database: database, Mode: mode, Statements: []client.Statement{client.NewStatement(sql, parameters...)}})
	if err != nil {
		return nil, err
	}
	return response.Results[0].Rows, nil
}

func loadSourceSchema(ctx context.Context, cluster Cluster) (*sourceSchema, error) {
	rows, err := runStatement(ctx, cluster, query.DefaultDatabase, client.ModeRead, definitionQuery)
	if err != nil {
		return nil, fmt.Errorf("read the schema: %w", err)
	}
	schema := &sourceSchema{}
	for _, row := range rows {
		stored := definition{kind: fmt.Sprint(row[0]), name: fmt.Sprint(row[1]), sql: fmt.Sprint(row[2])}
		stored.tree, _ = syntax.SQLite.Parse(stored.sql)
		if table, isTable := stored.tree.(*syntax.CreateTable); isTable {
			schema.tables = append(schema.tables, &sourceTable{definition: stored, CreateTable: table})
		} else {
			schema.others = append(schema.others, stored)
		}
	}
	return schema, nil
}

// findTable returns nil if no table has that name, in any case.
func (s *sourceSchema) findTable(name string) *sourceTable {
	if index := slices.IndexFunc(s.tables, func(table *sourceTable) bool { return isSameName(table.name, name) }); index >= 0 {
		return s.tables[index]
	}
	return nil
}

// findColumn returns nil if no column has that name, in any case.
func (t *sourceTable) findColumn(name string) *syntax.ColumnDefinition {
	if index := slices.IndexFunc(t.Columns, func(column *syntax.ColumnDefinition) bool { return isSameName(column.Name.Unquote(), name) }); index >= 0 {
		return t.Columns[index]
	}
	return nil
}

// isSameName compares as SQLite does.
func isSameName(left, right string) bool { return foldName(left) == foldName(right) }

// foldName lowers only ASCII letters, as both systems do.
func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character + 'a' - 'A'
		}
		return character
	}, name)
}

// getColumnType has the kind types.Any if neither the declaration nor the values give a type.
func (t *sourceTable) getColumnType(column *syntax.ColumnDefinition) types.Type {
	if inferred, isInferred := t.inferredTypes[column]; isInferred {
		return inferred
	}
	if strings.HasSuffix(t.sql[:column.Type.Start], "/* quorate_float4 */ ") {
		return types.Float4
	}
	return types.ParseDeclared(column.Type.GetText(t.sql))
}

// kindByStorageClasses is keyed by the sorted results of typeof.
var kindByStorageClasses = map[string]types.Kind{
	"": types.Text, "text": types.Text, "integer": types.Integer, "real": types.Float, "integer real": types.Float, "blob": types.Bytea,
}

// inferTypes scans the table once for each column without a usable declared type.
func (t *sourceTable) inferTypes(ctx context.Context, cluster Cluster) error {
	t.inferredTypes = map[*syntax.ColumnDefinition]types.Type{}
	for _, column := range t.Columns {
		if t.getColumnType(column).Kind != types.Any {
			continue
		}
		rows, err := runStatement(ctx, cluster, query.DefaultDatabase, client.ModeRead, fmt.Sprintf(
			"SELECT DISTINCT typeof(%[1]s) FROM %[2]s WHERE %[1]s IS NOT NULL ORDER BY 1", syntax.QuoteWithBackticks(column.Name.Unquote()), syntax.QuoteWithBackticks(t.name)))
		if err != nil {
			return fmt.Errorf("read the storage classes of %s.%s: %w", t.name, column.Name.Unquote(), err)
		}
		var classes []string
		for _, row := range rows {
			classes = append(classes, fmt.Sprint(row[0]))
		}
		t.inferredTypes[column] = types.Type{Kind: kindByStorageClasses[strings.Join(classes, " ")]}
	}
	return nil
}

func (t *sourceTable) listKeyColumns() []*syntax.ColumnDefinition {
	return slices.DeleteFunc(slices.Clone(t.Columns), func(column *syntax.ColumnDefinition) bool { return !column.IsPrimaryKey })
}

// generatesKey reports whether an INSERT that omits column stores a new rowid in it.
func (t *sourceTable) generatesKey(column *syntax.ColumnDefinition) bool {
	return column.IsPrimaryKey && len(t.listKeyColumns()) == 1 && strings.EqualFold(column.Type.GetText(t.sql), "INTEGER") &&
		!t.WithoutRowid && !column.IsDescending && column.Default == nil && !column.IsInForeignKey
}
