package job

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
)

// tableKey is the key of a table, or some consecutive columns of it.
type tableKey []keyColumn

type keyColumn struct {
	name, collation string
	index           int // The index in table.columns, or -1 for the rowid.
	// isReversed says that the b-tree stores the column in the other direction than the first of the key.
	isReversed bool
}

func (k tableKey) isRowid() bool { return k[0].index < 0 }

// formatColumns joins one copy of format for each column. Its arguments are the quoted name, the quoted
// collation, firstNumber plus the column's index in k, and " DESC" or "" for each of the two directions.
func (k tableKey) formatColumns(format string, firstNumber int) string {
	parts := make([]string, len(k))
	for index, part := range k {
		forward, backward := "", " DESC"
		if part.isReversed {
			forward, backward = backward, forward
		}
		parts[index] = fmt.Sprintf(format, syntax.QuoteIdentifier(part.name), syntax.QuoteIdentifier(part.collation), firstNumber+index, forward, backward)
	}
	return strings.Join(parts, ", ")
}

// formatOrder returns the terms of an ORDER BY that SQLite need not sort for. The result is persisted.
func (k tableKey) formatOrder() string { return k.formatColumns("%[1]s COLLATE %[2]s%[4]s", 0) }

func (k tableKey) formatReverseOrder() string { return k.formatColumns("%[1]s COLLATE %[2]s%[5]s", 0) }

// formatComparison compares k, in the table named qualifier, with the parameters from firstNumber on.
func (k tableKey) formatComparison(qualifier, operator string, firstNumber int) string {
	columns := k.formatColumns(strings.ReplaceAll(syntax.QuoteIdentifier(qualifier), "%", "%%")+".%[1]s", 0)
	return fmt.Sprintf("(%s) %s (%s)", columns, operator, k.formatColumns("$%[3]d COLLATE %[2]s", firstNumber))
}

// keyOrder compares two keys in the order of tableKey.formatOrder.
type keyOrder func(left, right []query.Value) int

func (k tableKey) newOrder() keyOrder {
	collations := make([]sqlite.Collation, len(k))
	for index, part := range k {
		collations[index] = sqlite.FindCollation(part.collation)
	}
	return func(left, right []query.Value) (order int) {
		for index := 0; index < len(k) && order == 0; index++ {
			if order = sqlite.CompareValues(left[index], right[index], collations[index]); k[index].isReversed {
				order = -order
			}
		}
		return order
	}
}

// isBetween reports whether key is in the ranges of tableKey.listRanges. None is if upper is empty.
func (order keyOrder) isBetween(key, lower, upper []query.Value) bool {
	return len(upper) > 0 && order(key, upper) <= 0 && (len(lower) == 0 || order(key, lower) > 0)
}

// keyRange is a conjunction of bounds whose rows SQLite finds with one seek.
type keyRange []keyBound

// operatorIn compares a rowid with several values.
const operatorIn = "IN"

type keyBound struct {
	columns  tableKey
	operator string
	values   []query.Value
}

func (b keyBound) formatComparison(qualifier string, firstNumber int) string {
	if b.operator != operatorIn {
		return b.columns.formatComparison(qualifier, b.operator, firstNumber)
	}
	text := []byte(syntax.QuoteIdentifier(qualifier) + "." + syntax.QuoteIdentifier(b.columns[0].name) + " IN (")
	for index := range b.values {
		text = append(strconv.AppendInt(append(text, '$'), int64(firstNumber+index), 10), ',')
	}
	return string(text[:len(text)-1]) + ")"
}

// formatCondition returns r for the table named qualifier, with its values appended to a copy of parameters.
func (r keyRange) formatCondition(qualifier string, parameters []query.Value) (string, []query.Value) {
	terms := make([]string, len(r))
	for index, bound := range r {
		// The planner then prefers it to any other bound.
		terms[index] = "likelihood(" + bound.formatComparison(qualifier, len(parameters)+1) + ", 0.00001)"
		parameters = slices.Concat(parameters, bound.values)
	}
	return strings.Join(terms, " AND "), parameters
}

// listRanges divides the keys after lower, unless that is empty, up to upper into ranges in the order of
// formatOrder. SQLite seeks by a row value only as far as its columns have one direction, so a key with both
// directions needs a range for each column in which a row can first differ from lower or from upper.
func (k tableKey) listRanges(lower, upper []query.Value) (ranges []keyRange) {
	if !slices.ContainsFunc(k, func(part keyColumn) bool { return part.isReversed }) {
		whole := keyRange{{k, "<=", upper}}
		if len(lower) > 0 {
			whole = append(whole, keyBound{k, ">", lower})
		}
		return []keyRange{whole}
	}
	commonCount, last := 0, len(k)-1
	if len(lower) > 0 {
		for commonCount < last && sqlite.CompareValues(lower[commonCount], upper[commonCount], sqlite.FindCollation(k[commonCount].collation)) == 0 {
			commonCount++
		}
		for index := last; index > commonCount; index-- {
			ranges = append(ranges, k.newColumnRange(index, ">", lower))
		}
	}
	for index := commonCount; index <= last; index++ {
		operator := "<"
		if index == last {
			operator = "<="
		}
		next := k.newColumnRange(index, operator, upper)
		if index == commonCount && len(lower) > 0 {
			next = append(next, k.newColumnRange(index, ">", lower)[index])
		}
		ranges = append(ranges, next)
	}
	return ranges
}

var reversedOperators = map[string]string{"<": ">", "<=": ">=", ">": "<"}

// newColumnRange returns the keys that equal values before the column at index, and satisfy operator in it.
func (k tableKey) newColumnRange(index int, operator string, values []query.Value) (bounds keyRange) {
	for equalIndex := range index {
		bounds = append(bounds, keyBound{k[equalIndex:][:1], "=", values[equalIndex:][:1]})
	}
	if k[index].isReversed {
		operator = reversedOperators[operator]
	}
	return append(bounds, keyBound{k[index:][:1], operator, values[index:][:1]})
}
