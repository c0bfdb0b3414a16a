package pgwire

import (
	"math"
	"slices"

	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/query"
	"quorate/internal/sql/types"
)

// prepareStoredResult follows a planning error. If the queue has already run under its idempotency key, it
// replaces b.request by a request that returns the stored result and cannot run, and returns true.
func (b *batch) prepareStoredResult() bool {
	c := b.connection
	if b.request.IdempotencyKey == "" {
		return false
	}
	// The leader looks up the key before it compares the schema version, which here matches no schema.
	request := query.Request{IdempotencyKey: b.request.IdempotencyKey, Atomic: true, SchemaVersion: math.MaxUint64}
	planner, plans := c.newPlanner(), make([]*plan.Plan, len(c.queue.executions))
	for index := range plans {
		run := &c.queue.executions[index]
		var err error
		if plans[index], err = run.getPlan(&planner); err != nil {
			plans[index] = plan.NewPlaceholder(run.translation, run.plan)
		}
		statement := query.Statement{SQL: "SELECT 1"}
		run.setSource(&statement, true)
		if statement.Parameters, err = run.appendParameters(nil, plans[index]); err != nil {
			return false
		}
		request.Statements = append(request.Statements, statement)
	}
	var stored query.Collector
	if _, err := c.server.node.Execute(c.ctx, &request, &stored); err != nil || len(stored.Results) > len(plans) {
		return false
	}
	for index, result := range stored.Results {
		if !c.queue.executions[index].ChangesSchema && !hasColumnTypes(plans[index], result.Columns) {
			return false
		}
	}
	for index, current := range plans {
		c.queue.executions[index].currentPlan = current
	}
	b.request = request
	return true
}

// hasColumnTypes reports whether the types of stored are known. Only a translation has the type of an expression.
func hasColumnTypes(current *plan.Plan, stored []query.Column) bool {
	return len(current.Columns) == len(stored) ||
		!slices.ContainsFunc(stored, func(column query.Column) bool { return types.ParseDeclared(column.DeclaredType).Kind == types.Any })
}
