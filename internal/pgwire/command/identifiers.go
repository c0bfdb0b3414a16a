package command

import (
	"strings"

	"quorate/internal/sqltext"
)

// requoteIdentifiers replaces "name" by `name`. SQLite reads a double-quoted name that matches no
// column as a string, so a misspelled column in a WHERE clause would select all rows or none. The
// setting that disables this would also break the views and triggers of restored databases.
func requoteIdentifiers(statement string) string {
	if !strings.Contains(statement, `"`) {
		return statement
	}
	var result strings.Builder
	scanner, offset := sqltext.NewScanner(statement), 0
	for token := scanner.Next(); token.Kind != sqltext.KindEnd; token = scanner.Next() {
		if token.Kind == sqltext.KindQuotedIdentifier && token.Text[0] == '"' {
			result.WriteString(statement[offset:token.Offset])
			result.WriteString("`" + strings.ReplaceAll(token.Unquote(), "`", "``") + "`")
			offset = token.EndOffset()
		}
	}
	result.WriteString(statement[offset:])
	return result.String()
}
