package lower

import (
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// RoutineCall is the Action of a step that calls a function once. Each of its rows has one result.
type RoutineCall struct {
	Routine catalog.OID
	// ArgumentStep has one row that starts with the arguments.
	ArgumentStep int
}

func isRoutineCall(expression ir.Expr) bool {
	call, isCall := expression.(*ir.Call)
	return isCall && call.Function.IsRoutine()
}

// hoistCalls gives steps of their own to the volatile functions that the statement q calls exactly once. Only such a
// function can change tables, because SQLite runs any other inside a statement.
func hoistCalls(p *planner, q *ir.Query) {
	s := q.Select
	if s == nil || p.bufferedRows[q] != nil {
		return
	}
	roots := s.Targets
	if s.From != nil || s.Where != nil || s.IsGrouped || q.Limit != nil || q.Offset != nil {
		roots = nil
	}
	for _, source := range ir.ListSources(s.From...) {
		if roots = slices.Concat(roots, source.Functions); s.IsImplicit {
			hoistCalls(p, source.Query)
		}
	}
	visitUnconditionalCalls(roots, func(call *ir.Call) {
		if _, isHoisted := p.hoistedCalls[call]; !isHoisted && ir.GetUsage(call).FreeSources == nil {
			refuseLaterReads(p, call, listReadSources(&ir.Query{Values: [][]ir.Expr{{call}}}))
			addCallSteps(p.newRenderer(), call)
		}
	})
}

// visitUnconditionalCalls visits the calls of volatile routines that run exactly once when roots are evaluated, each after
// those in its arguments.
func visitUnconditionalCalls(roots []ir.Expr, visit func(*ir.Call)) {
	var walker ir.Walker
	walker.VisitExpr = func(expression ir.Expr) bool {
		switch node := expression.(type) {
		case *ir.Call:
			if !isRoutineCall(node) || node.Function.Volatility != builtin.Volatile {
				return true
			}
			if !slices.ContainsFunc(node.Arguments, func(argument ir.Expr) bool { return ir.Contains(argument, ir.IsSetFunction) }) {
				walkAll(node.Arguments)(walker)
				visit(node)
			}
		case *ir.Cast, *ir.Field, *ir.Test, *ir.Row, *ir.Array: // They evaluate all of their operands.
			return true
		case *ir.Logical:
			return node.Operator == ir.Not
		}
		return false
	}
	walkAll(roots)(walker)
}

func addCallSteps(r *renderer, call *ir.Call) {
	p := r.planner
	arguments := r.addStep(r.formatRowQuery(renderList(r, ListRoutineArguments(call.Function, call.Arguments))), OutputBuffer, false)
	if p.addCalledWriter(call); p.hoistedCalls == nil {
		p.hoistedCalls = map[*ir.Call]buffer{}
	}
	p.hoistedCalls[call] = buffer{step: p.addAction(&RoutineCall{call.Function.OID, arguments}, false), columnCount: 1}
}

func (p *planner) addCalledWriter(call *ir.Call) {
	if routine := p.statement.Database.FindRoutineByOID(call.Function.OID); !slices.Contains(p.calledWriters, routine) {
		p.calledWriters = append(p.calledWriters, routine)
	}
}

func (p *planner) addAction(action any, countsRows bool) int {
	p.plan.Steps, p.plan.HasActions = append(p.plan.Steps, Step{Action: action, Output: OutputBuffer, CountsRows: countsRows}), true
	return len(p.plan.Steps) - 1
}

// renderRoutineCall returns the value of call, or the table of its values if it returns a set.
func renderRoutineCall(r *renderer, call *ir.Call) string {
	function := call.Function
	if rows, isHoisted := r.hoistedCalls[call]; isHoisted {
		table := formatRows(r.addBinding(rows, bindBuffer(rows.step)), 1)
		if ir.IsSetFunction(call) {
			return table
		}
		return "(SELECT c0 FROM " + table + ")"
	}
	arguments := renderList(r, ListRoutineArguments(function, call.Arguments))
	if call.Body != nil && !ir.GetUsage(call.Arguments...).IsVolatile {
		return renderInlinedBody(r, call, arguments)
	}
	if r.isSchema {
		refuseFeature("function %s, which is not one SQL expression, in a definition", function.Name)
	}
	for oid := range r.changes {
		refuseSnapshotReaders(r.planner, r.statement.Database.FindRelationByOID(oid), []ir.Expr{call})
	}
	for _, writer := range r.calledWriters {
		if database := r.statement.Database; function.Volatility == builtin.Stable && mayReadWrites(database, database.FindRoutineByOID(function.OID), writer) {
			refuseFeature("calling the stable function %s in the statement in which function %s writes a table that it reads", function.Name, writer.Name)
		}
	}
	// The statement must be a write before it starts, for the function to draw from a sequence.
	if body := strings.ToLower(r.statement.Database.FindRoutineByOID(function.OID).Body); strings.Contains(body, "nextval") || strings.Contains(body, "setval") {
		r.plan.IsWrite = true
	}
	helper := builtin.CallRoutine
	if ir.IsSetFunction(call) {
		helper = builtin.CallSetRoutine
	} else if function.Volatility == builtin.Volatile {
		helper = builtin.CallVolatileRoutine
	}
	return helper.FormatCall(append([]string{formatOID(function.OID)}, arguments...), nil)
}

// ListRoutineArguments returns arguments, followed by the OIDs of their types if function is polymorphic.
func ListRoutineArguments(function *builtin.Function, arguments []ir.Expr) []ir.Expr {
	all := slices.Clip(arguments)
	for index := 0; index < len(arguments) && function.IsPolymorphic(); index++ {
		all = append(all, &ir.Const{Typed: ir.NewTyped(types.ObjectID), Value: query.NewInteger(int64(arguments[index].GetType().Type.OID))})
	}
	return all
}

// renderRoutineAggregate passes the packed rows of a group to an aggregate that a user has defined.
func renderRoutineAggregate(r *renderer, node *ir.Aggregate) string {
	if node.Window != nil { // Each frame would be computed from its start.
		refuseFeature("the aggregate %s, which a user has defined, with OVER", node.Function.Name)
	}
	collection := *node
	collection.Function = builtin.CollectRows
	typeOIDs := renderList(r, ListRoutineArguments(node.Function, node.Arguments)[len(node.Arguments):])
	return builtin.CallRoutine.FormatCall(append([]string{formatOID(node.Function.OID), renderAggregateCall(r, &collection)}, typeOIDs...), nil)
}

func renderInlinedBody(r *renderer, call *ir.Call, arguments []string) string {
	for index, parameter := range call.Parameters {
		r.setSubstitute(parameter, arguments[index])
	}
	body := renderExpr(r, call.Body)
	if call.Function.IsStrict && len(arguments) > 0 {
		return "CASE WHEN " + strings.Join(arguments, " IS NOT NULL AND ") + " IS NOT NULL THEN " + body + " END"
	}
	return body
}
