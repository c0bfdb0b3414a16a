package shell

import (
	"context"
	"fmt"
	"slices"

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
// other rows in a typed table.
func (s *Shell) checkCopyCondition(ctx context.Context, line string) error {
	match := copyPattern.FindStringSubmatch(line)
	if match == nil || match[5] == "" {
		return nil
	}
	table, err := s.findTypedTable(ctx, match[3]+match[4])
	if table == nil || err != nil {
		return err
	}
	var columnType types.Type
	var hasColumn bool
	tokens := syntax.Tokenize(match[5])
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
			isValid = hasColumn && isStoredLiteral(token, columnType)
		}
		if !isValid {
			return fmt.Errorf("cannot evaluate %.64s in the condition of .copy: for a typed table, compare columns with literals in "+
				"their stored form, as SELECT prints them, such as issued_at >= '2027-03-09 08:00:00'", token.Text)
		}
	}
	return nil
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
