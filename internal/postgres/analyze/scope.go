package analyze

import (
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/sql/sqlstate"
)

// clause says what the expression under analysis may contain.
type clause struct {
	// name is the place in error messages, such as "WHERE".
	name                                                string
	allowsAggregates, allowsWindows, allowsSetFunctions bool
	forbidsSubqueries, forbidsColumns                   bool
}

// scope is one level of a query or a write. The outermost scope of a text has no names.
type scope struct {
	*analysis
	parent *scope
	clause clause
	// items holds the names that expressions can see now, and sources everything in FROM.
	items        []*namespaceItem
	sources      []*ir.Source
	commonTables []*commonTableEntry
	windows      map[string]*ir.Window
	// selection is nil in a write, and view is set if that names a view.
	selection *ir.Select
	view      *writtenView
	// merge is set in the RETURNING of a MERGE.
	merge *ir.Write
}

func (s *scope) newChild() *scope { return &scope{analysis: s.analysis, parent: s} }

func (s *scope) addSource(source *ir.Source) *namespaceItem {
	item := &namespaceItem{name: source.Name, source: source}
	s.sources = append(s.sources, source)
	s.items = append(s.items, item)
	return item
}

// addItem also checks that the name is new among the items from the index start on.
func (s *scope) addItem(item *namespaceItem, start int) {
	checkNameConflicts(s.items[start:], []*namespaceItem{item})
	s.items = append(s.items, item)
}

func checkNameConflicts(earlier, later []*namespaceItem) {
	for _, item := range later {
		for _, other := range earlier {
			if item.name != "" && other.name == item.name && !areDistinctRelations(item.source, other.source) {
				fail(sqlstate.DuplicateAlias, `table name "%s" specified more than once`, item.name)
			}
		}
	}
}

// areDistinctRelations reports whether two sources with the same name differ in their schemas.
func areDistinctRelations(left, right *ir.Source) bool {
	return left != nil && right != nil && !left.HasAlias && !right.HasAlias && left.Relation != nil && right.Relation != nil &&
		left.Relation != right.Relation
}

// namespaceItem is a source, or a join that has an alias or merged columns.
type namespaceItem struct {
	// name is empty if the item cannot be named.
	name string
	// source is nil for a join, which has joinColumns instead.
	source      *ir.Source
	joinColumns []namedExpr
	// needsQualifier hides the columns from unqualified names and from *.
	needsQualifier bool
	// forbidsLateral makes a reference an error while a later item of FROM is analyzed.
	forbidsLateral bool
	// isInsertedRow marks the table of an INSERT in RETURNING.
	isInsertedRow bool
	// unsupportedFeature, if set, is refused at any reference.
	unsupportedFeature string
}

type namedExpr struct {
	name string
	expr ir.Expr
}

func (item *namespaceItem) checkReference() {
	if item.forbidsLateral {
		fail(sqlstate.InvalidColumnReference, `invalid reference to FROM-clause entry for table "%s"`, item.name)
	}
	if item.unsupportedFeature != "" {
		refuseFeature("%s", item.unsupportedFeature)
	}
}

// listColumns returns what * expands to.
func (item *namespaceItem) listColumns() []namedExpr {
	if item.source == nil {
		return slices.Clone(item.joinColumns)
	}
	columns := make([]namedExpr, 0, len(item.source.Columns))
	for index, column := range item.source.Columns {
		if !column.IsHidden {
			columns = append(columns, namedExpr{column.Name, item.source.NewRef(index)})
		}
	}
	return columns
}

// findColumn returns the named column or nil. previous is the match in another item, if there is one.
func (item *namespaceItem) findColumn(name string, previous ir.Expr) ir.Expr {
	addMatch := func(match ir.Expr) {
		if previous != nil {
			fail(sqlstate.AmbiguousColumn, `column reference "%s" is ambiguous`, name)
		}
		item.checkReference()
		previous = match
	}
	for _, column := range item.joinColumns {
		if column.name == name {
			addMatch(column.expr)
		}
	}
	if item.source != nil {
		addSystemColumn(item, name)
		for index := range item.source.Columns {
			if item.source.Columns[index].Name == name {
				addMatch(item.source.NewRef(index))
			}
		}
	}
	return previous
}

// findLocalColumn returns the column of this level that an unqualified name denotes, or nil.
func (s *scope) findLocalColumn(name string) (found ir.Expr) {
	for _, item := range s.items {
		if !item.needsQualifier {
			found = item.findColumn(name, found)
		}
	}
	return found
}

// findItem returns the innermost item with the given name, or nil. schemaName may be empty.
func (s *scope) findItem(schemaName, name string) (found *namespaceItem) {
	for level := s; level != nil && found == nil; level = level.parent {
		for _, item := range level.items {
			if item.name != name || schemaName != "" && (item.source == nil || item.source.HasAlias || item.source.Relation == nil ||
				item.source.Relation != s.Scope.ResolveRelation(schemaName, name)) {
				continue
			}
			if found != nil {
				fail(sqlstate.AmbiguousAlias, `table reference "%s" is ambiguous`, name)
			}
			item.checkReference()
			found = item
		}
	}
	return found
}
