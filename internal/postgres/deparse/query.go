package deparse

import (
	"bytes"
	"slices"
	"strconv"

	"quorate/internal/postgres/ir"
)

// printQuery names the columns of q by columnNames, unless that is nil.
func (p *printer) printQuery(q *ir.Query, columnNames []string) {
	indent, qualifiesColumns, nameCount := p.indent, p.qualifiesColumns, len(p.usedNames)
	p.queryDepth++
	defer func() {
		p.indent, p.qualifiesColumns, p.usedNames = indent, qualifiesColumns, p.usedNames[:nameCount]
		p.queryDepth--
	}()
	if columnNames == nil {
		columnNames = listNames(q.Columns)
	}
	p.printCommonTables(q.With)
	body, printKey := q, func(key ir.Expr) { p.printOutputKey(q, columnNames, key) }
	if q.Select != nil && q.Select.IsImplicit {
		body = q.Select.From[0].(*ir.Source).Query
		printKey = func(key ir.Expr) {
			if column, isColumn := key.(*ir.ColumnRef); isColumn {
				p.write(strconv.Itoa(column.Index + 1))
			} else {
				p.refuse("a sort key of VALUES that is no column")
			}
		}
		p.printCommonTables(body.With)
	}
	switch {
	case body.Select != nil:
		p.printSelect(body.Select, columnNames)
	case body.SetOperation != nil:
		p.printSetOperation(body.SetOperation, columnNames)
		p.indent += clauseIndent
	default:
		p.write(" VALUES ")
		printList(p, body.Values, ", ", func(row []ir.Expr) {
			p.write("(")
			printList(p, row, ",", func(value ir.Expr) { p.printExpression(value, false) })
			p.write(")")
		})
	}
	if len(q.OrderBy) > 0 {
		p.startLine(1-clauseIndent, " ORDER BY ")
		p.printSortKeys(q.OrderBy, printKey)
	}
	p.printLimits(q)
}

func listNames(columns []ir.Column) []string {
	names := make([]string, len(columns))
	for index, column := range columns {
		names[index] = column.Name
	}
	return names
}

// printOutputKey qualifies a column whose name would otherwise denote a different output column.
func (p *printer) printOutputKey(q *ir.Query, columnNames []string, key ir.Expr) {
	qualifiesColumns := p.qualifiesColumns
	if column, isColumn := key.(*ir.ColumnRef); isColumn {
		for index, name := range columnNames {
			isOther := name == p.getNames(column.Source).columns[column.Index] && q.Select.Targets[index] != key
			p.qualifiesColumns = p.qualifiesColumns || isOther
		}
	}
	p.printKey(key)
	p.qualifiesColumns = qualifiesColumns
}

func (p *printer) printLimits(q *ir.Query) {
	if q.Offset != nil {
		p.startLine(-clauseIndent, " OFFSET ")
		p.printExpression(q.Offset, false)
	}
	if q.Limit != nil {
		p.startLine(-clauseIndent, map[bool]string{false: " LIMIT ", true: " FETCH FIRST ("}[q.WithTies])
		p.printExpression(q.Limit, false)
		p.writeIf(q.WithTies, ") ROWS WITH TIES")
	}
	if len(q.Locks) > 0 {
		p.refuse("a locking clause")
	}
}

func (p *printer) printCommonTables(tables []*ir.CommonTable) {
	if len(tables) == 0 {
		return
	}
	p.indent += clauseIndent
	p.write(" WITH ")
	p.writeIf(slices.ContainsFunc(tables, func(table *ir.CommonTable) bool { return table.IsRecursive }), "RECURSIVE ")
	printList(p, tables, ", ", func(table *ir.CommonTable) {
		if table.Query == nil || table.HasTraversal {
			p.refuse("a data-modifying statement, SEARCH or CYCLE in WITH")
			return
		}
		p.writeName(table.Name)
		if names := makeUnique(listNames(table.Columns)); !slices.Equal(names, listNames(table.Query.Columns)) {
			p.write("(")
			p.writeNames(names)
			p.write(")")
		}
		p.write(" AS ")
		p.writeIf(table.IsMaterialized, "MATERIALIZED ")
		p.writeIf(table.IsNotMaterialized, "NOT MATERIALIZED ")
		p.write("(")
		p.startLine(0, "")
		p.printQuery(table.Query, nil)
		p.startLine(0, ")")
	})
	p.indent -= clauseIndent
	p.startLine(0, "")
}

func (p *printer) printSetOperation(operation *ir.SetOperation, columnNames []string) {
	printSide := func(side *ir.Query, names []string, isLeft bool) {
		nested := side.SetOperation
		isEnclosed := len(side.With)+len(side.OrderBy) > 0 || side.Limit != nil || side.Offset != nil ||
			nested != nil && (!isLeft || nested.Operator != operation.Operator || nested.IsAll != operation.IsAll)
		p.writeIf(isEnclosed, "(")
		p.printQuery(side, names)
		p.writeIf(isEnclosed, ")")
	}
	printSide(operation.Left, columnNames, true)
	p.startLine(0, string(operation.Operator))
	p.writeIf(operation.IsAll, " ALL")
	p.startLine(0, "")
	printSide(operation.Right, columnNames, false)
}

func (p *printer) printSelect(s *ir.Select, columnNames []string) {
	sources := ir.ListSources(s.From...)
	for _, source := range sources {
		p.assignNames(source)
	}
	p.qualifiesColumns = p.queryDepth > 1 || len(sources) != 1
	p.indent += clauseIndent
	p.write(" SELECT")
	if len(s.DistinctOn) > 0 {
		p.write(" DISTINCT ON (")
		qualifiesColumns := p.qualifiesColumns
		p.qualifiesColumns = true
		printList(p, s.DistinctOn, ", ", p.printKey)
		p.qualifiesColumns = qualifiesColumns
		p.write(")")
	} else {
		p.writeIf(s.IsDistinct, " DISTINCT")
	}
	for index, target := range s.Targets {
		p.printListElement(index, func() { p.printTarget(target, columnNames[index]) })
	}
	if len(s.From) > 0 {
		p.startLine(2-clauseIndent, " FROM")
	}
	for index, item := range s.From {
		p.printListElement(index, func() { p.printFromItem(item) })
	}
	if s.Where != nil {
		p.startLine(1-clauseIndent, " WHERE ")
		p.printExpression(s.Where, false)
	}
	p.printGrouping(s)
}

// printListElement starts a line for each element but the first, unless the element does so itself.
func (p *printer) printListElement(index int, printElement func()) {
	if index == 0 {
		p.write(" ")
		printElement()
		return
	}
	p.write(",")
	lineStart := len(p.output)
	p.startLine(listIndent-clauseIndent, "")
	printElement()
	if bytes.HasPrefix(p.output[lineStart:], []byte("\n\n")) {
		p.output = slices.Delete(p.output, lineStart, lineStart+1)
	}
}

func (p *printer) printTarget(target ir.Expr, name string) {
	p.printExpression(target, false)
	for cast, isCast := target.(*ir.Cast); isCast && !cast.IsExplicit && cast.Collation == ""; cast, isCast = target.(*ir.Cast) { // A set operation has added it.
		target = cast.Operand
	}
	if row, isRow := target.(*ir.Row); isRow && row.Source != nil { // A bare name.* would be expanded.
		p.write("::")
		p.writeType(row.Typed)
	}
	if column, isColumn := target.(*ir.ColumnRef); name == "" {
		return
	} else if !isColumn || p.getNames(column.Source).columns[column.Index] != name {
		p.write(" AS ")
		p.writeName(name)
	}
}

func (p *printer) printGrouping(s *ir.Select) {
	if s.GroupingSets != nil {
		p.startLine(1-clauseIndent, " GROUP BY GROUPING SETS (")
		printList(p, s.GroupingSets, ", ", func(set []int) {
			p.write("(")
			printList(p, set, ", ", func(index int) { p.printKey(s.GroupBy[index]) })
			p.write(")")
		})
		p.write(")")
	} else if len(s.GroupBy) > 0 {
		p.startLine(1-clauseIndent, " GROUP BY ")
		printList(p, s.GroupBy, ", ", p.printKey)
	}
	if s.Having != nil {
		p.startLine(-clauseIndent, " HAVING ")
		p.printExpression(s.Having, false)
	}
}
