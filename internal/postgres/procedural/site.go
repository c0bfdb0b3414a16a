package procedural

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/analyze"
	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/lower"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/privilege"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// siteKey identifies a fragment or a catalog object. A trigger function is compiled for each of its tables.
type siteKey struct {
	origin          any
	table           catalog.OID
	searchPathIndex int
	// transitionTrigger is that of the frame.
	transitionTrigger *catalog.Trigger
}

// site is a compiled fragment.
type site struct {
	// plan is nil for a definition, which has node instead.
	plan *lower.Plan
	node *ast.Node
	// compute is a faster form of plan for a simple expression, or nil.
	compute func(*lower.Inputs) (query.Value, error)
	// parameters holds the origin of each parameter of plan, and variableTypes the type that its variable had.
	parameters    []place
	variableTypes []ir.Typed
	resultTypes   []ir.Typed
	// conversion is set if the text of the fragment can be analyzed again, for a variant of plan.
	conversion *conversion
	// actorKey is that of the role whose privileges were checked.
	actorKey string
	// isOneRecord says that the only column is a whole result, although resultTypes are those of its fields.
	isOneRecord bool
	// isAppendedElement says that the only column is the element that the expression appends to conversion.appendsTo.
	isAppendedElement bool
}

// conversion says to which types the result columns of a fragment are converted.
type conversion struct {
	types []ir.Typed
	// record, if its Type is set, has fields of those types. A single column may then be the record itself.
	record ir.Typed
	// appendsTo is the array that the result is assigned to, or nil.
	appendsTo *place
	// rowLimit, unless it is 0, is the number of rows after which a query without LIMIT stops.
	rowLimit int64
}

func convertTo(target ir.Typed) conversion { return conversion{types: []ir.Typed{target}} }

func convertToFields(fields []ir.Column) (c conversion) {
	for _, field := range fields {
		c.types = append(c.types, field.Typed)
	}
	return c
}

func areSameTypes(left, right ir.Typed) bool {
	return left.Type == right.Type && left.Modifier == right.Modifier && len(left.Fields) == len(right.Fields) &&
		(len(left.Fields) == 0 || &left.Fields[0] == &right.Fields[0] ||
			slices.EqualFunc(left.Fields, right.Fields, func(l, r ir.Column) bool { return l.Name == r.Name && areSameTypes(l.Typed, r.Typed) }))
}

func (s *site) isValid(stack variableStack, c conversion) bool {
	for index, p := range s.parameters {
		if !areSameTypes(stack[p.index].getType(), s.variableTypes[index]) {
			return false
		}
	}
	return slices.EqualFunc(s.resultTypes, c.types, areSameTypes)
}

// binder implements analyze.Variables.
type binder struct {
	site           *site
	stack          variableStack
	prefersColumns bool
}

func (b binder) addParameter(p place) ir.Expr {
	valueType := b.stack[p.index].getType()
	b.site.parameters, b.site.variableTypes = append(b.site.parameters, p), append(b.site.variableTypes, valueType)
	if p.field >= 0 {
		valueType = valueType.Fields[p.field].Typed
	}
	return &ir.Parameter{Typed: valueType, Number: len(b.site.parameters)}
}

func (b binder) FindVariable(names []string) (ir.Expr, int, error) {
	found, nameCount, err := b.stack.findPlace(names)
	if nameCount == 0 {
		return nil, 0, err
	}
	return b.addParameter(found), nameCount, nil
}

func (b binder) FindArgument(number int) ir.Expr {
	argument, _, _ := b.FindVariable([]string{"$" + strconv.Itoa(number)})
	return argument
}

func (b binder) PrefersColumns() bool { return b.prefersColumns }

func isDefinition(node *ast.Node) bool {
	switch statement := node.GetNode().(type) {
	case *ast.Node_SelectStmt:
		return statement.SelectStmt.IntoClause != nil
	case *ast.Node_InsertStmt, *ast.Node_UpdateStmt, *ast.Node_DeleteStmt, *ast.Node_MergeStmt, *ast.Node_CallStmt:
		return false
	}
	return true
}

func (f *frame) getScope() catalog.Scope {
	scope := f.runner.refreshCaches()
	if f.routine == helperRoutine {
		scope = scope.NewScope(f.routine.SearchPath)
		scope.SeesAllExtensions = true
	}
	return scope
}

func (f *frame) parseFragment(sql string) (*ast.Node, error) {
	node, err := scan.Parse(sql)
	if err == nil && f.transitionTables != nil {
		err = addTransitionTables(node, sql, f.transitionTables)
	}
	return node, err
}

func (f *frame) compileSite(sql string, stack variableStack, c conversion) (*site, error) {
	node, err := f.parseFragment(sql)
	if err != nil {
		return nil, err
	}
	s, err := f.compileNode(node, stack, c)
	if err == nil {
		s.conversion = &c
	}
	return s, err
}

func (f *frame) compileNode(node *ast.Node, stack variableStack, c conversion) (*site, error) {
	s := &site{node: node, resultTypes: c.types, actorKey: f.runner.Host.GetScope().Actor.GetKey()}
	if isDefinition(node) {
		return s, nil
	}
	analyzed, err := f.analyzeSite(s, stack, c)
	if err != nil {
		return nil, err
	}
	s.node, s.compute = nil, lower.CompileExpression(analyzed)
	s.plan, err = lower.LowerStatement(analyzed)
	return s, err
}

// analyzeSite analyzes s.node, and records its parameters in s.
func (f *frame) analyzeSite(s *site, stack variableStack, c conversion) (*ir.Statement, error) {
	context := analyze.Context{Scope: f.getScope(), Types: f.runner.getValues(), Variables: binder{s, stack, f.routine.prefersColumns}}
	context.ChooseResultTypes = func(columns []ir.Column) []ir.Typed {
		if s.isOneRecord = c.record.Type != nil && len(columns) == 1 && overload.IsRecord(columns[0].Type); s.isOneRecord {
			return []ir.Typed{c.record}
		}
		return c.types
	}
	analyzed, err := analyze.AnalyzeStatement(context, s.node)
	if err == nil {
		err = privilege.CheckStatement(context.Scope, analyzed)
	}
	if err != nil {
		return nil, err
	}
	if q := analyzed.Query; c.rowLimit > 0 && q != nil && q.Limit == nil && (q.Select == nil || q.Select.From != nil) {
		q.Limit = &ir.Const{Typed: ir.NewTyped(types.Int8), Value: query.NewInteger(c.rowLimit)}
	}
	s.isAppendedElement = c.appendsTo != nil && extractAppendedElement(analyzed, s, *c.appendsTo)
	return analyzed, nil
}

// resultSet is the outcome of a fragment.
type resultSet struct {
	*site
	// The remaining rows are in packed, or in onlyRow.
	packed  []byte
	onlyRow []query.Value
	// rowCount counts the rows that a query has returned or a write has changed.
	rowCount int64
}

// takeRow returns nil after the last row.
func (set *resultSet) takeRow() (row []query.Value) {
	if row, set.onlyRow = set.onlyRow, nil; len(set.packed) > 0 {
		row, set.packed = types.CutRow([]query.Value{}, set.packed)
		row = row[:len(set.plan.Columns)]
	}
	return row
}

// runCached runs sql, which origin identifies.
func (f *frame) runCached(origin any, sql string, stack variableStack, c conversion) (set resultSet, err error) {
	r := f.runner
	if err := r.Host.ApplySettings(); err != nil {
		return set, err
	}
	r.refreshCaches()
	key := siteKey{origin, f.table, r.searchPathIndex, f.transitionTrigger}
	s := r.sites[key]
	if s == nil || s.actorKey != r.Host.GetScope().Actor.GetKey() || !s.isValid(stack, c) {
		if s, err = f.compileSite(sql, stack, c); err != nil {
			return set, err
		}
		r.sites[key] = s
	}
	return f.runSite(s, sql, stack)
}

func (f *frame) runSite(s *site, sql string, stack variableStack) (set resultSet, err error) {
	r := f.runner
	if set.site = s; s.plan == nil && s.node == nil {
		return set, nil
	}
	if f.routine.Volatility != "" && f.routine.Volatility[0] != byte(builtin.Volatile) && (s.plan == nil || s.plan.ChangesTables) {
		return set, query.NewSQLError(sqlstate.FeatureNotSupported, "a change is not allowed in a non-volatile function")
	}
	if s.plan == nil {
		set.rowCount, err = f.runDefinition(sql, s.node, stack)
		return set, err
	}
	parameters, queueLength := make([]query.Value, len(s.parameters)), len(r.queue)
	readsBuffer := false
	for index, p := range s.parameters {
		parameters[index], readsBuffer = stack.getValue(p), readsBuffer || stack[p.index].buffer != nil
	}
	if s.compute != nil {
		value, err := s.compute(&lower.Inputs{Context: r.getValues(), Environment: r.Host.GetEnvironment(), Parameters: parameters})
		if readsBuffer && value.Kind() >= query.KindText {
			value, _ = types.CutPacked(types.AppendPacked(nil, value))
		}
		if err == nil {
			err = f.reserveMemory(len(value.Bytes()))
		}
		return resultSet{site: s, onlyRow: []query.Value{value}, rowCount: 1}, err
	}
	if set.packed, set.rowCount, err = r.runPlan(f.specializeSite(s, sql, stack, parameters), parameters); err == nil {
		err = f.reserveMemory(len(set.packed))
	}
	if err != nil {
		return set, err
	}
	if s.plan.Verb == "SELECT" {
		for counted := set; counted.takeRow() != nil; {
			set.rowCount++
		}
	}
	if !f.keepsQueue {
		err = r.fireQueuedTriggers(queueLength)
	}
	return set, err
}

// evaluate returns the value of an expression, and its type. target has no Type for a value that is not converted.
func (f *frame) evaluate(expression *fragment, target ir.Typed) (query.Value, ir.Typed, error) {
	var c conversion
	if target.Type != nil {
		c = convertTo(target)
	}
	set, err := f.evaluateConverted(expression, c)
	switch {
	case err != nil:
		return query.Value{}, target, err
	case set.rowCount == 0:
		return query.Value{}, set.plan.Columns[0].Typed, nil
	}
	return set.takeRow()[0], set.plan.Columns[0].Typed, nil
}

// evaluateConverted returns at most one row of one column.
func (f *frame) evaluateConverted(expression *fragment, c conversion) (resultSet, error) {
	set, err := f.runCached(expression, expression.sql, f.variables, c)
	switch {
	case err != nil:
	case set.plan == nil || len(set.plan.Columns) != 1:
		err = query.NewSQLError(sqlstate.SyntaxError, "query did not return exactly one column")
	case set.rowCount > 1:
		err = query.NewSQLError(sqlstate.CardinalityViolation, "query returned more than one row")
	}
	return set, err
}

// testCondition treats NULL as false, and a nil condition as true.
func (f *frame) testCondition(condition *fragment) (bool, error) {
	if condition == nil {
		return true, nil
	}
	value, _, err := f.evaluate(condition, ir.NewTyped(types.Bool))
	return value.Integer() != 0, err
}

// evaluateText returns the text format of a value.
func (f *frame) evaluateText(expression *fragment) (text string, isNullValue bool, err error) {
	value, valueType, err := f.evaluate(expression, ir.Typed{})
	if err != nil || isNull(value) {
		return "", true, err
	}
	formatted, err := valueType.Type.AppendText(f.runner.getValues(), nil, value)
	return string(formatted), false, err
}

// runCommand ignores INTO.
func (f *frame) runCommand(c *command, converted conversion) (set resultSet, err error) {
	if !c.isDynamic {
		return f.runCached(c.text, c.text.sql, f.variables, converted)
	}
	script, isNullText, err := f.evaluateText(c.text)
	if err == nil && isNullText {
		err = query.NewSQLError(sqlstate.NullValueNotAllowed, "query string argument of EXECUTE is null")
	}
	arguments := make(variableStack, len(c.arguments))
	for index := 0; index < len(arguments) && err == nil; index++ {
		arguments[index], err = f.evaluateAsVariable("$"+strconv.Itoa(index+1), c.arguments[index])
	}
	set.site, arguments = &site{}, append(arguments, f.transitionTables...)
	for sql, rest, _ := scan.CutStatement(script); sql != "" && err == nil; sql, rest, _ = scan.CutStatement(rest) {
		if err = f.runner.Host.ApplySettings(); err != nil {
			break
		}
		if set.site, err = f.compileSite(sql, arguments, converted); err == nil {
			set, err = f.runSite(set.site, sql, arguments)
		}
	}
	return set, err
}

func (f *frame) evaluateAsVariable(name string, expression *fragment) (variable, error) {
	value, valueType, err := f.evaluate(expression, ir.Typed{})
	if err != nil {
		return variable{}, err
	}
	v := newVariable(name, "", valueType)
	return v, v.setValue(f.runner.getValues(), value)
}

// resolveTypeName returns the type of a declaration.
func (f *frame) resolveTypeName(typeName *fragment) (resolved ir.Typed, err error) {
	if err := f.runner.Host.ApplySettings(); err != nil {
		return resolved, err
	}
	scope := f.getScope()
	key := siteKey{typeName, f.table, f.runner.searchPathIndex, nil}
	if cached, isCached := f.runner.typeNames[key]; isCached {
		return cached, nil
	}
	name, suffix, hasSuffix := strings.Cut(typeName.sql, "%")
	names, _ := types.SplitIdentifiers(name, '.')
	switch suffix = strings.ToLower(strings.TrimSpace(suffix)); {
	case suffix == "type" && len(names) > 0:
		resolved, err = f.resolveCopiedType(scope, names)
	case hasSuffix && suffix != "rowtype":
		err = query.NewSQLError(sqlstate.FeatureNotSupported, `the type name "%s" is not supported`, typeName.sql)
	default:
		var node *ast.Node
		if node, err = analyze.ParseExpression("NULL::" + name); err == nil && node.GetTypeCast() == nil {
			err = query.NewSQLError(sqlstate.SyntaxError, `invalid type name "%s"`, name)
		} else if err == nil {
			resolved, err = analyze.ResolveType(analyze.Context{Scope: scope}, node.GetTypeCast().TypeName)
		}
	}
	if err == nil && !f.routine.isInstance {
		f.runner.typeNames[key] = resolved
	}
	return resolved, err
}

// resolveCopiedType implements %TYPE.
func (f *frame) resolveCopiedType(scope catalog.Scope, names []string) (ir.Typed, error) {
	if found, nameCount, _ := f.variables.findPlace(names); nameCount == len(names) {
		return f.variables.getAssignedType(found), nil
	}
	parts := append([]string{"", ""}, names...)[len(names)-1:]
	relation := scope.ResolveRelation(parts[0], parts[1])
	if relation == nil {
		return ir.Typed{}, query.NewSQLError(sqlstate.UndefinedTable, `relation "%s" does not exist`, parts[1])
	}
	column := relation.FindColumn(parts[2])
	if column == nil {
		return ir.Typed{}, query.NewSQLError(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, parts[2], parts[1])
	}
	return ir.Typed{Type: scope.GetType(column.Type), Modifier: column.Modifier}, nil
}
