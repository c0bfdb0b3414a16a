package shell

import (
	"bytes"
	"context"
	"fmt"

	"quorate/internal/query"
	"quorate/internal/sql/translate"
	"quorate/internal/sql/types"
)

// typedTable is the target of .copy. Relation is nil unless the table converts the values that it stores.
type typedTable struct{ *translate.Relation }

func (s *Shell) loadTypedTable(ctx context.Context, name string) (typedTable, error) {
	rows, err := s.queryTexts(ctx, translate.FormatDefinitionQuery(name))
	var definitions []string
	for _, row := range rows {
		definitions = append(definitions, row[0])
	}
	if relation := translate.ParseRelation(definitions); relation != nil && relation.IsTyped() {
		return typedTable{relation}, err
	}
	return typedTable{}, err
}

// checkRowIsUnchanged refuses a value that t would round or rewrite. The node reports one that does not fit.
func (t typedTable) checkRowIsUnchanged(names []string, row []any) error {
	for index := 0; t.Relation != nil && index < len(row); index++ {
		if row[index] == nil {
			continue
		}
		value := convertLocalValue(row[index])
		stored, err := t.GetColumnType(names[index]).StoreValue(value)
		if err == nil && !isSameStoredValue(value, stored) {
			return fmt.Errorf("typed column %.64q would store %.64q as %.64q; mark the table quorate_untyped for the copy, and quorate_typed after it",
				names[index], types.FormatValue(value), types.FormatValue(stored))
		}
	}
	return nil
}

func convertLocalValue(local any) query.Value {
	switch value := local.(type) {
	case int64:
		return query.NewInteger(value)
	case float64:
		return query.NewReal(value)
	case string:
		return query.NewText(value)
	case []byte:
		return query.NewBlob(value)
	default:
		return query.Value{}
	}
}

func isSameStoredValue(left, right query.Value) bool {
	leftInteger, isLeftInteger := types.GetInteger(left)
	if rightInteger, isRightInteger := types.GetInteger(right); isLeftInteger && isRightInteger {
		return leftInteger == rightInteger
	}
	return bytes.Equal(types.FormatValue(left), types.FormatValue(right))
}
