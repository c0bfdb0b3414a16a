package typed

import (
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/translate"
)

// ormSchemaQueries holds the prefixes of the queries whose results GORM (the first two) and Knex parse. Other clients
// get the stored text: drizzle-kit would drop a constraint that its schema lacks.
var ormSchemaQueries = []string{
	"SELECT sql FROM sqlite_master WHERE type = ? AND tbl_name = ? AND name = ?",
	"SELECT sql FROM sqlite_master WHERE type IN (?,?) AND tbl_name = ? AND sql IS NOT NULL",
	"SELECT type, sql FROM sqlite_master WHERE (type='table' OR (type='index' AND sql IS NOT NULL)) AND ",
}

func isORMSchemaQuery(sql string) bool {
	return slices.ContainsFunc(ormSchemaQueries, func(prefix string) bool { return strings.HasPrefix(sql, prefix) })
}

// convertDefinition applies translate.ConvertMarkersToConstraint to row, a result of such a query.
func convertDefinition(row []query.Value) {
	if definition := &row[len(row)-1]; definition.Kind() == query.KindText {
		*definition = query.NewText(translate.ConvertMarkersToConstraint(string(definition.Bytes())))
	}
}
