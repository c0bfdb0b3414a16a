package procedural

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// A cursor belongs to the block that declares it, and no expression can read its variable. OPEN computes all its rows.

var cursorType = types.FindByName("refcursor")

// cursorDefinition is the part of a declaration from CURSOR on.
type cursorDefinition struct {
	parameters []declaration
	// rows is nil for a variable of type refcursor.
	rows *command
}

type cursor struct {
	*cursorDefinition
	// set is nil unless the cursor is open.
	set *resultSet
}

// cursorCommand is OPEN, FETCH or CLOSE.
type cursorCommand struct {
	verb, name string
	arguments  []*fragment
	rows       *command
	into       []target
}

// parseCursorDefinition returns nil for the declaration of another variable.
func (p *parser) parseCursorDefinition() *cursorDefinition {
	if p.matchesAt(1, ";") && p.acceptToken("refcursor") {
		return &cursorDefinition{}
	}
	if p.acceptToken("no") {
		p.expectToken("scroll")
	} else if !p.acceptToken("scroll") && !p.matchesAt(0, "cursor") {
		return nil
	}
	p.expectToken("cursor")
	definition := &cursorDefinition{}
	for hasMore := p.acceptToken("("); hasMore; hasMore = p.acceptToken(",") || !p.acceptToken(")") {
		definition.parameters = append(definition.parameters, declaration{name: p.readName(), typeName: &fragment{p.readTextUntil(",", ")")}})
	}
	p.expectToken("for", "is")
	definition.rows = parseCommand(p, ";")
	return definition
}

// parseOpening reads the name of a cursor and its arguments.
func (p *parser) parseOpening() *cursorCommand {
	c := &cursorCommand{verb: "open", name: p.readName()}
	for hasMore := p.acceptToken("("); hasMore; hasMore = p.acceptToken(",") || !p.acceptToken(")") {
		if p.matchesAt(1, ":=", "=>") {
			refuseSyntax("a named argument of a cursor")
		}
		c.arguments = append(c.arguments, p.readExpression(",", ")"))
	}
	return c
}

func parseCursorCommand(p *parser) statement {
	c := &cursorCommand{verb: p.readName()}
	switch c.verb {
	case "open":
		c = p.parseOpening()
		p.acceptToken("no")
		if p.acceptToken("scroll"); p.acceptToken("for") {
			c.rows = parseCommand(p, ";")
		}
	case "fetch":
		p.acceptToken("next")
		if p.acceptToken("from", "in"); !p.matchesAt(1, "into") {
			refuseSyntax("a direction other than NEXT in FETCH")
		}
		c.name = p.readName()
		p.expectToken("into")
		c.into = p.readTargets()
	default:
		c.name = p.readName()
	}
	return c
}

func (f *frame) findCursor(name string) (*cursor, int, error) {
	switch index := f.variables.findName("", name); {
	case index < 0:
		return nil, 0, query.NewSQLError(sqlstate.SyntaxError, `"%s" is not a known variable`, name)
	case f.variables[index].cursor == nil:
		return nil, 0, query.NewSQLError(sqlstate.DatatypeMismatch, `variable "%s" must be of type cursor or refcursor`, name)
	default:
		return f.variables[index].cursor, index, nil
	}
}

// openCursor runs the query of a bound cursor among the variables of its declaration.
func openCursor(f *frame, s *cursorCommand) (_ *cursor, err error) {
	c, index, err := f.findCursor(s.name)
	switch {
	case err != nil:
		return nil, err
	case (c.rows == nil) == (s.rows == nil) || len(s.arguments) != len(c.parameters):
		return nil, query.NewSQLError(sqlstate.SyntaxError, `OPEN does not match the declaration of cursor "%s"`, s.name)
	case c.set != nil:
		return nil, query.NewSQLError(sqlstate.DuplicateCursor, `cursor "%s" already in use`, s.name)
	}
	stack := slices.Clone(f.variables[:index])
	for position, parameter := range c.parameters {
		parameter.initial = s.arguments[position]
		if err := declareVariable(f, &parameter, s.name); err != nil {
			return nil, err
		}
		stack = append(stack, f.variables[len(f.variables)-1])
		f.truncateVariables(len(f.variables) - 1)
	}
	var set resultSet
	if s.rows != nil {
		set, err = f.runCommand(s.rows, conversion{})
	} else {
		set, err = f.runCached(c.rows.text, c.rows.text.sql, stack, conversion{})
	}
	if err == nil && (set.plan == nil || !set.plan.ReturnsRows) {
		err = query.NewSQLError("42P11", "cannot open a command that returns no rows as a cursor")
	}
	if err == nil {
		c.set = &set
	}
	return c, err
}

func runCursorCommand(f *frame, s *cursorCommand) error {
	if s.verb == "open" {
		_, err := openCursor(f, s)
		return err
	}
	c, _, err := f.findCursor(s.name)
	switch {
	case err != nil:
		return err
	case c.set == nil:
		return query.NewSQLError(sqlstate.InvalidCursorName, `cursor "%s" is not open`, s.name)
	case s.verb == "close":
		c.set = nil
		return nil
	}
	d, err := f.resolveDestination(s.into)
	if err != nil {
		return err
	}
	row, columns := c.set.takeRow(), c.set.plan.Columns
	f.setFound(row != nil)
	if f.rowCount = f.variables[foundIndex].value.Integer(); row != nil && d.types != nil {
		if row, err = f.convertRow(s, columns, row, d.conversion); err != nil {
			return err
		}
	}
	return f.assignRow(d, columns, row)
}

func (f *frame) convertRow(s *cursorCommand, columns []ir.Column, row []query.Value, c conversion) ([]query.Value, error) {
	type origin struct {
		*cursorCommand
		columnCount int
	}
	stack, names := make(variableStack, len(row)), make([]string, len(row))
	for index, value := range row {
		names[index] = "$" + strconv.Itoa(index+1)
		stack[index] = newVariable(names[index], "", columns[index].Typed)
		if err := stack[index].setValue(f.runner.getValues(), value); err != nil {
			return nil, err
		}
	}
	set, err := f.runCached(origin{s, len(row)}, "SELECT "+strings.Join(names, ", "), stack, c)
	if err != nil {
		return nil, err
	}
	return set.takeRow(), nil
}

// startCursorLoop declares the record of the loop. The cursor is closed at once, since the loop has its rows.
func startCursorLoop(f *frame, l *loop) (iterator, error) {
	c, err := openCursor(f, l.opening)
	if err != nil {
		return nil, err
	}
	set, d := c.set, destination{places: []place{{len(f.variables), -1}}, isRecord: true}
	c.set, f.loopBytes = nil, f.loopBytes+len(set.packed)
	f.variables = append(f.variables, newVariable(l.targets[0][0], l.label, ir.NewTyped(types.Record)))
	return f.iterateRows(set, d), nil
}
