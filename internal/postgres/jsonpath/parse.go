package jsonpath

import (
	"strings"

	"quorate/internal/postgres/jsonb"
	"quorate/internal/postgres/numeric"
	"quorate/internal/postgres/regex"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// MaxTextBytes bounds a path, and so the depth of every recursion over it.
const MaxTextBytes = 64 << 10

// argumentsByMethod has the kind of the optional arguments of each method, or tokenEnd.
var argumentsByMethod = map[string]tokenKind{
	"abs": tokenEnd, "size": tokenEnd, "type": tokenEnd, "floor": tokenEnd, "double": tokenEnd, "ceiling": tokenEnd, "keyvalue": tokenEnd,
	"bigint": tokenEnd, "boolean": tokenEnd, "date": tokenEnd, "integer": tokenEnd, "number": tokenEnd, "string": tokenEnd,
	"datetime": tokenString, "decimal": tokenInteger, "time": tokenInteger, "time_tz": tokenInteger, "timestamp": tokenInteger, "timestamp_tz": tokenInteger,
}

type parser struct {
	scanner
	depth, filterDepth, subscriptDepth int
}

// Parse converts text, which must be valid UTF-8. The result aliases it.
func Parse(text string) (path *Path, err error) {
	if len(text) > MaxTextBytes {
		return nil, query.NewSQLError(sqlstate.ProgramLimitExceeded, "the jsonpath exceeds the limit of %d KiB", MaxTextBytes>>10)
	}
	defer func() {
		switch failure := recover().(type) {
		case nil:
		case *query.Error:
			path, err = nil, failure
		default:
			panic(failure)
		}
	}()
	p := parser{scanner: scanner{rest: text}}
	if p.advance(); p.current.kind == tokenEnd {
		return nil, query.NewSQLError(sqlstate.InvalidTextRepresentation, `invalid input syntax for type jsonpath: "%.100s"`, text)
	}
	path = &Path{IsStrict: p.accept("strict")}
	if !path.IsStrict {
		p.accept("lax")
	}
	path.Root = p.parseOperation(0)
	p.expectKind(tokenEnd)
	return path, nil
}

func (p *parser) requireKind(n *Node, isPredicate bool) *Node {
	if n.IsPredicate() != isPredicate {
		p.fail()
	}
	return n
}

func (p *parser) parseValue() *Node { return p.requireKind(p.parseOperation(0), false) }

func (p *parser) parseParenthesized(isPredicate bool) []*Node {
	p.expect("(")
	operand := p.requireKind(p.parseOperation(0), isPredicate)
	p.expect(")")
	return []*Node{operand}
}

// parseOperation reads the operators with at least minPriority.
func (p *parser) parseOperation(minPriority int) *Node {
	if p.depth++; p.depth > jsonb.MaxDepth {
		panic(query.NewSQLError(sqlstate.StatementTooComplex, "the jsonpath is nested more than %d levels deep", jsonb.MaxDepth))
	}
	for left := p.parseUnary(); ; {
		switch priority, isOperator := prioritiesByOperator[p.current.text]; {
		case isOperator && p.current.kind == tokenSymbol && priority >= minPriority:
			n := &Node{Kind: KindArithmetic, Name: p.advance().text}
			if priority < comparisonPriority {
				n.Kind = KindLogical
			} else if priority == comparisonPriority {
				n.Kind = KindComparison
			}
			n.Operands = []*Node{p.requireKind(left, n.Kind == KindLogical), p.requireKind(p.parseOperation(priority+1), n.Kind == KindLogical)}
			left = n
		case minPriority <= comparisonPriority && p.accept("starts"):
			if p.expect("with"); p.current.kind != tokenString && p.current.kind != tokenVariable {
				p.fail()
			}
			left = &Node{Kind: KindStartsWith, Name: "starts with", Operands: []*Node{p.requireKind(left, false), p.parsePrimary()}}
		case minPriority <= comparisonPriority && p.accept("like_regex"):
			left = p.parseLikeRegex(p.requireKind(left, false))
		default:
			p.depth--
			return left
		}
	}
}

func (p *parser) parseLikeRegex(operand *Node) *Node {
	const knownFlags = "ismxq"
	n, flags := &Node{Kind: KindLikeRegex, Name: p.expectKind(tokenString), Operands: []*Node{operand}}, ""
	if p.accept("flag") {
		flags = p.expectKind(tokenString)
	}
	if strings.Trim(flags, knownFlags) != "" {
		panic(query.NewSQLError(sqlstate.SyntaxError, "invalid input syntax for type jsonpath").WithDetail(`Unrecognized flags "%.100s" in LIKE_REGEX predicate.`, flags))
	}
	for _, flag := range knownFlags {
		if strings.ContainsRune(flags, flag) {
			n.Flags += string(flag)
		}
	}
	// Without s, a dot does not match a newline. With m, the anchors match at one.
	pattern, options := n.Name, map[string]string{"": "p", "s": "s", "m": "n", "sm": "w"}[strings.Trim(n.Flags, "ixq")]
	if strings.Contains(flags, "q") {
		pattern = "***=" + pattern
	} else if strings.Contains(flags, "x") {
		panic(query.NewSQLError(sqlstate.FeatureNotSupported, `XQuery "x" flag (expanded regular expressions) is not implemented`))
	}
	parsedOptions, err := regex.ParseOptions(options)
	if parsedOptions.IgnoresCase = strings.Contains(flags, "i"); err == nil {
		n.Expression, err = regex.Compile(pattern, parsedOptions)
	}
	if err != nil {
		panic(err)
	}
	return n
}

func (p *parser) parseUnary() *Node {
	switch {
	case p.isAt("+") || p.isAt("-"):
		return applySign(p.advance().text, p.requireKind(p.parseOperation(signPriority), false))
	case p.accept("!"):
		if p.accept("exists") {
			return &Node{Kind: KindNot, Operands: []*Node{{Kind: KindExists, Operands: p.parseParenthesized(false)}}}
		}
		return &Node{Kind: KindNot, Operands: p.parseParenthesized(true)}
	case p.accept("exists"):
		return &Node{Kind: KindExists, Operands: p.parseParenthesized(false)}
	}
	var first *Node
	if p.accept("(") {
		first = p.parseOperation(0)
		if p.expect(")"); first.IsPredicate() && p.accept("is") {
			p.expect("unknown")
			return &Node{Kind: KindIsUnknown, Operands: []*Node{first}}
		}
	} else {
		first = p.parsePrimary()
	}
	for last := first; last != nil; last = last.Next {
		if last.Next == nil {
			last.Next = p.parseAccessor()
		}
	}
	return first
}

func applySign(sign string, operand *Node) *Node {
	if operand.Literal.Kind() != jsonb.KindNumber || operand.Next != nil {
		return &Node{Kind: KindSign, Name: sign, Operands: []*Node{operand}}
	}
	if sign == "-" {
		operand.Literal = NewNumber(numeric.Decode(operand.Literal.GetContent()).Negate())
	}
	return operand
}

// NewNumber takes a finite number that passes CheckRange.
func NewNumber(number numeric.Number) jsonb.Document {
	return jsonb.AppendScalar(nil, jsonb.KindNumber, number.AppendEncoded(nil))
}

func (p *parser) parsePrimary() *Node {
	n := &Node{}
	switch text := p.current.text; {
	case p.current.kind == tokenString:
		n.Literal = jsonb.AppendScalar(nil, jsonb.KindString, []byte(text))
	case p.current.kind == tokenInteger || p.current.kind == tokenFraction:
		encoded, err := numeric.EncodeText(nil, []byte(text))
		if err != nil {
			panic(err)
		}
		n.Literal = jsonb.AppendScalar(nil, jsonb.KindNumber, encoded)
	case p.current.kind == tokenVariable:
		n.Kind, n.Name = KindVariable, text
	case text == "null" || text == "true" || text == "false":
		n.Literal = map[string]jsonb.Document{"null": jsonb.Null, "true": jsonb.True, "false": jsonb.False}[text]
	case p.isAt("$"):
		n.Kind = KindRoot
	case p.isAt("@"):
		if n.Kind = KindCurrent; p.filterDepth == 0 {
			panic(query.NewSQLError(sqlstate.SyntaxError, "@ is not allowed in root expressions"))
		}
	case p.isAt("last"):
		if n.Kind = KindLast; p.subscriptDepth == 0 {
			panic(query.NewSQLError(sqlstate.SyntaxError, "LAST is allowed only in array subscripts"))
		}
	default:
		p.fail()
	}
	p.advance()
	return n
}

// parseAccessor returns nil if none follows.
func (p *parser) parseAccessor() (n *Node) {
	switch {
	case p.accept("?"):
		p.filterDepth++
		n = &Node{Kind: KindFilter, Operands: p.parseParenthesized(true)}
		p.filterDepth--
	case p.accept("["):
		n = p.parseSubscripts()
		p.expect("]")
	case !p.accept("."):
	case p.accept("*"):
		n = &Node{Kind: KindAllMembers}
	case p.accept("**"):
		if n = (&Node{Kind: KindDescendants, Levels: [2]uint32{0, LastLevel}}); p.accept("{") {
			n.Levels[0] = p.parseLevel()
			if n.Levels[1] = n.Levels[0]; p.accept("to") {
				n.Levels[1] = p.parseLevel()
			}
			p.expect("}")
		}
	case p.current.kind == tokenString:
		n = &Node{Kind: KindMember, Name: p.advance().text}
	default:
		if n = (&Node{Kind: KindMember, Name: p.expectKind(tokenWord)}); p.isAt("(") {
			n = p.parseMethod(strings.ToLower(n.Name))
		}
	}
	return n
}

func (p *parser) parseSubscripts() *Node {
	if p.accept("*") {
		return &Node{Kind: KindAllElements}
	}
	n := &Node{Kind: KindSubscripts}
	for p.subscriptDepth++; len(n.Operands) == 0 || p.accept(","); {
		if n.Operands = append(n.Operands, p.parseValue(), nil); p.accept("to") {
			n.Operands[len(n.Operands)-1] = p.parseValue()
		}
	}
	p.subscriptDepth--
	return n
}

func (p *parser) parseLevel() uint32 {
	if p.accept("last") {
		return LastLevel
	}
	text := p.expectKind(tokenInteger)
	number, err := numeric.Parse([]byte(text))
	if level, fits := number.ConvertToInt64(); err == nil && fits && level == int64(int32(level)) {
		return uint32(level)
	}
	panic(query.NewSQLError(sqlstate.NumericValueOutOfRange, `value "%.100s" is out of range for type integer`, text))
}

func (p *parser) parseMethod(name string) *Node {
	n := &Node{Kind: KindMethod, Name: name}
	argumentKind, exists := argumentsByMethod[name]
	if !exists {
		p.fail()
	}
	for p.expect("("); !p.accept(")"); {
		if len(n.Operands) == 1 && name == "decimal" {
			p.expect(",")
		} else if len(n.Operands) > 0 {
			p.fail()
		}
		sign := ""
		if name == "decimal" && (p.isAt("+") || p.isAt("-")) {
			sign = p.advance().text
		}
		if p.current.kind != argumentKind {
			p.fail()
		}
		if n.Operands = append(n.Operands, p.parsePrimary()); sign != "" {
			applySign(sign, n.Operands[len(n.Operands)-1])
		}
	}
	return n
}
