package shell

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// findTypedTable returns nil if the cluster has no typed table with the given name.
func (s *Shell) findTypedTable(ctx context.Context, name string) (*translate.Relation, error) {
	definitions, err := s.queryTexts(ctx, translate.FormatDefinitionQuery(name))
	if relation := translate.ParseRelation(slices.Concat(definitions...)); relation != nil && relation.IsTyped() {
		return relation, err
	}
	return nil, err
}

// checkCopyCondition refuses a .copy command whose condition, which plain SQLite evaluates, could select
// other rows in a typed table. It returns line without the offset +00 that psql prints after a timestamptz.
func (s *Shell) checkCopyCondition(ctx context.Context, line string) (string, error) {
	match := copyPattern.FindStringSubmatch(line)
	if match == nil || match[5] == "" {
		return line, nil
	}
	table, err := s.findTypedTable(ctx, match[3]+match[4])
	if table == nil || err != nil {
		return line, err
	}
	var columnType types.Type
	var hasColumn bool
	tokens, condition := syntax.Tokenize(match[5]), []byte(match[5])
	for index, token := range tokens[1:] {
		previous, isValid := tokens[index], true
		switch {
		case token.IsAny("AND", "OR", "NOT", "IS", "NULL", "IN", "BETWEEN", "(", ")", ",", "=", "==", "<>", "!=", "<", "<=", ">", ">="):
		case token.Is("-"):
			isValid = previous.IsAny("BETWEEN", "AND", "(", ",", "=", "==", "<>", "!=", "<", "<=", ">", ">=")
		case token.IsName() && !token.IsAny("TRUE", "FALSE"):
			columnType, hasColumn = table.FindColumnType(token.Unquote())
			isCall := index+2 < len(tokens) && tokens[index+2].Is("(")
			isValid = hasColumn && !isCall && previous.IsAny("WHERE", "AND", "OR", "NOT", "(")
		default:
			if prefix, hasOffset := strings.CutSuffix(token.Text, "+00'"); hasOffset && columnType.Kind == types.Timestamptz {
				token.Text = prefix + "'"
				copy(condition[token.Offset:], token.Text+"   ")
			}
			isValid = hasColumn && isStoredLiteral(token, columnType)
		}
		if !isValid {
			return "", fmt.Errorf("cannot evaluate %.64s in the condition of .copy: for a typed table, compare columns with literals in "+
				"their stored form, as SELECT prints them, such as issued_at >= '2027-03-09 08:00:00'", token.Text)
		}
	}
	return strings.TrimSuffix(line, match[5]) + string(condition), nil
}

// isStoredLiteral reports whether token is a literal that needs no conversion for a comparison with columnType.
func isStoredLiteral(token syntax.Token, columnType types.Type) bool {
	switch kind := columnType.Kind; {
	case columnType == types.Float4 || kind.IsJSON():
		return false
	case kind == types.Boolean:
		return token.IsAny("TRUE", "FALSE", "0", "1")
	case token.Kind == syntax.KindString:
		stored, err := columnType.StoreValue(query.NewText(token.Unquote()))
		return err == nil && stored.Kind() != query.KindBlob && string(types.FormatValue(stored)) == token.Unquote()
	default:
		return kind.IsNumber() && token.Kind == syntax.KindNumber
	}
}
