package inference

import (
	"strconv"
	"strings"

	"quorate/internal/protocol/pgwire/datatype"
	"quorate/internal/sql/syntax"
)

// The precedence levels of SQLite's operators, from the weakest.
const (
	precedenceNone = iota
	precedenceOr
	precedenceAnd
	precedenceEquality
	precedenceOrdering
	precedenceBitwise
	precedenceSum
	precedenceProduct
	precedenceConcatenation
	precedenceCollate
)

var precedences = indexByName(map[string]int{
	"or":  precedenceOr,
	"and": precedenceAnd,
	"= == <> != is not in between like glob regexp match isnull notnull": precedenceEquality,
	"< <= > >=": precedenceOrdering,
	"& | << >>": precedenceBitwise,
	"+ -":       precedenceSum,
	"* / %":     precedenceProduct,
	"|| -> ->>": precedenceConcatenation,
	"collate":   precedenceCollate,
})

// indexByName expands a map whose keys are lists of names separated by spaces.
func indexByName[T any](groups map[string]T) map[string]T {
	result := map[string]T{}
	for names, value := range groups {
		for name := range strings.FieldsSeq(names) {
			result[name] = value
		}
	}
	return result
}

func (p *parser) parseExpression(s *scope) term { return p.parseOperators(s, precedenceNone) }

func (p *parser) parseExpressionList(s *scope) (terms []term) {
	for hasNext := !p.isAtGroupEnd(); hasNext; hasNext = p.acceptToken(",") {
		terms = append(terms, p.parseExpression(s))
	}
	return terms
}

// parseParenthesized returns the elements of a parenthesized list or the columns of a subquery.
func (p *parser) parseParenthesized(s *scope) (terms []term) {
	p.parseGroup(func() {
		if p.isAtQuery() {
			terms = p.parseStatement(s, nil)
		} else {
			terms = p.parseExpressionList(s)
		}
	})
	return terms
}

// parseOperators parses an expression whose operators all bind more tightly than outerPrecedence.
func (p *parser) parseOperators(s *scope, outerPrecedence int) term {
	p.increaseDepth()
	defer p.decreaseDepth()
	left := p.parseOperand(s)
	for {
		operator := strings.ToLower(p.peekAt(0).Text)
		precedence := precedences[operator]
		if precedence <= outerPrecedence {
			return left
		}
		p.takeToken()
		switch precedence {
		case precedenceCollate:
			p.takeToken()
		case precedenceEquality:
			p.parsePredicate(s, left, operator)
			left = boolTerm
		default:
			left = inferBinary(operator, left, p.parseOperators(s, precedence))
		}
	}
}

func inferBinary(operator string, left, right term) term {
	operand := textTerm
	switch precedences[operator] {
	case precedenceOrdering:
		unifyTerms(left, right)
		return boolTerm
	case precedenceSum, precedenceProduct:
		return inferArithmetic(left, right)
	case precedenceOr, precedenceAnd:
		operand = boolTerm
	case precedenceBitwise:
		operand = integerTerm
	}
	unifyTerms(left, operand)
	unifyTerms(right, operand)
	if operator == "->>" {
		return jsonValueTerm
	}
	return operand
}

// parsePredicate parses what follows an operator of precedenceEquality.
func (p *parser) parsePredicate(s *scope, left term, operator string) {
	if operator == "not" {
		operator = p.parseName()
	}
	parseRight := func(expected term) { unifyTerms(expected, p.parseOperators(s, precedenceEquality)) }
	switch operator {
	case "null", "isnull", "notnull":
	case "in":
		p.parseCandidates(s, left)
	case "between":
		parseRight(left)
		p.acceptToken("AND")
		parseRight(left)
	case "like", "glob", "regexp", "match":
		unifyTerms(left, textTerm)
		for hasNext := true; hasNext; hasNext = p.acceptToken("ESCAPE") {
			parseRight(textTerm)
		}
	default:
		for operator == "is" && p.acceptToken("NOT", "DISTINCT", "FROM") {
		}
		parseRight(left)
	}
}

// parseCandidates parses the right side of IN.
func (p *parser) parseCandidates(s *scope, left term) {
	if !p.isAt("(") || p.peekAt(1).IsAny("SELECT", "VALUES", "WITH") {
		unifyTerms(left, p.parseOperand(s))
		return
	}
	for _, candidate := range p.parseParenthesized(s) {
		unifyTerms(left, candidate)
	}
}

func (p *parser) parseOperand(s *scope) term {
	switch {
	case p.isAt("("):
		return newRowTerm(p.parseParenthesized(s))
	case p.acceptToken("NOT"):
		return inferBinary("and", boolTerm, p.parseOperators(s, precedenceAnd))
	case p.acceptToken("~"):
		return inferBinary("&", integerTerm, p.parseOperators(s, precedenceCollate))
	case p.acceptToken("+"):
		return p.parseOperators(s, precedenceCollate)
	case p.acceptToken("-"):
		return inferNumberFunction([]term{p.parseOperators(s, precedenceCollate)})
	case p.acceptToken("EXISTS"):
		p.parseParenthesized(s)
		return boolTerm
	case p.acceptToken("CASE"):
		return p.parseCase(s)
	case p.acceptToken("TRUE", "FALSE"):
		return boolTerm
	case p.acceptToken("CURRENT_TIMESTAMP"):
		return term{oid: datatype.Timestamptz}
	case p.acceptToken("CURRENT_DATE"):
		return term{oid: datatype.Date}
	case p.peekAt(0).IsName():
		qualifier, name := p.parseQualifiedName()
		if p.isAt("(") {
			return p.parseCall(s, name)
		}
		return p.resolveColumn(s, qualifier, name)
	default:
		return p.inferLiteral(p.takeToken())
	}
}

func (p *parser) inferLiteral(token syntax.Token) term {
	switch token.Kind {
	case syntax.KindString:
		return textTerm
	case syntax.KindBlob:
		return blobTerm
	case syntax.KindParameter:
		return p.getParameter(token)
	case syntax.KindNumber:
		// 2^63 is an integer after a minus sign.
		magnitude, err := strconv.ParseUint(strings.ReplaceAll(token.Text, "_", ""), 10, 64)
		if err == nil && magnitude <= 1<<63 || strings.ContainsAny(token.Text, "xX") {
			return integerTerm
		}
		return realTerm
	default:
		return term{}
	}
}

func (p *parser) getParameter(token syntax.Token) term {
	number, err := strconv.Atoi(token.Text[1:])
	if err != nil || number < 1 || number > len(p.variables) {
		return term{}
	}
	return term{variable: &p.variables[number-1]}
}

func (p *parser) parseCase(s *scope) (result term) {
	subject := boolTerm
	if !p.isAt("WHEN") {
		subject = p.parseExpression(s)
	}
	for p.isAt("WHEN", "THEN", "ELSE") {
		if p.takeToken().Is("WHEN") {
			unifyTerms(subject, p.parseExpression(s))
		} else {
			result = mergeTerms(result, p.parseExpression(s))
		}
	}
	p.acceptToken("END")
	return result
}

// parseCast parses the content of CAST's parentheses.
func (p *parser) parseCast(s *scope) term {
	operand := p.parseExpression(s)
	p.acceptToken("AS")
	var words []string
	for !p.isAtGroupEnd() {
		words = append(words, p.parseName())
	}
	result := term{oid: datatype.ParseDeclaredType(strings.Join(words, " "))}
	unifyTerms(operand, result)
	return result
}
