package procedural

import (
	"cmp"
	"strconv"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// frame is one call of a routine.
type frame struct {
	runner  *Runner
	routine *compiledRoutine
	// table is that of the trigger, or 0.
	table     catalog.OID
	variables variableStack
	// transitionTables holds the variables of transitionTrigger, which is nil without any.
	transitionTables  variableStack
	transitionTrigger *catalog.Trigger
	// outputs holds the indexes of the output parameters.
	outputs []int
	// rowCount is ROW_COUNT.
	rowCount int64
	// results holds packed rows of one value. A trigger function has returnedRow instead.
	results     []byte
	returnedRow variable
	// handledError is what the innermost running handler has caught.
	handledError *query.Error
	// keepsQueue leaves the AFTER triggers of the frame's statements to the enclosing statement.
	keepsQueue bool
	// memory covers the variables, the results, and the loopBytes of the rows that the running loops have yet to read.
	memory    builtin.Reservation
	loopBytes int
}

// foundIndex is that of the variable FOUND, which a function in SQL has under no name.
const foundIndex = 0

func (r *Runner) newFrame(routine *compiledRoutine, table catalog.OID) *frame {
	found := variable{name: "found", label: routine.Name, declared: ir.NewTyped(types.Bool), value: types.NewBool(false)}
	if routine.Language == catalog.LanguageSQL {
		found.name = ""
	}
	return &frame{runner: r, routine: routine, table: table, variables: append(make(variableStack, 0, 4), found)}
}

func (f *frame) setFound(isFound bool) { f.variables[foundIndex].value = types.NewBool(isFound) }

func (f *frame) declareParameters(arguments []query.Value) {
	scope, isSQL, number := f.runner.Host.GetScope(), f.routine.Language == catalog.LanguageSQL, 0
	for _, parameter := range f.routine.Parameters {
		if isSQL && !parameter.IsInput() {
			continue
		}
		number++
		v := newVariable("$"+strconv.Itoa(number), f.routine.Name, ir.NewTyped(scope.GetType(parameter.Type)))
		if parameter.IsInput() {
			_ = v.setValue(f.runner.getValues(), arguments[0]) // The types of its fields exist.
			arguments = arguments[1:]
		}
		if parameter.IsOutput() && !isSQL {
			f.outputs = append(f.outputs, len(f.variables))
		}
		if f.variables = append(f.variables, v); parameter.Name != "" {
			f.variables = append(f.variables, variable{name: parameter.Name, label: f.routine.Name, aliasIndex: len(f.variables)})
		}
	}
}

// runOuterBlock applies the clauses SET, which also hold for the functions and triggers that the body runs.
func (f *frame) runOuterBlock(settings []string) (t transfer, err error) {
	if len(settings) == 0 {
		return runBlock(f, &f.routine.block)
	}
	name, value, _ := strings.Cut(settings[0], "=")
	restore, err := f.runner.Host.SwitchSetting(name, value)
	if err == nil {
		t, err = f.runOuterBlock(settings[1:])
	}
	return t, cmp.Or(err, restore())
}

func (f *frame) runBody() error {
	r := f.runner
	if r.callDepth >= maxCallDepth || r.nestedDepth > maxNestedCallDepth {
		return query.NewSQLError(sqlstate.StatementTooComplex, "stack depth limit exceeded")
	}
	if err := r.countWork(); err != nil {
		return err
	}
	if f.routine.IsSecurityDefiner {
		previous, err := r.Host.SwitchRole(f.routine.GetOwner())
		defer r.Host.SwitchRole(previous) //nolint:errcheck // A scope that is invalid fails the next statement.
		if err != nil {
			return err
		}
	}
	if f.table != 0 {
		r.TriggerDepth++
		defer func() { r.TriggerDepth-- }()
	}
	r.callDepth++
	transfer, err := f.runOuterBlock(f.routine.ListSettings())
	r.callDepth--
	defer f.memory.Release()
	switch {
	case err != nil || transfer.kind == transferReturn || f.routine.ReturnsSet:
		return err
	case f.outputs == nil && f.routine.Result != types.Void.OID:
		return query.NewSQLError("2F005", "control reached end of function %s without RETURN", f.routine.Name)
	}
	return runResult(f, &result{})
}

// getResults returns exactly one row unless the routine returns a set.
func (f *frame) getResults() []byte {
	if f.routine.ReturnsSet {
		return f.results
	}
	row, _ := types.CutRow(nil, f.results)
	return types.AppendRow(nil, append(row, query.Value{})[:1])
}

func (f *frame) addResult(value query.Value) (err error) {
	if f.results, err = appendRow(f.results, value); err != nil {
		return err
	}
	return f.reserveMemory(len(f.results))
}

// reserveMemory follows the creation of a value or of rows of byteCount bytes.
func (f *frame) reserveMemory(byteCount int) error {
	if byteCount < 4<<10 { // The other values are charged once the next large one arises.
		return nil
	}
	for index := range f.variables {
		v := &f.variables[index]
		if byteCount += len(v.value.Bytes()); v.cursor != nil && v.cursor.set != nil {
			byteCount += len(v.cursor.set.packed)
		}
		if v.buffer != nil {
			byteCount += v.buffer.CountBytes()
		}
		for _, value := range v.values {
			byteCount += len(value.Bytes())
		}
	}
	return f.memory.Grow(f.runner.Host.GetEnvironment().Memory, (byteCount+len(f.results)+f.loopBytes)/2) // These are rarely copied.
}

func runResult(f *frame, s *result) error {
	routine := f.routine
	switch {
	case s.isNext && !routine.ReturnsSet:
		return query.NewSQLError(sqlstate.DatatypeMismatch, "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function")
	case s.rows != nil:
		return addQueryResults(f, s.rows)
	case s.value != nil && (f.outputs != nil || routine.Result == types.Void.OID || routine.ReturnsSet && !s.isNext):
		return query.NewSQLError(sqlstate.DatatypeMismatch, "RETURN cannot have a parameter in this function")
	case routine.ReturnsSet && !s.isNext:
		return nil
	case routine.Result == types.Void.OID && routine.Language == catalog.LanguageSQL:
		return nil
	case routine.Result == types.Void.OID:
		return f.addResult(query.NewText(""))
	case len(f.outputs) == 1:
		return f.addResult(f.variables[f.outputs[0]].getValue())
	case f.outputs != nil:
		values := make([]query.Value, len(f.outputs))
		for position, index := range f.outputs {
			values[position] = f.variables[index].getValue()
		}
		return f.addResult(packRecord(routine.resultType.Fields, values))
	case s.value == nil && routine.Language == catalog.LanguageSQL:
		return nil
	case s.value == nil:
		return query.NewSQLError(sqlstate.SyntaxError, "missing expression after RETURN")
	case routine.Result == types.Trigger.OID:
		return setReturnedRow(f, s)
	}
	value, _, err := f.evaluate(s.value, routine.resultType)
	if err != nil {
		return err
	}
	return f.addResult(value)
}

func setReturnedRow(f *frame, s *result) (err error) {
	if index := f.variables.findName("", s.name); s.name != "" && index >= 0 {
		f.returnedRow = f.variables[index]
	} else if s.name != "null" {
		f.returnedRow, err = f.evaluateAsVariable("", s.value)
	}
	if err == nil && !isNull(f.returnedRow.value) {
		return query.NewSQLError(sqlstate.DatatypeMismatch, "cannot return non-composite value from function returning composite type")
	}
	return err
}

func addQueryResults(f *frame, rows *command) error {
	resultType := f.routine.resultType
	converted, fields := convertTo(resultType), resultType.ListFields()
	if overload.IsRecord(resultType.Type) {
		converted = convertToFields(fields)
		converted.record = resultType
	}
	if !f.routine.ReturnsSet { // This is the last statement of a function in SQL.
		converted.rowLimit = 1
	}
	set, err := f.runCommand(rows, converted)
	if err != nil {
		return err
	}
	if set.plan == nil || !set.plan.ReturnsRows || !set.isOneRecord && converted.types != nil && len(set.plan.Columns) != len(converted.types) {
		return query.NewSQLError(sqlstate.DatatypeMismatch, "structure of query does not match function result type")
	}
	if fields == nil {
		fields = set.plan.Columns
	}
	f.rowCount = set.rowCount
	f.setFound(set.rowCount > 0)
	for row := set.takeRow(); row != nil && err == nil; row = set.takeRow() {
		if converted.record.Type == nil || set.isOneRecord {
			err = f.addResult(row[0])
		} else {
			err = f.addResult(packRecord(fields, row))
		}
	}
	return err
}

// destination holds the targets of INTO or of a loop.
type destination struct {
	places []place
	// isRecord says that the only place takes the whole row.
	isRecord bool
	conversion
}

func (f *frame) resolveDestination(targets []target) (d destination, err error) {
	for _, names := range targets {
		found, err := f.variables.resolveTarget(names)
		if err != nil {
			return d, err
		}
		d.places, d.types = append(d.places, found), append(d.types, f.variables.getAssignedType(found))
	}
	if d.isRecord = len(d.places) == 1 && d.places[0].field < 0 && f.variables[d.places[0].index].isRecord(); d.isRecord {
		d.conversion = convertToFields(d.types[0].ListFields())
	}
	return d, nil
}

// assignRow uses nulls for the missing values of row.
func (f *frame) assignRow(d destination, columns []ir.Column, row []query.Value) error {
	if d.isRecord {
		v := &f.variables[d.places[0].index]
		if v.declared.Type == types.Record {
			v.fields = columns
		}
		v.values = make([]query.Value, len(v.fields))
		copy(v.values, row)
		return nil
	}
	for _, missing := range d.types[min(len(row), len(d.types)):] {
		if _, err := f.runner.getValues().ConvertToDomain(missing.Type, query.Value{}); err != nil {
			return err
		}
	}
	row = append(row, make([]query.Value, len(d.places))...)
	for index, p := range d.places {
		if err := f.variables.setValue(f.runner.getValues(), p, row[index]); err != nil {
			return err
		}
	}
	return nil
}
