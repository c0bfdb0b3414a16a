package procedural

import (
	_ "embed" // For conditions.tsv.
	"strings"
	"sync"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// conditionTable holds the name and the SQLSTATE of each error condition of PostgreSQL 18.
//
//go:embed conditions.tsv
var conditionTable string

var getConditionCodes = sync.OnceValue(func() map[string]string {
	codes := map[string]string{}
	for line := range strings.Lines(conditionTable) {
		fields := strings.Fields(line)
		codes[fields[0]] = fields[1]
	}
	return codes
})

const maxNestingDepth = 200

// program is a parsed body.
type program struct {
	block
	prefersColumns bool
}

// CheckBody reports the syntax errors of routine, and the constructs in it that are not supported.
func CheckBody(routine *catalog.Routine) error {
	_, err := parseProgram(routine)
	return err
}

func parseProgram(routine *catalog.Routine) (_ *program, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case syntaxFailure:
			err = cause.err
		default:
			panic(cause)
		}
	}()
	if routine.Aggregate != nil {
		return &program{}, nil
	} else if routine.Language == catalog.LanguageSQL {
		return parseSQLBody(routine), nil
	}
	p, parsed := &parser{tokenReader: newTokenReader(routine.Body)}, &program{}
	if p.acceptToken("#") {
		if !p.acceptToken("variable_conflict") || !p.acceptToken("use_column") {
			refuseSyntax("an option other than #variable_conflict use_column")
		}
		parsed.prefersColumns = true
	}
	parsed.block = *p.parseBlock(p.parseLabel())
	if p.acceptToken(";"); p.peekToken().Kind != scan.End {
		p.failAtToken()
	}
	return parsed, nil
}

func parseSQLBody(routine *catalog.Routine) *program {
	parsed := &program{prefersColumns: true}
	var last *command
	for sql, rest, _ := scan.CutStatement(routine.Body); sql != ""; sql, rest, _ = scan.CutStatement(rest) {
		last = &command{text: newFragment(sql), discardsRows: true}
		parsed.body = append(parsed.body, last)
	}
	if routine.Result != types.Void.OID {
		if last == nil {
			failParsing("42P13", "return type mismatch in function %s: its body has no statement", routine.Name)
		}
		parsed.body[len(parsed.body)-1] = &result{rows: last}
	}
	parsed.body = append(parsed.body, &result{})
	return parsed
}

// parser reads PL/pgSQL.
type parser struct {
	*tokenReader
	depth int
	// enclosing holds the blocks and loops around the current statement.
	enclosing []labeledScope
	// cursorNames holds the cursors that were declared so far.
	cursorNames []string
}

type labeledScope struct {
	label  string
	isLoop bool
}

func (p *parser) parseLabel() (label string) {
	if p.acceptToken("<<") {
		label = p.readName()
		p.expectToken(">>")
	}
	return label
}

// parseScope returns the statements of a block or loop.
func (p *parser) parseScope(scope labeledScope) []statement {
	p.enclosing = append(p.enclosing, scope)
	defer func() { p.enclosing = p.enclosing[:len(p.enclosing)-1] }()
	return p.parseStatements()
}

func (p *parser) parseEndLabel(label string) {
	if p.isAtName() && p.readName() != label {
		failParsing(sqlstate.SyntaxError, `end label differs from the label "%s"`, label)
	}
}

func (p *parser) parseBlock(label string) *block {
	b := &block{label: label}
	for p.acceptToken("declare") {
		for !p.matchesAt(0, "begin", "declare") {
			b.declarations = append(b.declarations, p.parseDeclaration())
		}
	}
	p.expectToken("begin")
	if b.body = p.parseScope(labeledScope{label: label}); p.acceptToken("exception") {
		for p.acceptToken("when") {
			var h handler
			for hasMore := true; hasMore; hasMore = p.acceptToken("or") {
				code := ""
				if !p.acceptToken("others") {
					code, _ = p.parseCondition()
				}
				h.codes = append(h.codes, code)
			}
			p.expectToken("then")
			h.body = p.parseScope(labeledScope{label: label})
			b.handlers = append(b.handlers, h)
		}
	}
	p.expectToken("end")
	p.parseEndLabel(label)
	return b
}

func (p *parser) parseCondition() (code, name string) {
	if p.acceptToken("sqlstate") {
		if p.peekToken().Kind == scan.String {
			code, _ = scan.DecodeString(p.peekToken().Text)
		}
		if len(code) != 5 {
			p.failAtToken()
		}
		p.index++
		return code, code
	}
	name = p.readName()
	if code = getConditionCodes()[name]; code == "" {
		failParsing(sqlstate.UndefinedObject, `unrecognized exception condition "%s"`, name)
	}
	return code, name
}

func (p *parser) parseDeclaration() (d declaration) {
	if d.name = p.readName(); p.acceptToken("alias") {
		p.expectToken("for")
		d.aliased = p.readName()
		p.expectToken(";")
		return d
	}
	if d.cursor = p.parseCursorDefinition(); d.cursor != nil {
		p.cursorNames = append(p.cursorNames, d.name)
		p.expectToken(";")
		return d
	}
	d.isConstant = p.acceptToken("constant")
	if d.typeName = (&fragment{p.readTextUntil(";", ":=", "=", "default", "not", "collate")}); p.acceptToken("not") {
		p.expectToken("null")
		d.isNotNull = true
	}
	if p.matchesAt(0, "collate") {
		refuseSyntax("COLLATE in a declaration")
	}
	if p.acceptToken(":=", "=", "default") {
		d.initial = p.readExpression(";")
	}
	p.expectToken(";")
	return d
}

func (p *parser) parseStatements() (statements []statement) {
	if p.depth++; p.depth > maxNestingDepth {
		failParsing(sqlstate.StatementTooComplex, "statements are nested more than %d levels deep", maxNestingDepth)
	}
	for !p.matchesAt(0, "end", "elsif", "elseif", "else", "when", "exception") {
		statements = append(statements, p.parseStatement()...)
		p.expectToken(";")
	}
	p.depth--
	return statements
}
