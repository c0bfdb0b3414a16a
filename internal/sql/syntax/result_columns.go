package syntax

import "strings"

// textRange is the bytes of a text from start up to end.
type textRange struct{ start, end int }

// resultColumn is the scanned part of one result column of a SELECT.
type resultColumn struct {
	start        int // 0 outside a result column.
	isExpression bool
}

// namingExpressionFinder is the state of findNamingExpressions in one statement.
type namingExpressionFinder struct {
	previous, secondPrevious Token
	column                   resultColumn
	outerColumns             []resultColumn // One for each open parenthesis.
	expressions              []textRange    // Invariant: they ascend and do not overlap.
	usesColumnNames          bool
	lastQuoteOffset          int // That of the last double-quoted token.
}

// findNamingExpressions returns, in ascending order, the result expressions with a double quote and without AS,
// whose text must not change. SQLite names such a column after its text, and a statement uses that name if it
// creates a table or view, or has an identifier that contains a double quote.
func findNamingExpressions(scanner Scanner) (expressions []textRange) {
	var finder namingExpressionFinder
	for {
		token := scanner.Next()
		finder.consumeToken(token)
		if token.Kind != KindEnd && token.Text != ";" {
			continue
		}
		if finder.usesColumnNames {
			expressions = append(expressions, finder.expressions...)
		}
		if token.Kind == KindEnd {
			return expressions
		}
		finder = namingExpressionFinder{outerColumns: finder.outerColumns[:0]}
	}
}

func (f *namingExpressionFinder) consumeToken(token Token) {
	isInColumn := f.column.start > 0
	if token.Kind == KindEnd || token.IsAny(",", ")", ";", "SELECT") || token.Is("FROM") && !f.previous.Is("DISTINCT") {
		f.endColumn()
	}
	f.column.isExpression = f.column.isExpression || token.Kind != KindQuotedIdentifier && !token.IsAny("DISTINCT", "ALL")
	switch last := len(f.outerColumns) - 1; {
	case token.Is("SELECT"), token.Text == "," && isInColumn:
		f.column = resultColumn{start: token.EndOffset()}
	case token.Text == "(":
		f.column, f.outerColumns = resultColumn{}, append(f.outerColumns, f.column)
	case token.Text == ")" && last >= 0:
		f.column, f.outerColumns = f.outerColumns[last], f.outerColumns[:last]
	case token.IsAny("TABLE", "VIEW") && f.previous.Is("CREATE"),
		token.Kind == KindQuotedIdentifier && strings.Contains(token.Text[1:len(token.Text)-1], `"`):
		f.usesColumnNames = true
	}
	if getByte(token.Text, 0) == '"' {
		f.lastQuoteOffset = token.Offset
	}
	f.previous, f.secondPrevious = token, f.previous
}

func (f *namingExpressionFinder) endColumn() {
	if f.column.start > 0 && f.column.isExpression && f.lastQuoteOffset >= f.column.start && !f.secondPrevious.Is("AS") {
		count := len(f.expressions)
		for count > 0 && f.expressions[count-1].start > f.column.start { // It belongs to a subquery.
			count--
		}
		f.expressions = append(f.expressions[:count], textRange{f.column.start, f.previous.EndOffset()})
	}
	f.column = resultColumn{}
}
