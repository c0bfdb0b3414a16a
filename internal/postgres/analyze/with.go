package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/ir"
	"quorate/internal/sql/sqlstate"
)

type commonTableState uint8

// The states of a common table. Only WITH RECURSIVE makes the name visible before stateComplete.
const (
	statePending commonTableState = iota
	// stateStarted lasts while any part other than the right side of a UNION is analyzed.
	stateStarted
	stateRecursiveTerm
	stateComplete
)

// withClause is the state that the elements of one WITH share.
type withClause struct {
	owner *scope
	// completed holds the tables in an order in which each follows those it reads.
	completed []*ir.CommonTable
	// current is the element whose definition is being analyzed, or nil.
	current *commonTableEntry
}

// commonTableEntry is an element of WITH in its scope.
type commonTableEntry struct {
	table *ir.CommonTable
	node  *ast.CommonTableExpr
	state commonTableState
	*withClause
	// selfReferences holds the sources of the recursive term that read the table.
	selfReferences []*ir.Source
}

func analyzeWith(s *scope, node *ast.WithClause) []*ir.CommonTable {
	checkClauseCount(node.GetCtes(), "WITH queries")
	with := &withClause{owner: s}
	var entries []*commonTableEntry
	for _, item := range node.GetCtes() {
		definition := item.GetCommonTableExpr()
		s.location = definition.Location
		if slices.ContainsFunc(entries, func(other *commonTableEntry) bool { return other.table.Name == definition.Ctename }) {
			fail(sqlstate.DuplicateAlias, `WITH query name "%s" specified more than once`, definition.Ctename)
		}
		entries = append(entries, &commonTableEntry{node: definition, withClause: with, table: &ir.CommonTable{
			Name:              definition.Ctename,
			IsMaterialized:    definition.Ctematerialized == ast.CTEMaterialize_CTEMaterializeAlways,
			IsNotMaterialized: definition.Ctematerialized == ast.CTEMaterialize_CTEMaterializeNever,
		}})
	}
	for index, entry := range entries {
		if s.commonTables = entries[:index]; node.Recursive {
			s.commonTables = entries
		}
		if entry.state == statePending {
			entry.analyzeDefinition(node.Recursive)
		}
	}
	s.commonTables = entries
	return with.completed
}

func (entry *commonTableEntry) setColumns(columns []ir.Column) {
	names := listStrings(entry.node.Aliascolnames)
	if len(names) > len(columns) {
		fail(sqlstate.InvalidColumnReference, `WITH query "%s" has %d columns available but %d columns specified`, entry.table.Name, len(columns), len(names))
	}
	entry.table.Columns = slices.Clone(columns)
	for index, name := range names {
		entry.table.Columns[index].Name = name
	}
}

func (entry *commonTableEntry) analyzeDefinition(mayBeRecursive bool) {
	table, s, reader := entry.table, entry.owner, entry.current
	entry.state, entry.current = stateStarted, entry
	switch body := entry.node.Ctequery.GetSelectStmt(); {
	case body == nil:
		if s.parent.parent != nil || s.storedDepth > 0 {
			fail(sqlstate.FeatureNotSupported, "WITH clause containing a data-modifying statement must be at the top level")
		}
		table.Write = analyzeWrite(s, entry.node.Ctequery)
		entry.setColumns(table.Write.Columns)
	case mayBeRecursive && body.Op == ast.SetOperation_SETOP_UNION:
		table.Query = entry.analyzeUnion(body)
		entry.setColumns(table.Query.Columns)
	default:
		table.Query = analyzeQuery(s, body)
		entry.setColumns(table.Query.Columns)
	}
	if !table.IsRecursive && (entry.node.SearchClause != nil || entry.node.CycleClause != nil) {
		fail(sqlstate.SyntaxError, "WITH query is not recursive")
	}
	entry.state, entry.current, entry.completed = stateComplete, reader, append(entry.completed, table)
}

// findCommonTable returns a new source that reads the innermost common table with the given name, or nil.
func findCommonTable(s *scope, name string) *ir.Source {
	for level := s; level != nil; level = level.parent {
		for _, entry := range level.commonTables {
			if entry.table.Name == name {
				return entry.newSource()
			}
		}
	}
	return nil
}

func (entry *commonTableEntry) newSource() *ir.Source {
	table := entry.table
	if entry.state == statePending {
		entry.analyzeDefinition(true)
	}
	source := &ir.Source{Name: table.Name, CommonTable: table, Columns: slices.Clone(table.Columns)}
	switch {
	case entry.state != stateComplete && entry.current != entry:
		fail(sqlstate.FeatureNotSupported, "mutual recursion between WITH items is not implemented")
	case entry.state == stateStarted:
		fail(sqlstate.InvalidRecursion, `recursive query "%s" does not have the form non-recursive-term UNION [ALL] recursive-term`, table.Name)
	case entry.state == stateRecursiveTerm:
		entry.selfReferences = append(entry.selfReferences, source)
	case table.Write != nil && table.Write.Returning == nil:
		fail(sqlstate.FeatureNotSupported, `WITH query "%s" does not have a RETURNING clause`, table.Name)
	default:
		table.ReferenceCount++
	}
	return source
}
