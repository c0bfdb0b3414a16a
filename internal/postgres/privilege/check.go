// Package privilege decides whether a role may run an analyzed statement. The decision precedes the lowering, and a plan
// is cached under the catalog.Actor.Key for which it was made, so an execution costs nothing.
package privilege

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
)

// use is one use of a relation.
type use struct {
	source *ir.Source
	// actor is the owner of the innermost view around the source, or else the actor of the statement.
	actor    *catalog.Actor
	isInView bool
	// readColumns holds the numbers of the columns that expressions read.
	readColumns []int
	// isTarget says that the statement need not be able to read the relation unless it reads columns.
	isTarget bool
}

type checker struct {
	scope        catalog.Scope
	filled       catalog.OID
	uses         []*use
	usesBySource map[*ir.Source]*use
	// isCallChecked spares a call in a view the check of its schema.
	isCallChecked map[*ir.Call]bool
	err           error
}

// CheckStatement returns the error for the first privilege that the actor of scope lacks, or nil.
func CheckStatement(scope catalog.Scope, statement *ir.Statement) error {
	return CheckFilling(scope, statement, 0)
}

// CheckFilling is CheckStatement, but permits writing the table with the OID filled, even if it is a materialized view.
func CheckFilling(scope catalog.Scope, statement *ir.Statement, filled catalog.OID) error {
	if err := checkUses(scope.Database, statement, filled); err != nil || !scope.Actor.IsRestricted() {
		return err
	}
	c := &checker{scope: scope, filled: filled, usesBySource: map[*ir.Source]*use{}, isCallChecked: map[*ir.Call]bool{}}
	c.newWalker(scope.Actor, false).WalkStatement(statement)
	for _, used := range c.uses {
		if !used.isInView {
			c.addError(scope.CheckSchemaUsage(used.source.Relation))
		}
		if !used.isTarget || len(used.readColumns) > 0 {
			c.addError(used.actor.CheckColumnPrivilege(used.source.Relation, catalog.PrivilegeSelect, used.readColumns...))
		}
	}
	return c.err
}

func (c *checker) addError(err error) { c.err = cmp.Or(c.err, err) }

// getOwner returns the actor for the inside of a view or a function.
func (c *checker) getOwner(object catalog.Securable) *catalog.Actor {
	if view, isRelation := object.(*catalog.Relation); isRelation && view.UsesInvoker {
		return c.scope.Actor
	}
	return c.scope.Actor.Roles.NewActor(c.scope.Database, object.GetHeader().GetOwner())
}

// newWalker visits the query of a view before the enclosing walk does, so the first visit of a node has the right actor.
func (c *checker) newWalker(actor *catalog.Actor, isInView bool) ir.Walker {
	return ir.Walker{
		EntersSubqueries: true,
		VisitQuery:       c.checkLocks,
		VisitWrite:       c.checkWrite,
		VisitSource: func(source *ir.Source) {
			if source.Relation == nil || c.usesBySource[source] != nil {
				return
			}
			if c.addUse(&use{source: source, actor: actor, isInView: isInView}); source.Query != nil {
				c.newWalker(c.getOwner(source.Relation), true).WalkQuery(source.Query)
			}
		},
		VisitExpr: func(expression ir.Expr) bool {
			switch expression := expression.(type) {
			case *ir.ColumnRef:
				c.addColumn(expression)
			case *ir.Call:
				c.checkCall(expression, c.scope.Actor, isInView)
			case *ir.Aggregate:
				if expression.Function.IsRoutine() {
					c.checkCall(&ir.Call{Function: expression.Function}, c.scope.Actor, isInView)
				}
			}
			return true
		},
	}
}

func (c *checker) addUse(added *use) {
	c.uses, c.usesBySource[added.source] = append(c.uses, added), added
}

func (c *checker) addColumn(reference *ir.ColumnRef) {
	source := reference.Source
	if source.Relation == nil {
		return
	}
	if c.usesBySource[source] == nil { // It is the former or the excluded row of a write.
		c.addUse(&use{source: source, actor: c.scope.Actor})
	}
	if used := c.usesBySource[source]; !slices.Contains(used.readColumns, reference.Index+1) {
		used.readColumns = append(used.readColumns, reference.Index+1)
	}
}

// checkCall takes the actor of the statement also in a view, as PostgreSQL does.
func (c *checker) checkCall(call *ir.Call, actor *catalog.Actor, isInView bool) {
	if call.Function.OID < catalog.FirstUserOID || c.isCallChecked[call] {
		return
	}
	routine := c.scope.FindRoutineByOID(call.Function.OID)
	if c.isCallChecked[call] = true; routine == nil {
		return
	}
	if !isInView {
		c.addError(c.scope.CheckSchemaUsage(routine))
	}
	if c.addError(actor.CheckPrivilege(routine, catalog.PrivilegeExecute)); routine.IsSecurityDefiner {
		actor = c.getOwner(routine)
	}
	ir.Walker{VisitExpr: func(expression ir.Expr) bool {
		if inner, isCall := expression.(*ir.Call); isCall {
			c.checkCall(inner, actor, true)
		}
		return true
	}}.WalkExpr(call.Body)
}

func (c *checker) checkLocks(q *ir.Query) {
	for _, lock := range q.Locks {
		for _, source := range lock.Sources {
			if used := c.usesBySource[source]; used != nil {
				c.addError(used.actor.CheckColumnPrivilege(source.Relation, catalog.PrivilegeUpdate))
			}
		}
	}
}

var privilegesByVerb = map[ir.Verb]catalog.Privileges{
	ir.Insert: catalog.PrivilegeInsert, ir.Update: catalog.PrivilegeUpdate, ir.Delete: catalog.PrivilegeDelete,
}

func listAssignedColumns(assignments []ir.Assignment) (numbers []int) {
	for _, assignment := range assignments {
		numbers = append(numbers, assignment.Index+1)
	}
	return numbers
}

// listActions returns the parts of write that each need one privilege.
func listActions(write *ir.Write) (actions []ir.MergeAction) {
	if write.OnConflict != nil && write.OnConflict.Excluded != nil {
		actions = append(actions, ir.MergeAction{Verb: ir.Update, Assignments: write.OnConflict.Assignments})
	}
	if write.Verb != ir.Merge {
		return append(actions, ir.MergeAction{Verb: write.Verb, Assignments: write.Assignments, ListedColumns: write.ListedColumns})
	}
	return slices.DeleteFunc(slices.Clone(write.Actions), func(action ir.MergeAction) bool { return action.Verb == "" })
}

func (c *checker) checkWrite(write *ir.Write) {
	target, actions := c.usesBySource[write.Target], listActions(write)
	table := write.Target.Relation
	if target.isTarget = len(actions) > 0; table.OID == c.filled {
		return
	} else if len(write.Views) > 0 {
		c.addError(c.scope.CheckSchemaUsage(write.Views[0]))
	}
	// The tree no longer tells which columns of a view the statement uses, so it needs privileges on the whole view.
	for _, view := range write.Views {
		for _, action := range actions {
			c.addError(target.actor.CheckPrivilege(view, privilegesByVerb[action.Verb]))
		}
		if len(target.readColumns) > 0 && (write.Verb != ir.Insert || write.Returning != nil || write.OnConflict != nil) {
			c.addError(target.actor.CheckPrivilege(view, catalog.PrivilegeSelect))
		}
		target.actor, target.isInView = c.getOwner(view), true
	}
	for _, action := range actions {
		var numbers []int
		if action.Verb == ir.Update {
			numbers = listAssignedColumns(action.Assignments)
		}
		for _, column := range action.ListedColumns {
			numbers = append(numbers, column.Number)
		}
		c.addError(target.actor.CheckColumnPrivilege(table, privilegesByVerb[action.Verb], numbers...))
	}
	if conflict := write.OnConflict; conflict != nil {
		for _, arbiter := range conflict.Arbiters {
			for _, key := range arbiter.Keys {
				c.newWalker(target.actor, target.isInView).WalkExpr(key)
			}
		}
	}
}
