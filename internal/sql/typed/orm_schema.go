package typed

import (
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/translate"
)

// ormSchemaQueries holds the prefixes of the queries whose results GORM (the first two), Knex and Kysely parse. Other clients
// get the stored text: drizzle-kit would drop a constraint that its schema lacks.
var ormSchemaQueries = []string{
	"SELECT sql FROM sqlite_master WHERE type = ? AND tbl_name = ? AND name = ?",
	"SELECT sql FROM sqlite_master WHERE type IN (?,?) AND tbl_name = ? AND sql IS NOT NULL",
	"SELECT type, sql FROM sqlite_master WHERE (type='table' OR (type='index' AND sql IS NOT NULL)) AND ",
	`select "name", "sql", "type" from "sqlite_master" where "type" in (?, ?) and "name" not like ?`,
}

func isORMSchemaQuery(sql string) bool {
	return slices.ContainsFunc(ormSchemaQueries, func(prefix string) bool {
		// The router can have replaced double quotes with backticks.
		return len(sql) >= len(prefix) && sql[0] == prefix[0] && strings.ReplaceAll(sql[:len(prefix)], "`", `"`) == prefix
	})
}

// convertDefinition applies translate.ConvertMarkersToConstraint to row, a result of such a query.
// The definition is its only or second column.
func convertDefinition(row []query.Value) {
	if definition := &row[min(1, len(row)-1)]; definition.Kind() == query.KindText {
		*definition = query.NewText(translate.ConvertMarkersToConstraint(string(definition.Bytes())))
	}
}
