package activity

import (
	"quorate/internal/postgres/scan"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// AppendNormalized appends the text of statement without its data. Each dialect has its own forms of literals.
func AppendNormalized(buffer []byte, statement *query.Statement) []byte {
	if statement.IsPostgres() {
		return scan.AppendNormalized(buffer, statement.SQL)
	}
	return syntax.AppendNormalized(buffer, statement.SQL)
}

func appendTruncated(buffer []byte, statement *query.Statement) []byte {
	return syntax.AppendTruncated(buffer, statement.SQL)
}
