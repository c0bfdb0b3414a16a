package importer

import (
	"encoding/hex"
	"io"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// minExtractedBytes is the length from which a literal is bound. SQLite would keep several copies of its text.
const minExtractedBytes = 64 << 10

// scriptStatement is one statement of a script, with values in place of its large literals.
type scriptStatement struct {
	sql    string
	values []query.Value
}

// extractLargeLiterals changes only an INSERT without parameters. A result that has values does not alias sql.
func extractLargeLiterals(sql string) scriptStatement {
	if len(sql) < scriptChunkBytes || !strings.EqualFold(sql[:len("INSERT")], "INSERT") {
		return scriptStatement{sql: sql}
	}
	var text strings.Builder
	var values []query.Value
	scanner, copiedLength := syntax.NewScanner(sql), 0
	for token := scanner.Next(); token.Kind != syntax.KindEnd; token = scanner.Next() {
		switch {
		case token.Kind == syntax.KindParameter:
			return scriptStatement{sql: sql}
		case len(token.Text) < minExtractedBytes:
			continue
		case token.Kind == syntax.KindString:
			values = append(values, query.NewText(strings.Clone(token.Unquote())))
		case token.Kind == syntax.KindBlob:
			digits := token.Text[len("x'") : len(token.Text)-1]
			content := make([]byte, hex.DecodedLen(len(digits)))
			if _, err := io.ReadFull(hex.NewDecoder(strings.NewReader(digits)), content); err != nil || len(digits)%2 != 0 { // SQLite reports it.
				continue
			}
			values = append(values, query.NewBlob(content))
		default:
			continue
		}
		text.WriteString(sql[copiedLength:token.Offset])
		text.WriteString("? ")
		copiedLength = token.EndOffset()
	}
	if values == nil {
		return scriptStatement{sql: sql}
	}
	text.WriteString(sql[copiedLength:])
	return scriptStatement{text.String(), values}
}

// executeStatement runs source to its end.
func executeStatement(conn *sqlite.Conn, source scriptStatement) error {
	if source.values == nil {
		return conn.Execute(source.sql)
	}
	statement, err := conn.Prepare(source.sql)
	if err != nil {
		return err
	}
	defer statement.Close()
	for index := range source.values {
		if err := statement.Bind(index, &source.values[index]); err != nil {
			return err
		}
	}
	return statement.Execute()
}
