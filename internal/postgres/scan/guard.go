package scan

import (
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// The limits of a statement. PostgreSQL's regression tests reach a depth of about 20.
const (
	// MaxDepth bounds the height of the syntax tree, and so the recursion of the parser and of the code after it.
	MaxDepth = 1000
	// MaxTokenCount bounds the memory of the tree.
	MaxTokenCount = 1 << 21
	// maxRepeatedTokenCount bounds how many tokens the parser reads again when it backtracks.
	maxRepeatedTokenCount = 1 << 19
)

// nesting describes the text since an open parenthesis, bracket or CASE.
type nesting struct {
	// depth is the height of the tree above this level.
	depth int
	// chainLength counts joins and set operations, which nest to the left.
	chainLength int
	// The current term ends at a comma or a connective. It has operatorCount operators over operands of at most
	// operandHeight. termHeight is the greatest height of an earlier term.
	operatorCount, operandHeight, termHeight int
	// openBetweenCount counts the BETWEENs whose AND is still to come.
	openBetweenCount int
	// readCount is how often the parser may read a token of this level.
	readCount int
	isCase    bool
}

func (n *nesting) getHeight() int {
	return n.chainLength + max(n.termHeight, n.operatorCount+n.operandHeight)
}

func (n *nesting) endTerm() {
	n.termHeight, n.operatorCount, n.operandHeight = max(n.termHeight, n.operatorCount+n.operandHeight), 0, 0
}

// CheckComplexity refuses text that could overflow the stack of the parser, or keep it busy for long. The parser is
// recursive and backtracks: 20 levels of ((SELECT ...) + 1) take seconds. Parse calls it, and the body of a function
// needs it too.
func CheckComplexity(text string) error {
	var buffer wordBuffer
	stack := append(make([]nesting, 0, 16), nesting{readCount: 1})
	scanner := NewScanner(text)
	tokenCount, repeatedTokenCount, parenthesisRun := 0, 0, 0
	for previous, token := (Token{}), scanner.Next(); token.Kind != End; previous, token = token, scanner.Next() {
		top := &stack[len(stack)-1]
		word := buffer.fold(token)
		if previous.IsPunctuation('.') || previous.IsWord("as") && (string(word) == "case" || string(word) == "end") {
			word = nil // It is a column label.
		}
		switch {
		case token.IsPunctuation('('), token.IsPunctuation('['), string(word) == "case":
			level := nesting{depth: top.depth + top.chainLength + top.operatorCount + 1, readCount: top.readCount, isCase: word != nil}
			if previous.IsWord("substring") || previous.IsWord("overlay") || previous.IsWord("json_object") { // Each has two forms.
				level.readCount *= 2
			}
			stack = append(stack, level)
		case token.IsPunctuation(')'), token.IsPunctuation(']'):
			for stack[len(stack)-1].isCase {
				stack = popNesting(stack)
			}
			stack = popNesting(stack)
		case string(word) == "end" && top.isCase:
			stack = popNesting(stack)
		case token.IsPunctuation(';') && len(stack) == 1:
			*top = nesting{readCount: 1}
		case token.IsPunctuation(','):
			top.endTerm()
		case token.Kind == Operator:
			top.operatorCount += countOperators(token.Text)
		default:
			addWord(stack, word, previous, parenthesisRun)
		}
		if parenthesisRun++; !token.IsPunctuation('(') {
			parenthesisRun = 0
		}
		top = &stack[len(stack)-1]
		// Each parenthesis of a run looks ahead to the end of the run, which is far cheaper than parsing.
		tokenCount, repeatedTokenCount = tokenCount+1, repeatedTokenCount+top.readCount*(1+parenthesisRun/64)-1
		switch {
		case top.depth+top.getHeight() > MaxDepth:
			return query.NewSQLError(sqlstate.StatementTooComplex, "the statement is nested more than %d levels deep", MaxDepth)
		case tokenCount > MaxTokenCount:
			return query.NewSQLError(sqlstate.StatementTooComplex, "the statement exceeds the limit of %d tokens", MaxTokenCount)
		case repeatedTokenCount > maxRepeatedTokenCount:
			return query.NewSQLError(sqlstate.StatementTooComplex, "the statement has too many nested parentheses around subqueries")
		}
	}
	return nil
}

func popNesting(stack []nesting) []nesting {
	if len(stack) == 1 {
		return stack
	}
	parent := &stack[len(stack)-2]
	parent.operandHeight = max(parent.operandHeight, stack[len(stack)-1].getHeight()+1)
	return stack[:len(stack)-1]
}

// countOperators allows for the trailing signs that PostgreSQL splits from an operator.
func countOperators(text string) int {
	count := 1
	for end := len(text) - 1; end > 0 && (text[end] == '+' || text[end] == '-'); end-- {
		count++
	}
	return count
}

// addWord accounts for a keyword that follows parenthesisRun open parentheses.
func addWord(stack []nesting, word []byte, previous Token, parenthesisRun int) {
	top := &stack[len(stack)-1]
	switch string(word) {
	case "select", "values", "with", "table":
		// Each parenthesis of the run is first tried as that of a subquery.
		for index := range parenthesisRun {
			stack[len(stack)-parenthesisRun+index].readCount *= index + 1
		}
	case "between":
		top.operatorCount, top.openBetweenCount = top.operatorCount+1, top.openBetweenCount+1
	case "and":
		if top.openBetweenCount > 0 {
			top.openBetweenCount--
		} else {
			top.endTerm()
		}
	case "or", "when":
		top.endTerm()
	case "join", "union", "intersect", "except":
		top.chainLength++
	case "not", "is", "isnull", "notnull", "in", "like", "ilike", "similar", "collate", "at", "operator", "overlaps":
		if !previous.IsWord("is") {
			top.operatorCount++
		}
	}
}
