package report

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
)

// defaultSelectivity is assumed for a condition that no sample can test.
const defaultSelectivity = 0.3

func isStoredTable(relation *catalog.Relation) bool {
	return relation.Kind == catalog.KindTable && relation.SystemSource == "" && relation.Storage != 0
}

// tableCatalog holds what the planner has read of the database.
type tableCatalog struct {
	// roots is nil until the first table is opened.
	roots  map[string]uint32
	opened map[catalog.OID]*vector.Table
}

// tableScan is one use of a table.
type tableScan struct {
	*vector.Scan
	source *ir.Source
	// isSearchable says that costSummary.searchableRowCount has the table.
	isSearchable bool
}

// storedColumn is a column of a tableScan.
type storedColumn struct {
	scan   *tableScan
	column *vector.Column
	index  int
	// distinctCount is 0 until it is needed.
	distinctCount float64
}

func getField(table *catalog.Relation, number int) int {
	if number == table.RowidColumn {
		return vector.RowidField
	}
	return number - 1
}

func (p *planner) findRoot(relation *catalog.Relation) uint32 {
	if p.tables.roots == nil {
		p.tables.roots, p.tables.opened = checkResult(p.execution.ListRootPages()), map[catalog.OID]*vector.Table{}
	}
	root, isFound := p.tables.roots[relation.GetSource()]
	if !isFound {
		panic(failure{fmt.Errorf("%w: SQLite's schema lacks %s", vector.ErrInternal, relation.GetSource())})
	}
	return root
}

// listSearchedFields returns the first keys of an index that a scan can search.
func listSearchedFields(table *catalog.Relation, definition ir.IndexDefinition) (fields []int) {
	index := definition.Relation.Index
	if definition.Relation.Storage == 0 || index.Table != table.OID || index.Predicate != nil || index.HasEqualNulls || index.Operators != nil {
		return nil
	}
	for _, key := range index.Keys {
		if key.Expression != nil || key.IsDescending {
			break
		}
		fields = append(fields, getField(table, key.Column))
	}
	return fields
}

func (p *planner) openTable(source *ir.Source) *vector.Table {
	stored, root := source.Relation, p.findRoot(source.Relation)
	if table := p.tables.opened[stored.OID]; table != nil {
		return table
	}
	defaults := make([]query.Value, len(stored.Columns))
	for index, column := range stored.Columns {
		if column.MissingValue != "" && !column.IsDropped {
			defaults[index] = checkResult(p.EvaluateLiteral(column.MissingValue))
		}
	}
	table := checkResult(p.execution.OpenTable(root, defaults))
	for _, definition := range source.Indexes {
		if fields := listSearchedFields(stored, definition); fields != nil {
			table.Indexes = append(table.Indexes, vector.Index{Root: p.findRoot(definition.Relation), Fields: fields})
		}
	}
	p.tables.opened[stored.OID] = table
	return table
}

// planTable returns a scan that tests terms, which read only source.
func (p *planner) planTable(source *ir.Source, terms []ir.Expr) relation {
	if source.Relation.IsUnpopulated {
		refuse("a materialized view without data")
	}
	scan := &tableScan{Scan: &vector.Scan{Table: p.openTable(source)}, source: source}
	p.scans[source], p.columns[source] = scan, make([]*vector.Column, len(source.Columns))
	p.cost.tableRowCount += scan.Table.RowCount
	if slices.ContainsFunc(source.Indexes, func(index ir.IndexDefinition) bool {
		return index.Relation.Storage != 0 && listSearchedFields(source.Relation, index) == nil
	}) {
		p.markSearchable(scan)
	}
	r := relation{operator: scan.Scan, sources: []*ir.Source{source}, rowCount: scan.Table.RowCount}
	var sampled []vector.Expression
	selectivities := map[vector.Expression]float64{}
	for _, term := range terms {
		condition := p.compileFor(r, term)
		scan.Conditions, selectivities[condition] = append(scan.Conditions, condition), 1
		isRestriction := vector.AsRestriction(condition) != nil
		if !isRestriction {
			p.checkForIndexSearch(term)
		}
		if ir.Contains(term, ir.IsSubquery) {
			r.rowCount *= defaultSelectivity
		} else if sampled = append(sampled, condition); isRestriction && len(terms) > 1 {
			selectivities[condition] = checkResult(scan.EstimateSelectivity(p.execution, condition))
		}
	}
	// The other conditions may fail or take long, so they keep their order and come last.
	slices.SortStableFunc(scan.Conditions, func(left, right vector.Expression) int { return cmp.Compare(selectivities[left], selectivities[right]) })
	if sampled != nil {
		r.rowCount *= checkResult(scan.EstimateSelectivity(p.execution, sampled...))
	}
	description := "SCAN " + types.QuoteIdentifier(source.Relation.Name)
	if source.HasAlias {
		description += " " + types.QuoteIdentifier(source.Name)
	}
	r.node = newNode(description, r.rowCount)
	return r
}

func (p *planner) markSearchable(scan *tableScan) {
	if !scan.isSearchable {
		scan.isSearchable = true
		p.cost.searchableRowCount += scan.Table.RowCount
	}
}

// checkForIndexSearch takes a term with which no scan searches an index, and notes the tables in which SQLite might.
func (p *planner) checkForIndexSearch(term ir.Expr) {
	if call, isCall := term.(*ir.Call); isCall && call.Function.Native == "<>" {
		return
	}
	ir.Walker{VisitExpr: func(expression ir.Expr) bool {
		if column, isColumn := expression.(*ir.ColumnRef); isColumn && p.scans[column.Source] != nil &&
			slices.ContainsFunc(column.Source.Indexes, func(index ir.IndexDefinition) bool { return ir.Equal(column, index.Keys[0]) }) {
			p.markSearchable(p.scans[column.Source])
		}
		call, isCall := expression.(*ir.Call)
		return !isCall || call.GetType().Type == types.Bool // SQLite searches for no argument of another function.
	}}.WalkExpr(term)
}

// readsIndexKey reports whether term reads a column that is any key of an index.
func readsIndexKey(term ir.Expr) bool {
	return ir.Contains(term, func(expression ir.Expr) bool {
		column, isColumn := expression.(*ir.ColumnRef)
		return isColumn && slices.ContainsFunc(column.Source.Indexes, func(index ir.IndexDefinition) bool {
			return slices.ContainsFunc(index.Keys, func(key ir.Expr) bool { return ir.Equal(column, key) })
		})
	})
}

func (p *planner) compileColumn(reference *ir.ColumnRef) *vector.Column {
	source, index := reference.Source, reference.Index
	columns := p.columns[source]
	switch {
	case columns == nil:
		refuse("this reference to an outer query")
	case index >= len(columns) || columns[index] == nil && index >= len(source.Relation.Columns):
		refuse("the system column %s", source.Columns[index].Name)
	case columns[index] == nil:
		scan := p.scans[source]
		columns[index] = p.execution.NewColumn(source.Columns[index].Type)
		scan.AddColumn(columns[index], getField(source.Relation, index+1))
		p.origins[columns[index]] = &storedColumn{scan: scan, column: columns[index], index: index}
	}
	return columns[index]
}

// isUniqueKey reports whether a unique index of source has no other keys than the columns with the given indexes.
func isUniqueKey(source *ir.Source, indexes ...int) bool {
	return slices.ContainsFunc(source.Indexes, func(definition ir.IndexDefinition) bool {
		index := definition.Relation.Index
		return index.IsUnique && !index.IsDeferrable && index.Predicate == nil && index.Table == source.Relation.OID && !slices.ContainsFunc(definition.Keys, func(key ir.Expr) bool {
			column, isColumn := key.(*ir.ColumnRef)
			return !isColumn || !slices.Contains(indexes, column.Index)
		})
	})
}

// findOrigin returns the column of a table that expression passes on, or nil.
func (p *planner) findOrigin(expression ir.Expr) *storedColumn {
	if reference := ir.AsColumn(expression); reference != nil && p.columns[reference.Source] != nil {
		return p.origins[p.compileColumn(reference)]
	}
	return nil
}

func (c *storedColumn) isUnique() bool { return isUniqueKey(c.scan.source, c.index) }

// estimateDistinctCount ignores the conditions of the scan.
func (p *planner) estimateDistinctCount(c *storedColumn) float64 {
	switch {
	case c.distinctCount > 0:
	case c.isUnique() || !vector.IsKeyType(c.column.Type):
		c.distinctCount = max(c.scan.Table.RowCount, 1)
	default:
		c.distinctCount = max(checkResult(c.scan.EstimateDistinctCount(p.execution, c.column)), 1)
	}
	return c.distinctCount
}

// estimateGroupCount returns the number of distinct values of keys in r.
func (p *planner) estimateGroupCount(r relation, keys []*vector.Column) float64 {
	const computedKeyCount = 200
	groupCount := 1.0
	for _, key := range keys {
		if origin := p.origins[key]; origin != nil {
			groupCount *= p.estimateDistinctCount(origin)
		} else {
			groupCount *= computedKeyCount
		}
	}
	return max(min(groupCount, r.rowCount), 1)
}
