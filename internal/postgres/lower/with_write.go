package lower

import (
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
)

// PostgreSQL runs a write in WITH when something reads it, and the others after the main statement, from the last to
// the first.

func addSharedTables(p *planner, tables []*ir.CommonTable) {
	for _, table := range tables {
		if p.sharedTables == nil {
			p.sharedTables = map[*ir.CommonTable]*sharedTable{}
		}
		if p.sharedTables[table] = (&sharedTable{}); table.Write != nil {
			p.pendingWrites = append(p.pendingWrites, table)
		}
	}
}

func omitWith(write *ir.Write) *ir.Write {
	body := *write
	body.With = nil
	return &body
}

// lowerPulledTables adds the steps of the shared tables that walk reaches, if they write or must have the same rows
// in several steps. reader is the write that walk traverses, or nil.
func lowerPulledTables(p *planner, reader *ir.Write, walk func(ir.Walker)) {
	if len(p.pendingWrites) == 0 && !p.plan.ChangesTables {
		return
	}
	walk(ir.Walker{EntersSubqueries: true, VisitSource: func(source *ir.Source) {
		table := source.CommonTable
		shared := p.sharedTables[table]
		if shared == nil || shared.isPulled {
			return
		}
		if shared.isPulled = true; table.Write != nil {
			addEarlyTriggers(p, reader, table.Write)
			lowerWithWrite(p, table, true)
			return
		}
		lowerPulledTables(p, reader, func(w ir.Walker) { w.WalkQuery(table.Query) })
		if table.ReferenceCount > 1 && !table.IsRecursive && isVolatileTable(table) {
			shared.rows = new(bufferQuery(p, table.Query))
		}
	}})
}

func lowerUnreadWrites(p *planner) {
	for releaseTriggers(p); len(p.pendingWrites) > 0; releaseTriggers(p) {
		lowerWithWrite(p, p.pendingWrites[len(p.pendingWrites)-1], false)
	}
	for _, deletion := range p.postponedDeletions {
		deletion.addFoundWrite()
	}
}

func lowerWithWrite(p *planner, table *ir.CommonTable, isPulled bool) {
	write := addChecks(table.Write)
	addSharedTables(p, write.With)
	lowerPulledTables(p, write, func(w ir.Walker) { w.WalkWrite(omitWith(write)) })
	p.pendingWrites = slices.DeleteFunc(p.pendingWrites, func(other *ir.CommonTable) bool { return other == table })
	p.startWrite()
	options := stagingOptions{isPulled: isPulled, keepsFormerRows: (isPulled || len(p.pendingWrites) > 0) && isReadLater(p, write)}
	*p.sharedTables[table] = sharedTable{isPulled: true, rows: new(lowerStagedWrite(p, write, options))}
}

// StatementTriggers is the Action that fires the BEFORE triggers of a statement, or queues its AFTER triggers. Each
// fires once, however many steps name it.
type StatementTriggers struct {
	Table    *catalog.Relation
	Event    catalog.TriggerEvent
	Triggers []*catalog.Trigger
}

// listStatementTriggers returns the actions of write in the order in which they fire.
func listStatementTriggers(p *planner, write *ir.Write, isBefore bool) (actions []*StatementTriggers) {
	for _, event := range listEvents(write) {
		triggers := slices.DeleteFunc(listTriggers(p, write, event), func(trigger *catalog.Trigger) bool { return trigger.IsRowLevel || trigger.IsBefore != isBefore })
		if len(triggers) > 0 {
			actions = append(actions, &StatementTriggers{write.Target.Relation, event, triggers})
		}
	}
	if !isBefore {
		slices.Reverse(actions)
	}
	return actions
}

// addEarlyTriggers fires the BEFORE triggers of reader, which may be nil, ahead of the triggers of pulled.
func addEarlyTriggers(p *planner, reader, pulled *ir.Write) {
	if reader == nil || !firesTriggers(p, pulled) {
		return
	}
	for _, action := range listStatementTriggers(p, reader, true) {
		for _, trigger := range action.Triggers { // The statement must not see their changes.
			routine := p.statement.Database.FindRoutineByOID(trigger.Routine)
			ir.Walker{EntersSubqueries: true, VisitSource: func(source *ir.Source) {
				if source.IsTable() && mayUseTable(p.statement.Database, routine, source.Relation) {
					refuseFeature(`a write in WITH together with the statement trigger "%s", which uses table "%s",`, trigger.Name, source.Relation.Name)
				}
			}}.WalkStatement(p.statement)
		}
		p.addAction(action, false)
	}
}

// addTriggeredAction adds the action of write between its statement triggers, and returns the index of its step.
func addTriggeredAction(p *planner, write *ir.Write, action any, options stagingOptions) int {
	for _, triggers := range listStatementTriggers(p, write, true) {
		p.addAction(triggers, false)
	}
	step := p.addAction(action, options.isMain)
	if p.heldTriggers = append(p.heldTriggers, listStatementTriggers(p, write, false)...); !options.isPulled {
		releaseTriggers(p)
	}
	return step
}

func releaseTriggers(p *planner) {
	for _, triggers := range p.heldTriggers {
		p.addAction(triggers, false)
	}
	p.heldTriggers = nil
}
