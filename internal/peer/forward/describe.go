package forward

import (
	"context"
	"strings"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
)

// statementMarker precedes an encoded statement in a payload that otherwise holds SQL text.
const statementMarker = "\x00\xff"

// appendDescribed appends the argument of a Describe: the SQL text, or for a PostgreSQL database the whole statement.
func appendDescribed(buffer []byte, statement *query.Statement) []byte {
	if statement.IsPostgres() || strings.HasPrefix(statement.SQL, statementMarker) {
		return query.AppendStatement(append(buffer, statementMarker...), statement)
	}
	return append(buffer, statement.SQL...)
}

type describer interface {
	Describe(ctx context.Context, statement *query.Statement) (*query.Description, error)
}

func (w *worker) describeStatement(target describer) error {
	statement := query.Statement{SQL: string(w.arguments)}
	if encoded, found := strings.CutPrefix(statement.SQL, statementMarker); found {
		reader := codec.NewReader([]byte(encoded))
		query.ReadStatement(&reader, &statement)
		if err := reader.Finish(); err != nil {
			return newDecodingError(err)
		}
	}
	description, err := target.Describe(w.ctx, &statement)
	if err == nil {
		w.returnValue = query.AppendDescription(w.returnValue, description)
	}
	return err
}
