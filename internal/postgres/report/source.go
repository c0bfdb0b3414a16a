package report

import (
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
)

// sharedTable is a common table that several sources read.
type sharedTable struct {
	rows     *vector.SharedRows
	rowCount float64
}

// planSource returns the rows of source that meet terms, which have no correlated subquery.
func (p *planner) planSource(source *ir.Source, terms []ir.Expr) (r relation) {
	var columns []*vector.Column
	switch table := source.CommonTable; {
	case source.IsTable():
		return p.planTable(source, terms)
	case source.Functions != nil:
		r, columns = p.planFunction(source)
	case table == nil:
		r, columns = p.planQuery(source.Query, false)
	case table.IsRecursive:
		refuse("a recursive query")
	case table.ReferenceCount <= 1:
		r, columns = p.planQuery(table.Query, false)
	default:
		r, columns = p.planSharedTable(table)
	}
	p.columns[source], r.sources, r.hasMovedRows = columns, []*ir.Source{source}, false
	return p.applyTerms(r, terms)
}

func (p *planner) planSharedTable(table *ir.CommonTable) (relation, []*vector.Column) {
	var children []*Node
	shared := p.sharedTables[table]
	if shared == nil {
		r, columns := p.planQuery(table.Query, false)
		shared, children = &sharedTable{&vector.SharedRows{Input: r.operator, Columns: columns}, r.rowCount}, []*Node{r.node}
		p.sharedTables[table] = shared
	}
	scan := &vector.SharedScan{Shared: shared.rows, Columns: p.newColumns(table.Query.Columns)}
	node := newNode("COMMON TABLE "+types.QuoteIdentifier(table.Name), shared.rowCount, children...)
	return relation{operator: scan, rowCount: shared.rowCount, node: node}, scan.Columns
}

// planFunction computes the rows of a function with constant arguments, such as a series of dates.
func (p *planner) planFunction(source *ir.Source) (relation, []*vector.Column) {
	const maxByteCount, rowOverheadBytes = 8 << 20, 64
	call, _ := source.Functions[0].(*ir.Call)
	if len(source.Functions) > 1 || call == nil || call.Function.Extension != "" || call.Function.OpenRows == nil || overload.IsRecord(call.Type) ||
		call.Function.Name != "generate_series" && call.Function.Name != "unnest" {
		refuse("this function in FROM")
	}
	arguments := []query.Value{query.NewInteger(int64(call.Function.OID))}
	for _, argument := range call.Arguments {
		arguments = append(arguments, p.requireValue(argument, "an argument of a function in FROM"))
	}
	for _, argumentType := range listTypes(call.Arguments) {
		if call.Function.NeedsTypes {
			arguments = append(arguments, query.NewInteger(int64(argumentType.OID)))
		}
	}
	values, byteCount := &vector.Values{Columns: p.newColumns(source.Columns)}, 0
	readRow := checkResult((&builtin.Call{Environment: p.Environment}).DispatchRows(types.AppendRow(nil, arguments), nil))
	for row := checkResult(readRow()); row != nil; row = checkResult(readRow()) {
		packed := types.AppendRow(nil, append(slices.Clip(row), query.NewInteger(int64(len(values.Rows)+1))))
		if byteCount += len(packed) + rowOverheadBytes; byteCount > maxByteCount {
			refuse("a function in FROM with more than %d MiB of rows", maxByteCount>>20)
		}
		copied, _ := types.CutRow(nil, packed)
		values.Rows = append(values.Rows, copied)
	}
	return newValuesRelation(values), values.Columns
}

// applyTerms returns the rows of r that meet terms.
func (p *planner) applyTerms(r relation, terms []ir.Expr) relation {
	var conditions []vector.Expression
	selectivity := 1.0
	for _, term := range terms {
		if !needsJoin(term) {
			conditions, selectivity = append(conditions, p.compileFor(r, term)), selectivity*defaultSelectivity
		}
	}
	if conditions != nil {
		r = r.addFilter(conditions, max(selectivity, defaultSelectivity*defaultSelectivity))
	}
	for _, term := range terms {
		if needsJoin(term) {
			r = p.applySubqueryTerm(r, term)
		}
	}
	return r
}
