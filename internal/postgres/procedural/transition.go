package procedural

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
)

// A transition table is a hidden variable with an array of rows. A statement that names it reads it through a common table.

// transitionPrefix and the name of a transition table form that of its variable.
const transitionPrefix = "transition table "

// declareTransitionTables reads the rows that the entries of changes hold for the trigger and the event of call.
func (f *frame) declareTransitionTables(call firing, changes []queuedFiring) error {
	rowType := f.runner.getRowType(call.table)
	for side, name := range [...]string{call.trigger.FormerTable, call.trigger.CurrentTable} {
		if name == "" {
			continue
		}
		var records []query.Value
		for _, change := range changes {
			if change.isTransition && change.trigger == call.trigger {
				row, rest := types.CutRow(nil, change.packed)
				if side == 1 {
					row, _ = types.CutRow(nil, rest)
				}
				records = append(records, packRecord(rowType.Fields, newRowVariable("", rowType, call.table, row).values))
			}
		}
		array := types.NewArray(rowType.Type, records)
		if err := cmp.Or(types.CheckSize(len(array.Bytes())), f.reserveMemory(len(array.Bytes()))); err != nil {
			return err
		}
		f.transitionTables = append(f.transitionTables, variable{name: transitionPrefix + name, declared: ir.NewTyped(rowType.Type.Array), value: array})
	}
	if len(f.transitionTables) > 0 { // The compiled statements depend on the names.
		f.transitionTrigger = call.trigger
	}
	return nil
}

// addTransitionTables defines those of tables that sql, the text of node, names.
func addTransitionTables(node *ast.Node, sql string, tables variableStack) error {
	var with **ast.WithClause
	switch statement := node.GetNode().(type) {
	case *ast.Node_SelectStmt:
		with = &statement.SelectStmt.WithClause
	case *ast.Node_InsertStmt:
		with = &statement.InsertStmt.WithClause
	case *ast.Node_UpdateStmt:
		with = &statement.UpdateStmt.WithClause
	case *ast.Node_DeleteStmt:
		with = &statement.DeleteStmt.WithClause
	case *ast.Node_MergeStmt:
		with = &statement.MergeStmt.WithClause
	default:
		return nil
	}
	for _, table := range tables {
		name := strings.TrimPrefix(table.name, transitionPrefix)
		if !strings.Contains(strings.ToLower(sql), strings.ToLower(name)) ||
			slices.ContainsFunc((*with).GetCtes(), func(own *ast.Node) bool { return own.GetCommonTableExpr().Ctename == name }) {
			continue
		}
		definition, err := scan.Parse("WITH " + types.QuoteIdentifier(name) + " AS MATERIALIZED (SELECT * FROM pg_catalog.unnest(" + types.QuoteIdentifier(table.name) + ")) SELECT")
		if err != nil {
			return err
		}
		added := definition.GetSelectStmt().WithClause
		added.Ctes, added.Recursive = append(added.Ctes, (*with).GetCtes()...), (*with).GetRecursive()
		*with = added
	}
	return nil
}
