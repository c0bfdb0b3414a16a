package inference

import (
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// analyzer is the state that a statement shares with the views that it reads.
type analyzer struct {
	schema     Schema
	variables  []variable
	relations  map[string]*relation // The tables and views loaded so far.
	isCompound bool
	depth      int
	stepCount  int
	// err is the first failure. Once it is set, every parser is at the end of its text.
	err error
}

func (a *analyzer) setError(err error) {
	if a.err == nil {
		a.err = err
	}
}

func (a *analyzer) checkLimit(value, limit int, unit string) {
	if value > limit {
		a.setError(sqlstate.NewError(sqlstate.StatementTooComplex, "statement exceeds the type inference limit of %d %s", limit, unit))
	}
}

func (a *analyzer) addSteps(count int) {
	a.stepCount += count
	a.checkLimit(a.stepCount, maxStepCount, "steps")
}

func (a *analyzer) increaseDepth() {
	a.depth++
	a.checkLimit(a.depth, maxDepth, "nesting levels")
}

func (a *analyzer) decreaseDepth() { a.depth-- }

// parser is a cursor over the tokens of one statement.
type parser struct {
	*analyzer
	tokens []syntax.Token
	// nextIndexes[i] is the index after tokens[i], or after the group that tokens[i] opens.
	nextIndexes []int32
	index       int
}

func newParser(shared *analyzer, sql string) *parser {
	p := &parser{analyzer: shared}
	var openIndexes []int
	scanner := syntax.NewScanner(sql)
	for token := scanner.Next(); token.Kind != syntax.KindEnd && p.err == nil; token = scanner.Next() {
		p.tokens = append(p.tokens, token)
		p.nextIndexes = append(p.nextIndexes, int32(len(p.tokens)))
		if token.Text == "(" {
			openIndexes = append(openIndexes, len(p.tokens)-1)
		} else if last := len(openIndexes) - 1; token.Text == ")" && last >= 0 {
			p.nextIndexes[openIndexes[last]], openIndexes = int32(len(p.tokens)), openIndexes[:last]
		}
		p.checkLimit(len(p.tokens), maxTokenCount, "tokens")
	}
	for _, index := range openIndexes {
		p.nextIndexes[index] = int32(len(p.tokens))
	}
	return p
}

// peekAt returns the token at the given distance from the cursor.
func (p *parser) peekAt(distance int) syntax.Token {
	if p.err != nil || p.index+distance >= len(p.tokens) {
		return syntax.Token{}
	}
	return p.tokens[p.index+distance]
}

func (p *parser) isAt(texts ...string) bool { return p.peekAt(0).IsAny(texts...) }

// isAtGroupEnd reports whether the cursor is at a closing parenthesis or at the end of the text.
func (p *parser) isAtGroupEnd() bool { return p.peekAt(0).Kind == syntax.KindEnd || p.isAt(")") }

// takeToken consumes one token, or a whole parenthesized group. It never leaves the current group.
func (p *parser) takeToken() syntax.Token {
	if p.isAtGroupEnd() {
		return syntax.Token{}
	}
	p.addSteps(1)
	token := p.tokens[p.index]
	p.index = int(p.nextIndexes[p.index])
	return token
}

// acceptToken calls takeToken if the cursor is at one of texts.
func (p *parser) acceptToken(texts ...string) bool {
	isMatch := p.isAt(texts...)
	if isMatch {
		p.takeToken()
	}
	return isMatch
}

// parseGroup calls parseContent inside the parentheses at the cursor, if any, and moves past them.
func (p *parser) parseGroup(parseContent func()) {
	if !p.isAt("(") {
		return
	}
	p.increaseDepth()
	defer p.decreaseDepth()
	endIndex := int(p.nextIndexes[p.index])
	p.index++
	parseContent()
	p.index = endIndex
}

// parseName returns an identifier with its ASCII letters in lower case. SQLite folds no others.
func (p *parser) parseName() string { return foldName(p.takeToken().Unquote()) }

func foldName(name string) string {
	return strings.Map(func(character rune) rune {
		if 'A' <= character && character <= 'Z' {
			return character + 'a' - 'A'
		}
		return character
	}, name)
}

// parseQualifiedName returns the last two parts of a dotted name.
func (p *parser) parseQualifiedName() (qualifier, name string) {
	for name = p.parseName(); p.acceptToken("."); {
		qualifier, name = name, p.parseName()
	}
	return qualifier, name
}

// parseNameList parses an optional parenthesized list of identifiers.
func (p *parser) parseNameList() (names []string) {
	p.parseGroup(func() {
		for hasNext := true; hasNext; hasNext = p.acceptToken(",") {
			names = append(names, p.parseName())
		}
	})
	return names
}
