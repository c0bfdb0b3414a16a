package ir

import (
	"slices"
	"strings"

	"quorate/internal/postgres/builtin"
)

// Usage summarizes what a part of a statement uses, including its subqueries.
type Usage struct {
	// FreeSources lists the sources that the part references and does not contain.
	FreeSources []*Source
	// Sources lists the sources that it contains.
	Sources    []*Source
	IsVolatile bool
}

func (u *Usage) newWalker() Walker {
	addSource := func(source *Source) { u.Sources = append(u.Sources, source) }
	return Walker{EntersSubqueries: true, VisitSource: addSource, VisitExpr: func(expression Expr) bool {
		var source *Source
		switch expression := expression.(type) {
		case *ColumnRef:
			source = expression.Source
		case *Row:
			source = expression.Source
		case *Call:
			u.IsVolatile = u.IsVolatile || expression.Function.Volatility == builtin.Volatile
		}
		if source != nil && !u.isListed(source) {
			u.FreeSources = append(u.FreeSources, source)
		}
		return true
	}}
}

// isListed searches from the end, since a reference usually follows its source closely.
func (u *Usage) isListed(source *Source) bool {
	if slices.Contains(u.FreeSources, source) {
		return true
	}
	for _, contained := range slices.Backward(u.Sources) {
		if contained == source {
			return true
		}
	}
	return false
}

// GetUsage returns the usage of expressions, any of which may be nil.
func GetUsage(expressions ...Expr) (usage Usage) {
	visitAll(expressions, usage.newWalker().WalkExpr)
	return usage
}

// GetUsage returns the usage of q.
func (q *Query) GetUsage() (usage Usage) {
	usage.newWalker().WalkQuery(q)
	return usage
}

// References reports whether one of sources is free.
func (u Usage) References(sources ...*Source) bool {
	return slices.ContainsFunc(u.FreeSources, func(source *Source) bool { return slices.Contains(sources, source) })
}

// IsSetFunction reports whether expression calls a set-returning function.
func IsSetFunction(expression Expr) bool {
	call, isCall := expression.(*Call)
	return isCall && call.Function.Kind == builtin.KindSetReturning
}

// IsJSONRecordFunction reports whether function makes records of JSON objects. Its last argument is the document.
func IsJSONRecordFunction(function *builtin.Function) bool {
	name := strings.TrimSuffix(function.Name, "set")
	return !function.IsRoutine() && strings.HasPrefix(name, "json") && (strings.HasSuffix(name, "_to_record") || strings.HasSuffix(name, "_populate_record"))
}

// IsGroupAggregate reports whether expression is GROUPING, or an aggregate of its own query without a window.
func IsGroupAggregate(expression Expr) bool {
	aggregate, isAggregate := expression.(*Aggregate)
	_, isGrouping := expression.(*Grouping)
	return isAggregate && aggregate.Window == nil && aggregate.OuterSource == nil || isGrouping
}

// CollectAggregates returns the aggregates and window calls of expressions that are in no subquery.
func CollectAggregates(expressions []Expr) map[*Aggregate]bool {
	aggregates := map[*Aggregate]bool{}
	visitAll(expressions, Walker{VisitExpr: func(expression Expr) bool {
		if aggregate, isAggregate := expression.(*Aggregate); isAggregate {
			aggregates[aggregate] = true
		}
		return true
	}}.WalkExpr)
	return aggregates
}

// HasOuterAggregate reports whether a subquery in expressions has an aggregate that belongs to the query of sources.
func HasOuterAggregate(expressions []Expr, sources []*Source) (found bool) {
	visitAll(expressions, Walker{EntersSubqueries: true, VisitExpr: func(expression Expr) bool {
		aggregate, isAggregate := expression.(*Aggregate)
		found = found || isAggregate && slices.Contains(sources, aggregate.OuterSource)
		return !found
	}}.WalkExpr)
	return found
}

// IsWindowCall reports whether expression is a call with OVER.
func IsWindowCall(expression Expr) bool {
	aggregate, isAggregate := expression.(*Aggregate)
	return isAggregate && aggregate.Window != nil
}

// IsSubquery reports whether expression is a *Subquery.
func IsSubquery(expression Expr) bool {
	_, isSubquery := expression.(*Subquery)
	return isSubquery
}

// ListFields returns the fields of a composite type or of a record whose columns are known, or else nil.
func (t Typed) ListFields() []Column {
	fields := t.Fields
	if fields == nil {
		for _, field := range t.Type.GetBase().Fields {
			fields = append(fields, Column{Typed: Typed{Type: field.Type, Modifier: field.Modifier}, Name: field.Name})
		}
	}
	return fields
}
