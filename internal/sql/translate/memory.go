package translate

import (
	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// The measurements behind these sizes are in journal/decisions/memory-budget.md.
const (
	// The number of cores bounds the memory of the translations of shorter texts.
	minReservedTextBytes = 2 << 10
	// A token of an inserted row stays in memory as a node of the tree, and any other also as an operand.
	insertedTokenBytes, tokenBytes = 200, 600
	textCopyCount                  = 4
	// unreservedWork and workPerTextByte are the work that EstimateBytes covers.
	unreservedWork, workPerTextByte = 1 << 20, 64
)

// EstimateBytes returns the peak memory of parsing and translating text, or 0 if it is negligible.
// Translate itself reserves the memory of views, stars and repeated arguments.
func EstimateBytes(text string) int64 { return EstimateBytesInDialect(syntax.PostgreSQL, text) }

// EstimateBytesInDialect is EstimateBytes for a text that is parsed in dialect.
func EstimateBytesInDialect(dialect syntax.Dialect, text string) int64 {
	if len(text) < minReservedTextBytes {
		return 0
	}
	scanner, totalBytes := dialect.NewScanner(text), int64(textCopyCount*len(text))
	isInsertedRow := scanner.Next().IsAny("INSERT", "REPLACE")
	for previous, token := "", scanner.Next(); token.Kind != syntax.KindEnd; previous, token = token.Text, scanner.Next() {
		isInsertedRow = isInsertedRow && !token.IsAny("SELECT", "WITH", "IN", "CASE")
		switch {
		case token.IsAny(")", ","), token.Text == "(" && previous != "(": // Nested parentheses are nodes that no other token covers.
		case isInsertedRow:
			totalBytes += insertedTokenBytes
		default:
			totalBytes += tokenBytes
		}
	}
	return totalBytes
}

// reserveExpansion covers the SQL that was produced beyond t.coveredWork, and the next copy of it.
func (t *translation) reserveExpansion() {
	if !t.expansion.RaiseTo(3 * int64(t.work-t.coveredWork)) {
		panic(sqlstate.ConvertError(newMemoryError()))
	}
}

func newMemoryError() error { return query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted) }
