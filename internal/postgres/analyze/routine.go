package analyze

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// Variables resolves the names that a routine adds to its statements.
type Variables interface {
	// FindVariable returns the value that the first nameCount of names denote, or nil.
	FindVariable(names []string) (value ir.Expr, nameCount int, err error)
	// FindArgument returns the value of $number, or nil.
	FindArgument(number int) ir.Expr
	// PrefersColumns reports whether a column hides a variable of the same name. Otherwise the name is ambiguous.
	PrefersColumns() bool
}

// findVariable returns the variable that names denote, or one of its fields, or nil.
func findVariable(s *scope, names []string) ir.Expr {
	if s.Variables == nil {
		return nil
	}
	value, nameCount, err := s.Variables.FindVariable(names)
	if requireValue(value, err) == nil || nameCount < len(names) && !overload.IsRecord(value.GetType().Type) {
		return nil
	}
	for _, name := range names[nameCount:] {
		value = selectNamedField(value, name)
	}
	return value
}

// DescribeRoutine returns the signature of routine.
func DescribeRoutine(database *catalog.Database, routine *catalog.Routine) *builtin.Function {
	function := &builtin.Function{OID: routine.OID, Name: routine.Name, Volatility: builtin.Volatility(routine.Volatility[0]),
		IsStrict: routine.IsStrict, Result: database.GetType(routine.Result)}
	if routine.ReturnsSet {
		function.Kind = builtin.KindSetReturning
	} else if routine.Aggregate != nil {
		function.Kind = builtin.KindAggregate
	}
	for _, input := range routine.ListInputs() {
		function.ArgumentTypes, function.ArgumentNames = append(function.ArgumentTypes, database.GetType(input.Type)), append(function.ArgumentNames, input.Name)
		if input.Mode == catalog.ModeVariadic {
			function.Variadic = database.GetType(input.Type).Element
		}
		if input.Default != nil {
			function.Defaults = append(function.Defaults, input.Default.SQL)
		}
	}
	for index, output := range routine.ListOutputs() {
		name := cmp.Or(output.Name, "column"+strconv.Itoa(index+1))
		if output.Name != "" || routine.Result == types.Record.OID {
			function.Columns = append(function.Columns, types.Field{Name: name, Type: database.GetType(output.Type), Modifier: types.NoModifier})
		}
	}
	return function
}

// completeRoutineCall fills in the defaults of call, and its body if that is one expression.
func completeRoutineCall(s *scope, call *ir.Call) {
	routine := s.Scope.FindRoutineByOID(call.Function.OID)
	if call.Type == types.Trigger {
		fail(sqlstate.FeatureNotSupported, "trigger functions can only be called as triggers")
	}
	for index, input := range routine.ListInputs() {
		if call.Arguments[index] == nil {
			storedScope, value := s.analyzeStored(input.Default, nil)
			call.Arguments[index] = coerceToColumn(storedScope, value, ir.NewTyped(call.Function.ArgumentTypes[index]), input.Name)
		}
	}
	const maxInlineDepth = 8 // A recursive function is called instead.
	if node := findBodyExpression(routine); node != nil && !overload.IsRecord(call.Type) && call.Type != types.Void &&
		!call.Function.IsPolymorphic() && !slices.Contains(call.Function.ArgumentTypes, types.Record) && s.storedDepth < maxInlineDepth {
		inlineBody(s, routine, call, node)
	}
}

// findBodyExpression returns the expression of a function of the form SELECT expression, or nil.
func findBodyExpression(routine *catalog.Routine) *ast.Node {
	if routine.Language != catalog.LanguageSQL || routine.ReturnsSet || routine.Aggregate != nil || routine.Settings != nil ||
		(routine.IsSecurityDefiner || routine.SearchPath != nil) && routine.Volatility != "i" {
		return nil
	}
	node, _ := scan.Parse(routine.Body)
	selection := node.GetSelectStmt()
	if len(selection.GetTargetList()) != 1 {
		return nil
	}
	target := selection.TargetList[0].GetResTarget().Val
	if selection.TargetList = nil; !proto.Equal(selection, &ast.SelectStmt{Op: selection.Op, LimitOption: selection.LimitOption}) {
		return nil
	}
	return target
}

// argumentList implements Variables for an inlined body.
type argumentList struct {
	function *builtin.Function
	values   []*ir.Placeholder
}

func (l argumentList) FindVariable(names []string) (ir.Expr, int, error) {
	for count, name := range names[:min(2, len(names))] {
		if index := slices.Index(l.function.ArgumentNames, name); index >= 0 && (count == 0 || names[0] == l.function.Name) {
			return l.values[index], count + 1, nil
		}
	}
	return nil, 0, nil
}

func (l argumentList) FindArgument(number int) ir.Expr {
	if number < 1 || number > len(l.values) {
		return nil
	}
	return l.values[number-1]
}

func (argumentList) PrefersColumns() bool { return true }

// inlineBody leaves call as it is if the expression has a subquery, an aggregate or an error.
func inlineBody(s *scope, routine *catalog.Routine, call *ir.Call, node *ast.Node) {
	arguments := argumentList{function: call.Function}
	for _, argumentType := range call.Function.ArgumentTypes {
		arguments.values = append(arguments.values, &ir.Placeholder{Typed: ir.NewTyped(argumentType)})
	}
	inner := s.newStoredScope(&catalog.Expression{SearchPath: s.Scope.SearchPath})
	if inner.Variables = arguments; routine.SearchPath != nil {
		inner.Scope = s.Scope.NewScope(routine.SearchPath)
	} else if len(s.Scope.SearchPath) == 0 { // A stored definition has none.
		inner.Scope.SearchPath = []catalog.OID{routine.Schema}
	}
	defer func() {
		if cause := recover(); cause != nil {
			if _, isFailure := cause.(failure); !isFailure || s.expressionBudget < 0 {
				panic(cause)
			}
		}
	}()
	body := analyzeInClause(inner, clause{name: "function bodies", forbidsSubqueries: true}, node)
	call.Body, call.Parameters = coerceToColumn(inner, body, call.Typed, ""), arguments.values
}

// coerceLeniently converts as an assignment in PL/pgSQL does: through the text format if no cast is permitted.
func coerceLeniently(s *scope, value ir.Expr, target ir.Typed) ir.Expr {
	if converted := tryCoerce(s, value, target, builtin.CastAssignment); converted != nil {
		return converted
	}
	return tryCoerce(s, &ir.Cast{Typed: ir.NewTyped(target.Type), Operand: value, Method: ir.CastText}, target, builtin.CastAssignment)
}

// analyzeConvertedQuery converts the first columns of a query to the types that Context.ChooseResultTypes returns.
func analyzeConvertedQuery(s *scope, node *ast.SelectStmt) *ir.Query {
	q := analyzeUntypedQuery(s, node)
	targets := s.ChooseResultTypes(q.Columns)
	for index := range q.Columns {
		if index < len(targets) && targets[index].Type != types.Record {
			resolveUnknownColumn(s, q, index, targets[index].Type)
		}
		resolveUnknownColumn(s, q, index, types.Text)
	}
	for index, target := range targets[:min(len(targets), len(q.Columns))] {
		if column := q.Columns[index]; column.Type.OID == target.Type.OID && (target.Modifier < 0 || target.Modifier == column.Modifier) {
			continue
		}
		if !isPlainSelect(q) {
			source := newQuerySource(q)
			q = projectSource(source, listRefs(source))
			q.With, source.Query.With = source.Query.With, nil // A write must stay in the outermost WITH.
		}
		q.Select.Targets[index] = coerceLeniently(s, q.Select.Targets[index], target)
		q.Columns[index].Typed = q.Select.Targets[index].GetType()
	}
	return q
}

func convertReturning(s *scope, write *ir.Write) {
	targets := s.ChooseResultTypes(write.Columns)
	for index, target := range targets[:min(len(targets), len(write.Columns))] {
		write.Returning[index] = coerceLeniently(s, write.Returning[index], target)
		write.Columns[index].Typed = write.Returning[index].GetType()
	}
}

// AnalyzeTriggerCondition analyzes WHEN. Its sources are the rows that the events of trigger have, named old and new.
func AnalyzeTriggerCondition(c Context, table *catalog.Relation, trigger *catalog.Trigger, node *ast.Node) (ir.Expr, error) {
	return runAnalysis(c, func(s *scope) ir.Expr {
		for _, name := range []string{"old", "new"} {
			s.addSource(applyAlias(newTableSource(s, table), &ast.Alias{Aliasname: name}))
		}
		condition := analyzeCondition(s, clause{name: "trigger WHEN conditions", forbidsSubqueries: true}, node)
		for _, source := range ir.GetUsage(condition).FreeSources {
			if !trigger.IsRowLevel || source.Name == "old" && trigger.Events&catalog.EventInsert != 0 || source.Name == "new" && trigger.Events&catalog.EventDelete != 0 {
				fail(sqlstate.InvalidObjectDefinition, "the WHEN condition of this trigger cannot reference %s values", source.Name)
			}
		}
		return condition
	})
}
