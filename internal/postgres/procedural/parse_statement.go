package procedural

import (
	"slices"
	"strings"

	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// parseStatement stops before the semicolon. NULL has no result, and GET DIAGNOSTICS one for each item.
func (p *parser) parseStatement() []statement {
	label := p.parseLabel()
	switch {
	case p.matchesAt(0, "declare", "begin"):
		return []statement{p.parseBlock(label)}
	case p.matchesAt(0, "loop", "while", "for", "foreach"):
		return []statement{parseLoop(p, label)}
	case label != "":
		p.failAtToken()
	case p.matchesAt(1, ":=", "=", ".", "["):
		return []statement{parseAssignment(p)}
	case p.matchesAt(0, "if", "case"):
		return []statement{parseConditional(p)}
	case p.matchesAt(0, "exit", "continue"):
		return []statement{parseJump(p)}
	case p.acceptToken("return"):
		return []statement{parseResult(p)}
	case p.acceptToken("raise"):
		return []statement{parseRaise(p)}
	case p.acceptToken("assert"):
		return []statement{parseAssertion(p)}
	case p.acceptToken("get"):
		return parseDiagnostics(p)
	case p.acceptToken("null"):
		return nil
	case p.acceptToken("perform"):
		return []statement{&command{text: newFragment("SELECT " + p.readTextUntil(";")), discardsRows: true}}
	case p.matchesAt(0, "open", "fetch", "close"):
		return []statement{parseCursorCommand(p)}
	case p.matchesAt(0, "move", "commit", "rollback"):
		refuseSyntax(strings.ToUpper(p.peekToken().Text))
	}
	return []statement{parseCommand(p, ";")}
}

func parseAssignment(p *parser) statement {
	s := &assignment{target: p.readTarget()}
	for p.acceptToken("[") {
		if !p.matchesAt(0, ":") {
			s.subscripts = append(s.subscripts, p.readExpression("]", ":"))
		}
		if !p.acceptToken("]") || p.matchesAt(0, ".") {
			refuseSyntax("an assignment to a slice, or to a field of an element")
		}
	}
	p.expectToken(":=", "=")
	s.value = p.readExpression(";")
	return s
}

func parseConditional(p *parser) statement {
	c, keywords := &conditional{isCase: p.matchesAt(0, "case")}, []string{"elsif", "elseif"}
	closing := strings.ToLower(p.readName())
	if c.isCase {
		if keywords = []string{"when"}; !p.matchesAt(0, "when") {
			c.operand = p.readExpression("when")
		}
		p.expectToken("when")
	}
	for hasMore := true; hasMore; hasMore = p.acceptToken(keywords...) {
		if c.operand == nil {
			c.conditions = append(c.conditions, p.readExpression("then"))
		} else {
			c.conditions = append(c.conditions, newFragment(`SELECT "`+caseVariableName+`" IN (`+p.readTextUntil("then")+")"))
		}
		p.expectToken("then")
		c.branches = append(c.branches, p.parseStatements())
	}
	if p.acceptToken("else") {
		c.branches = append(c.branches, p.parseStatements())
	}
	p.expectToken("end")
	p.expectToken(closing)
	return c
}

func parseLoop(p *parser, label string) statement {
	l := &loop{label: label}
	switch {
	case p.acceptToken("while"):
		l.condition = p.readExpression("loop")
	case p.acceptToken("foreach"):
		if l.targets = p.readTargets(); len(l.targets) > 1 || p.matchesAt(0, "slice") {
			refuseSyntax("FOREACH with SLICE or several variables")
		}
		p.expectToken("in")
		p.expectToken("array")
		l.array = p.readExpression("loop")
	case p.acceptToken("for"):
		l.targets = p.readTargets()
		p.expectToken("in")
		if names, _ := types.SplitIdentifiers(p.peekToken().Text, '.'); p.isAtName() && len(names) == 1 && slices.Contains(p.cursorNames, names[0]) && p.matchesAt(1, "(", "loop") {
			l.opening = p.parseOpening()
			break
		}
		l.isReversed = p.acceptToken("reverse")
		start := p.index
		p.readTextUntil("..", "loop")
		isRange := p.matchesAt(0, "..")
		if p.index = start; !isRange {
			l.rows = parseCommand(p, "loop")
			break
		}
		l.first = p.readExpression("..")
		p.expectToken("..")
		if l.last = p.readExpression("by", "loop"); p.acceptToken("by") {
			l.step = p.readExpression("loop")
		}
	}
	p.expectToken("loop")
	l.body = p.parseScope(labeledScope{label, true})
	p.expectToken("end")
	p.expectToken("loop")
	p.parseEndLabel(label)
	return l
}

func parseJump(p *parser) statement {
	j := &jump{isExit: p.readName() == "exit"}
	if !p.matchesAt(0, ";", "when") {
		j.label = p.readName()
	}
	if !slices.ContainsFunc(p.enclosing, func(scope labeledScope) bool {
		return j.label == "" && scope.isLoop || j.label != "" && scope.label == j.label && (scope.isLoop || j.isExit)
	}) {
		failParsing(sqlstate.SyntaxError, `EXIT or CONTINUE has no enclosing loop or block with the label "%s"`, j.label)
	}
	if p.acceptToken("when") {
		j.condition = p.readExpression(";")
	}
	return j
}

func parseResult(p *parser) statement {
	if p.acceptToken("query") {
		return &result{isNext: true, rows: parseCommand(p, ";")}
	}
	r := &result{isNext: p.acceptToken("next")}
	if p.isAtName() && p.matchesAt(1, ";") {
		r.name = p.readName()
		p.index--
	}
	if !p.matchesAt(0, ";") {
		r.value = p.readExpression(";")
	}
	return r
}

func parseCommand(p *parser, terminator string) *command {
	c := &command{isDynamic: p.acceptToken("execute")}
	readInto := func() { c.isStrict, c.into = p.acceptToken("strict"), p.readTargets() }
	if c.isDynamic {
		c.text = p.readExpression(terminator, "into", "using")
		for !p.matchesAt(0, terminator) {
			if p.acceptToken("into") {
				readInto()
				continue
			}
			p.expectToken("using")
			for hasMore := true; hasMore; hasMore = p.acceptToken(",") {
				c.arguments = append(c.arguments, p.readExpression(terminator, "into", ","))
			}
		}
		return c
	}
	start := p.peekToken().Offset
	sql := p.readTextUntil(terminator, "into")
	for p.matchesAt(0, "into") {
		isTableName := p.matchesAt(-1, "insert", "merge") || c.into != nil
		if p.index++; isTableName {
			sql += " INTO"
		} else {
			readInto()
		}
		sql += " " + p.readTextUntil(terminator, "into")
	}
	if start == p.peekToken().Offset {
		p.failAtToken()
	}
	c.text = newFragment(sql)
	return c
}

var raiseOptionNames = []string{"message", "detail", "hint", "errcode", "column", "constraint", "datatype", "table", "schema"}

func parseRaise(p *parser) statement {
	r := &raise{severity: "EXCEPTION", isRepetition: p.matchesAt(0, ";"), options: map[string]*fragment{}}
	if p.matchesAt(0, "debug", "log", "info", "notice", "warning", "exception") {
		r.severity = strings.ToUpper(p.readName())
	}
	if token := p.peekToken(); token.Kind == scan.String {
		r.format = p.readExpression(",", "using", ";")
		for p.acceptToken(",") {
			r.arguments = append(r.arguments, p.readExpression(",", "using", ";"))
		}
		if count := strings.Count(strings.ReplaceAll(token.Text, "%%", ""), "%"); count != len(r.arguments) {
			failParsing(sqlstate.SyntaxError, "RAISE has %d placeholders and %d parameters", count, len(r.arguments))
		}
	} else if !p.matchesAt(0, "using", ";") {
		r.code, r.conditionName = p.parseCondition()
	}
	for hasMore := p.acceptToken("using"); hasMore; hasMore = p.acceptToken(",") {
		if !p.matchesAt(0, raiseOptionNames...) {
			p.failAtToken()
		}
		name := p.readName()
		p.expectToken("=", ":=")
		r.options[name] = p.readExpression(",", ";")
	}
	return r
}

func parseAssertion(p *parser) statement {
	condition := newFragment("SELECT (" + p.readTextUntil(",", ";") + ") IS NOT TRUE")
	failure := &raise{severity: "EXCEPTION", code: assertFailure, conditionName: "assertion failed"}
	if p.acceptToken(",") {
		failure.options = map[string]*fragment{"message": p.readExpression(";")}
	}
	return &conditional{conditions: []*fragment{condition}, branches: [][]statement{{failure}}}
}

func parseDiagnostics(p *parser) (statements []statement) {
	p.acceptToken("current", "stacked")
	p.expectToken("diagnostics")
	for hasMore := true; hasMore; hasMore = p.acceptToken(",") {
		d := &diagnostics{target: p.readTarget()}
		p.expectToken("=", ":=")
		if d.item = p.readName(); d.item != "row_count" && !isContextItem(d.item) && errorItems[d.item] == nil {
			refuseSyntax("the diagnostics item " + d.item)
		}
		statements = append(statements, d)
	}
	return statements
}
