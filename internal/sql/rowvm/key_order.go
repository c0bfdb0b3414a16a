package rowvm

import (
	"quorate/internal/query"
	"quorate/internal/sql/btree"
	"quorate/internal/sql/sqlite"
)

// keyOrder is the order of an index by its first len(keyOrder) fields. Unlike btree.Order, it serves sorters too.
type keyOrder []fieldOrder

type fieldOrder struct {
	collation                    sqlite.Collation
	isDescending, isNullGreatest bool
}

func newKeyOrder(fields []sqlite.KeyField) (order keyOrder) {
	for _, field := range fields {
		order = append(order, fieldOrder{sqlite.FindCollation(field.Collation), field.IsDescending, field.IsNullGreatest})
	}
	return order
}

func (o keyOrder) compareRecords(left, right []byte) int {
	leftReader, rightReader := btree.NewRecordReader(left), btree.NewRecordReader(right)
	for _, field := range o {
		leftValue, rightValue := leftReader.ReadValue(), rightReader.ReadValue()
		order := sqlite.CompareValues(leftValue, rightValue, field.collation)
		if order == 0 {
			continue
		}
		if field.isDescending != (field.isNullGreatest && (leftValue.Kind() == query.KindNull || rightValue.Kind() == query.KindNull)) {
			return -order
		}
		return order
	}
	return 0
}
