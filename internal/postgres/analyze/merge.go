package analyze

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

var (
	matchKinds = map[ast.MergeMatchKind]ir.MatchKind{ast.MergeMatchKind_MERGE_WHEN_MATCHED: ir.Matched,
		ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE: ir.NotMatchedBySource, ast.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_TARGET: ir.NotMatchedByTarget}
	mergeVerbs = map[ast.CmdType]ir.Verb{ast.CmdType_CMD_INSERT: ir.Insert, ast.CmdType_CMD_UPDATE: ir.Update, ast.CmdType_CMD_DELETE: ir.Delete}
)

func analyzeMerge(s *scope, write *ir.Write, node *ast.MergeStmt) {
	if node.WithClause.GetRecursive() {
		fail(sqlstate.SyntaxError, "WITH RECURSIVE is not supported for MERGE statement")
	}
	write.Verb, write.With = ir.Merge, analyzeWith(s, node.WithClause)
	checkClauseCount(node.MergeWhenClauses, "WHEN clauses")
	isTerminated := map[ast.MergeMatchKind]bool{}
	for _, item := range node.MergeWhenClauses {
		when := item.GetMergeWhenClause()
		if isTerminated[when.MatchKind] {
			fail(sqlstate.SyntaxError, "unreachable WHEN clause specified after unconditional WHEN clause")
		}
		isTerminated[when.MatchKind] = when.Condition == nil
	}
	write.Target = resolveTarget(s, node.Relation)
	addSystemColumn(&namespaceItem{source: write.Target}, "ctid") // It identifies the matched rows.
	write.From = analyzeFromClause(s, []*ast.Node{node.SourceRelation})
	sourceItems := slices.Clip(s.items)
	targetItems := []*namespaceItem{addTarget(s, write.Target)}
	checkNameConflicts(sourceItems, targetItems)
	write.Where = addViewFilters(s, analyzeCondition(s, clause{name: "JOIN/ON"}, node.JoinCondition))
	visibleItems := [...][]*namespaceItem{ir.Matched: s.items, ir.NotMatchedBySource: targetItems, ir.NotMatchedByTarget: sourceItems}
	for _, item := range node.MergeWhenClauses {
		s.items = visibleItems[matchKinds[item.GetMergeWhenClause().MatchKind]]
		write.Actions = append(write.Actions, analyzeMergeAction(s, write.Target, item.GetMergeWhenClause()))
	}
	s.items, s.merge = visibleItems[ir.Matched], write
	analyzeReturning(s, write, node.ReturningClause)
}

func analyzeMergeAction(s *scope, target *ir.Source, node *ast.MergeWhenClause) ir.MergeAction {
	action := ir.MergeAction{Match: matchKinds[node.MatchKind], Verb: mergeVerbs[node.CommandType],
		Condition: analyzeCondition(s, clause{name: "MERGE WHEN conditions"}, node.Condition)}
	if action.Match == ir.NotMatchedBySource {
		action.Condition = addViewFilters(s, action.Condition)
	}
	switch action.Verb {
	case ir.Update:
		action.Assignments = analyzeAssignments(s, target, node.TargetList)
	case ir.Insert:
		builder := newRowBuilder(s, target, node.TargetList, node.Override)
		s.clause = clause{name: "VALUES"}
		values := builder.analyzeRow(node.Values)
		builder.checkValueCount(len(values))
		for index, value := range builder.buildRow(values) {
			action.Assignments = append(action.Assignments, ir.Assignment{Index: builder.stored[index].Number - 1, Value: value})
		}
		action.ListedColumns = builder.listed[:len(values)]
	}
	return action
}

func analyzeMergeActionName(s *scope, node *ast.MergeSupportFunc) ir.Expr {
	for level := s; level != nil; level = level.parent {
		if write := level.merge; write != nil {
			write.ActionName = cmp.Or(write.ActionName, &ir.Placeholder{Typed: ir.NewTyped(types.Text)})
			return write.ActionName
		}
	}
	s.location = node.Location
	fail(sqlstate.SyntaxError, "MERGE_ACTION() can only be used in the RETURNING list of a MERGE command")
	return nil
}
