package procedural

import (
	"fmt"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

type transferKind uint8

const (
	transferNone transferKind = iota
	transferReturn
	transferExit
	transferContinue
)

// transfer is the way in which control leaves a statement.
type transfer struct {
	kind  transferKind
	label string
}

func runStatements(f *frame, statements []statement) (t transfer, err error) {
	for index := 0; index < len(statements) && t.kind == transferNone && err == nil; index++ {
		t, err = runStatement(f, statements[index])
	}
	return t, err
}

func runStatement(f *frame, node statement) (transfer, error) {
	switch s := node.(type) {
	case *block:
		return runBlock(f, s)
	case *assignment:
		return transfer{}, runAssignment(f, s)
	case *conditional:
		return runConditional(f, s)
	case *loop:
		return runLoop(f, s)
	case *jump:
		isTaken, err := f.testCondition(s.condition)
		if !isTaken {
			return transfer{}, err
		} else if s.isExit {
			return transfer{transferExit, s.label}, nil
		}
		return transfer{transferContinue, s.label}, nil
	case *result:
		if s.isNext {
			return transfer{}, runResult(f, s)
		}
		return transfer{kind: transferReturn}, runResult(f, s)
	case *command:
		return transfer{}, runCommandInto(f, s)
	case *cursorCommand:
		return transfer{}, runCursorCommand(f, s)
	case *raise:
		return transfer{}, runRaise(f, s)
	case *diagnostics:
		return transfer{}, runDiagnostics(f, s)
	}
	panic(fmt.Sprintf("run statement: unknown type %T", node))
}

// truncateVariables ends the scope of the variables after the first count.
func (f *frame) truncateVariables(count int) { f.variables = f.variables[:count] }

func runBlock(f *frame, b *block) (t transfer, err error) {
	defer f.truncateVariables(len(f.variables))
	for index := range b.declarations {
		if err := declareVariable(f, &b.declarations[index], b.label); err != nil {
			return t, err
		}
	}
	if b.handlers == nil {
		t, err = runStatements(f, b.body)
	} else {
		t, err = runProtected(f, b)
	}
	if t.kind == transferExit && t.label != "" && t.label == b.label {
		t = transfer{}
	}
	return t, err
}

func declareVariable(f *frame, d *declaration, label string) error {
	if d.aliased != "" {
		index := f.variables.findName("", d.aliased)
		if index < 0 {
			return query.NewSQLError(sqlstate.UndefinedObject, `variable "%s" does not exist`, d.aliased)
		}
		f.variables = append(f.variables, variable{name: d.name, label: label, aliasIndex: index + 1})
		return nil
	}
	if d.cursor != nil {
		f.variables = append(f.variables, variable{name: d.name, label: label, declared: ir.NewTyped(cursorType), cursor: &cursor{cursorDefinition: d.cursor}})
		return nil
	}
	declared, err := f.resolveTypeName(d.typeName)
	if err == nil && !declared.Type.IsSupported() {
		err = declared.Type.NewUnsupportedError()
	}
	var initial query.Value
	if err == nil && d.initial != nil {
		initial, _, err = f.evaluate(d.initial, declared)
	} else if err == nil {
		_, err = f.runner.getValues().ConvertToDomain(declared.Type, initial)
	}
	if err != nil {
		return err
	}
	v := newVariable(d.name, label, declared)
	v.isConstant, v.isNotNull = d.isConstant, d.isNotNull
	err = v.setValue(f.runner.getValues(), initial)
	f.variables = append(f.variables, v)
	return err
}

func runAssignment(f *frame, s *assignment) error {
	assigned, err := f.variables.resolveTarget(s.target)
	switch {
	case err != nil:
		return err
	case s.subscripts != nil:
		return runElementAssignment(f, s, assigned)
	case f.variables.getAssignedType(assigned).Type.Element != nil:
		return runAppendingAssignment(f, s, assigned)
	}
	value, _, err := f.evaluate(s.value, f.variables.getAssignedType(assigned))
	if err != nil {
		return err
	}
	return f.variables.setValue(f.runner.getValues(), assigned, value)
}

func runConditional(f *frame, s *conditional) (transfer, error) {
	if s.operand != nil {
		operand, err := f.evaluateAsVariable(caseVariableName, s.operand)
		if err != nil {
			return transfer{}, err
		}
		defer f.truncateVariables(len(f.variables))
		f.variables = append(f.variables, operand)
	}
	for index, branch := range s.branches {
		if index < len(s.conditions) {
			if isTaken, err := f.testCondition(s.conditions[index]); err != nil {
				return transfer{}, err
			} else if !isTaken {
				continue
			}
		}
		return runStatements(f, branch)
	}
	if s.isCase {
		return transfer{}, query.NewSQLError("20000", "case not found").WithHint("CASE statement is missing ELSE part.")
	}
	return transfer{}, nil
}

func runCommandInto(f *frame, s *command) error {
	d, err := f.resolveDestination(s.into)
	if err != nil {
		return err
	}
	if s.into != nil && !s.isDynamic {
		if d.rowLimit = 1; s.isStrict {
			d.rowLimit = 2
		}
	}
	set, err := f.runCommand(s, d.conversion)
	if err != nil {
		return err
	}
	if d.rowLimit > 0 && set.plan != nil && set.plan.Verb == "SELECT" {
		set.rowCount = min(set.rowCount, d.rowLimit)
	}
	if f.rowCount = set.rowCount; !s.isDynamic && set.plan != nil && set.plan.Verb != "CALL" {
		f.setFound(set.rowCount > 0)
	}
	switch returnsRows := set.plan != nil && set.plan.ReturnsRows; {
	case s.into == nil && returnsRows && !s.discardsRows && !s.isDynamic:
		return query.NewSQLError(sqlstate.SyntaxError, "query has no destination for result data").
			WithHint("If you want to discard the results of a SELECT, use PERFORM instead.")
	case s.into == nil:
		return nil
	case !returnsRows:
		return query.NewSQLError(sqlstate.SyntaxError, "INTO used with a command that cannot return data")
	case set.rowCount == 0 && s.isStrict:
		return query.NewSQLError("P0002", "query returned no rows")
	case set.rowCount > 1 && (s.isStrict || set.plan.Verb != "SELECT" && !s.isDynamic):
		return query.NewSQLError("P0003", "query returned more than one row")
	}
	return f.assignRow(d, set.plan.Columns, set.takeRow())
}

// iterator prepares the next pass of a loop, and reports whether there is one.
type iterator func() (bool, error)

func runLoop(f *frame, l *loop) (transfer, error) {
	defer f.truncateVariables(len(f.variables))
	defer func(outerBytes int) { f.loopBytes = outerBytes }(f.loopBytes)
	advance, err := startLoop(f, l)
	var t transfer
	passCount := 0
	for err == nil && t.kind == transferNone {
		var hasMore bool
		if hasMore, err = advance(); !hasMore || err != nil {
			break
		}
		if t, err = runStatements(f, l.body); t.kind == transferContinue && (t.label == "" || t.label == l.label) {
			t = transfer{}
		}
		if passCount++; err == nil {
			err = f.runner.countWork()
		}
	}
	if l.targets != nil {
		f.setFound(passCount > 0)
	}
	if t.kind == transferExit && (t.label == "" || t.label == l.label) {
		t = transfer{}
	}
	return t, err
}

func startLoop(f *frame, l *loop) (iterator, error) {
	switch {
	case l.first != nil:
		return startIntegerLoop(f, l)
	case l.opening != nil:
		return startCursorLoop(f, l)
	case l.targets == nil:
		return func() (bool, error) { return f.testCondition(l.condition) }, nil
	}
	d, err := f.resolveDestination(l.targets)
	if err != nil {
		return nil, err
	}
	if l.array != nil {
		return startArrayLoop(f, l, d)
	}
	set, err := f.runCommand(l.rows, d.conversion)
	if f.loopBytes += len(set.packed); err == nil && (set.plan == nil || !set.plan.ReturnsRows) {
		err = query.NewSQLError("42P11", "cannot loop over a command that returns no rows")
	} else if err == nil && set.rowCount == 0 {
		err = f.assignRow(d, set.plan.Columns, nil)
	}
	return f.iterateRows(&set, d), err
}

func (f *frame) iterateRows(set *resultSet, d destination) iterator {
	return func() (bool, error) {
		row := set.takeRow()
		if row == nil {
			return false, nil
		}
		return true, f.assignRow(d, set.plan.Columns, row)
	}
}

func startIntegerLoop(f *frame, l *loop) (iterator, error) {
	bounds := [3]int64{2: 1}
	for index, expression := range []*fragment{l.first, l.last, l.step} {
		if expression == nil {
			continue
		}
		value, _, err := f.evaluate(expression, ir.NewTyped(types.Int4))
		if err != nil {
			return nil, err
		}
		if bounds[index] = value.Integer(); isNull(value) {
			return nil, query.NewSQLError(sqlstate.NullValueNotAllowed, "the bounds and the step of a FOR loop cannot be null")
		}
	}
	next, last, step, index := bounds[0], bounds[1], bounds[2], len(f.variables)
	if step <= 0 {
		return nil, query.NewSQLError(sqlstate.InvalidParameterValue, "BY value of FOR loop must be greater than zero")
	} else if l.isReversed {
		step = -step
	}
	f.variables = append(f.variables, newVariable(l.targets[0][0], l.label, ir.NewTyped(types.Int4)))
	return func() (bool, error) {
		current := next
		f.variables[index].value, next = query.NewInteger(current), current+step
		return step > 0 && current <= last || step < 0 && current >= last, nil
	}, nil
}

func startArrayLoop(f *frame, l *loop, d destination) (iterator, error) {
	var arrayType ir.Typed
	if element := f.variables.getAssignedType(d.places[0]); !d.isRecord {
		arrayType = ir.Typed{Type: element.Type.Array, Modifier: element.Modifier}
	}
	value, valueType, err := f.evaluate(l.array, arrayType)
	switch {
	case err != nil:
		return nil, err
	case isNull(value):
		return nil, query.NewSQLError(sqlstate.NullValueNotAllowed, "FOREACH expression must not be null")
	case valueType.Type.Element == nil || arrayType.Type == nil && !d.isRecord:
		return nil, query.NewSQLError(sqlstate.DatatypeMismatch, "FOREACH needs an array, and a variable for its elements")
	}
	rest := types.DecodeArray(value).Elements
	return func() (bool, error) {
		if len(rest) == 0 {
			return false, nil
		}
		var element query.Value
		element, rest = types.CutPacked(rest)
		return true, f.variables.setValue(f.runner.getValues(), d.places[0], element)
	}, nil
}
