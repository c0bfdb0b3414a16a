package lower

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
)

// RowMerge is the Action of a MERGE. Its output is that of a RowWrite.
type RowMerge struct {
	// A row of RowStep has the rowid of the target, a packed row, and the values to carry. The packed row has the index
	// of a branch, followed by the values of its Columns.
	RowStep  int
	Branches []*RowWrite
}

func hasMatchKind(write *ir.Write, kind ir.MatchKind) bool {
	return slices.ContainsFunc(write.Actions, func(action ir.MergeAction) bool { return action.Match == kind && action.Verb != "" })
}

// renderMergeJoin returns the join of write, the rowid of its target, and the condition for each ir.MatchKind.
func renderMergeJoin(r *renderer, write *ir.Write) (from, rowid string, matches [3]string) {
	join, keepsSource := &ir.Join{Kind: ir.JoinInner, Left: write.From[0], Right: write.Target, Condition: write.Where}, hasMatchKind(write, ir.NotMatchedByTarget)
	var marked *ir.Source
	if hasMatchKind(write, ir.NotMatchedBySource) {
		nullable := ir.ListNullableSources(join.Left)
		sources := slices.DeleteFunc(ir.ListSources(join.Left), func(source *ir.Source) bool { return slices.Contains(nullable, source) })
		if len(sources) == 0 {
			refuseFeature("NOT MATCHED BY SOURCE with a FULL JOIN as the source")
		}
		marked, join.Kind = sources[0], ir.JoinRight
		if r.getColumnUse(marked).needsMarker = true; keepsSource {
			join.Kind = ir.JoinFull
		}
	} else if keepsSource {
		join.Kind = ir.JoinLeft
	}
	rowidIndex := slices.IndexFunc(write.Target.Columns, isRowIDColumn)
	r.getColumnUse(write.Target).isRead[rowidIndex] = true
	from = renderFrom(r, fromClause{items: []ir.FromItem{join}, keepsOrder: true})
	rowid, hasSource := r.placements[write.Target].columns[rowidIndex], "1"
	if marked != nil {
		hasSource = r.placements[marked].marker + " IS NOT NULL"
	}
	return from, rowid, [...]string{ir.Matched: rowid + " IS NOT NULL AND " + hasSource, ir.NotMatchedBySource: "NOT (" + hasSource + ")", ir.NotMatchedByTarget: rowid + " IS NULL"}
}

func planMerge(p *planner, write *ir.Write, carried *projection, options stagingOptions) *RowMerge {
	table := write.Target.Relation
	switch {
	case p.changes[table.OID] != nil:
		refuseFeature(`a MERGE into table "%s" after another part of the statement has changed it`, table.Name)
	case hasSelfAction(p, write):
		refuseFeature(`a MERGE into table "%s" that a foreign key's action on the same table can follow`, table.Name)
	}
	for _, action := range write.Actions {
		refuseVolatileReaders(p, write, walkAll(append(listAssignedValues(action.Assignments), action.Condition)))
	}
	r, merge := p.newRenderer(), &RowMerge{}
	from, rowid, matches := renderMergeJoin(r, write)
	choice := []string{"CASE"}
	for _, action := range write.Actions {
		choice = append(choice, "WHEN", "CASE WHEN "+matches[action.Match]+" THEN "+renderFilter(r, append(ir.SplitConjunction(action.Condition), trueConstant))+" END", "THEN")
		if action.Verb == "" {
			choice = append(choice, "NULL")
			continue
		}
		if len(action.Assignments) > 2*maxArgumentCount {
			refuseFeature("a MERGE that writes more than %d columns", 2*maxArgumentCount)
		}
		values := append([]string{strconv.Itoa(len(merge.Branches))}, renderList(r, listAssignedValues(action.Assignments))...)
		choice = append(choice, builtin.PackFunction+"("+joinList(values)+")")
		branch := newRowWrite(p, write, action.Verb, options)
		if branch.Columns = listAssignedNumbers(action.Assignments); action.Verb == ir.Insert {
			branch.InsertSQL = branch.formatInsert("")
		}
		merge.Branches = append(merge.Branches, branch)
	}
	values := append([]string{rowid, strings.Join(append(choice, "END"), " ")}, renderList(r, carried.expressions)...)
	merge.RowStep = r.addStep("SELECT * FROM (SELECT "+formatTargets(values)+" FROM "+from+barrier+") WHERE c2 IS NOT NULL", OutputBuffer, false)
	return merge
}

// placeMergedRow defines merge_action(), and returns the stored row of the target: the new one, unless it was deleted.
func placeMergedRow(r *renderer, write *ir.Write, current, former []string) []string {
	row := make([]string, len(current))
	for index := range row {
		row[index] = "CASE WHEN " + current[0] + " IS NULL THEN " + former[index] + " ELSE " + current[index] + " END"
	}
	if write.ActionName != nil {
		r.setSubstitute(write.ActionName, "CASE WHEN "+current[0]+" IS NULL THEN 'DELETE' WHEN "+former[0]+" IS NULL THEN 'INSERT' ELSE 'UPDATE' END")
	}
	return row
}
