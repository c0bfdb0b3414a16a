package hrana

import (
	"cmp"
	"fmt"
	"strconv"

	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// describeStatement writes the result of a describe request, unless it returns a failure.
func (e *exchange) describeStatement(source *sqlSource) *query.Error {
	described := step{source: *source}
	parsed := e.classifyStep(&described)
	if failure := cmp.Or(parsed.failure, e.stream.getAbortReason(), e.checkCanceled(), query.ConvertError(e.output.checkBufferLimit())); failure != nil {
		return failure
	}
	sql, description := described.source.text, &query.Description{}
	if parsed.kind == kindRead || parsed.kind == kindWrite || parsed.kind == kindPragma {
		var err error
		description, err = e.stream.session.Describe(e.ctx, &query.Statement{SQL: sql})
		if err != nil {
			return query.ConvertError(err)
		}
	}
	e.output.beginStreamResult("describe")
	buffer := append(e.output.buffer, `,"result":{"params":[`...)
	for index, name := range listParameterNames(sql) {
		buffer = append(jsontext.AppendSeparator(buffer, index), `{"name":`...)
		if name == "" {
			buffer = append(buffer, "null}"...)
		} else {
			buffer = append(jsontext.AppendString(buffer, name), '}')
		}
	}
	buffer = appendColumns(append(buffer, "],"...), description.Columns)
	e.output.buffer = fmt.Appendf(buffer, `,"is_explain":%t,"is_readonly":%t}}}`, described.analysis.Verb == query.VerbExplain, parsed.kind != kindWrite)
	return nil
}

// listParameterNames returns what sqlite3_bind_parameter_name returns for a valid statement, with "" for NULL.
func listParameterNames(sql string) (names []string) {
	isListed := make(map[string]bool)
	for token := range syntax.ListPlaceholders(sql) {
		switch {
		case isListed[token.Text]:
		case token.Text == "?":
			names = append(names, "")
		case token.Text[0] != '?':
			names, isListed[token.Text] = append(names, token.Text), true
		default:
			if number, err := strconv.ParseInt(token.Text[1:], 10, 16); err == nil && number > 0 {
				names = append(names, make([]string, max(0, int(number)-len(names)))...)
				names[number-1] = cmp.Or(names[number-1], token.Text)
			}
		}
	}
	return names
}
