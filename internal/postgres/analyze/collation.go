package analyze

import (
	"cmp"
	"regexp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// checkCollation accepts the collations that are equivalent to C.
func checkCollation(s *scope, names []*ast.Node) {
	if schemaName, name := splitName(s, listStrings(names)); schemaName != "" && schemaName != "pg_catalog" ||
		!slices.Contains([]string{"C", "POSIX", "default", "ucs_basic"}, name) {
		refuseFeature(`collation "%s"`, name)
	}
}

func analyzeCollation(s *scope, node *ast.CollateClause) ir.Expr {
	operand := analyzeExpr(s, node.Arg)
	s.location = node.Location
	if operandType := operand.GetType().Type; operandType.CollationOID == 0 && operandType != types.Unknown {
		fail(sqlstate.DatatypeMismatch, "collations are not supported by type %s", operandType)
	}
	if checkCollation(s, node.Collname); operand.GetType().Type == types.Unknown {
		return operand
	}
	names := listStrings(node.Collname)
	return &ir.Cast{Typed: operand.GetType(), Operand: operand, Method: ir.CastRelabel, Collation: names[len(names)-1]}
}

// linguisticFunctionPattern matches the operators and functions whose result depends on the collation of a text.
var linguisticFunctionPattern = regexp.MustCompile(`^([<>]=?|!?~~\*|!?~\*?|lower|upper|initcap|casefold|regexp_\w+|min|max|array_sort|text_larger|text_smaller)$`)

// linguisticFinder follows values to the columns of tables.
type linguisticFinder struct {
	isVisited map[ir.Expr]bool
}

// findColumn returns the name of a column with a linguistic collation from which expression derives its own, or "".
func (f linguisticFinder) findColumn(expression ir.Expr) (name string) {
	ir.Walker{VisitExpr: func(operand ir.Expr) bool {
		cast, isCast := operand.(*ir.Cast)
		if operandType := operand.GetType().Type; name != "" || f.isVisited[operand] || isCast && cast.Collation != "" && cast.Collation != "default" ||
			operandType.CollationOID == 0 && !overload.IsRecord(operandType) {
			return false
		}
		f.isVisited[operand] = true
		switch node := operand.(type) {
		case *ir.ColumnRef:
			name = f.findOrigin(node.Source, node.Index)
		case *ir.Subquery:
			name = f.findOrigin(node.Source, 0)
		}
		return true
	}}.WalkExpr(expression)
	return name
}

func (f linguisticFinder) findOrigin(source *ir.Source, index int) (name string) {
	switch table := source.CommonTable; {
	case source.Query != nil:
		return f.findResult(source.Query, index)
	case table != nil && table.Query != nil:
		return f.findResult(table.Query, index)
	case table != nil:
		return f.findColumn(table.Write.Returning[index])
	case source.Relation != nil && index < len(source.Relation.Columns) && catalog.IsLinguisticCollation(source.Relation.Columns[index].Collation):
		return source.Relation.Columns[index].Name
	}
	for _, function := range source.Functions {
		name = cmp.Or(name, f.findColumn(function))
	}
	return name
}

func (f linguisticFinder) findResult(q *ir.Query, index int) (name string) {
	switch {
	case q.Select != nil:
		return f.findColumn(q.Select.Targets[index])
	case q.SetOperation != nil:
		return cmp.Or(f.findResult(q.SetOperation.Left, index), f.findResult(q.SetOperation.Right, index))
	}
	for _, row := range q.Values {
		name = cmp.Or(name, f.findColumn(row[index]))
	}
	return name
}

// HasLinguisticCollation reports whether the column of q with the given index derives the collation of a language.
func HasLinguisticCollation(q *ir.Query, index int) bool {
	return linguisticFinder{map[ir.Expr]bool{}}.findResult(q, index) != ""
}

// refuseLinguisticUses fails if walk reaches an operation that needs the order or the cases of a language.
func refuseLinguisticUses(s *scope, walk func(ir.Walker)) {
	if !s.usesCollations {
		return
	}
	finder := linguisticFinder{map[ir.Expr]bool{}}
	refuse := func(operation string, operands ...ir.Expr) {
		for _, operand := range operands {
			if name := finder.findColumn(operand); name != "" {
				refuseFeature(`%s on column "%s", whose collation is not C,`, operation, name)
			}
		}
	}
	refuseKeys := func(keys []ir.SortKey) {
		for _, key := range keys {
			refuse("ORDER BY", key.Expr)
		}
	}
	s.location = -1
	walk(ir.Walker{EntersSubqueries: true, VisitQuery: func(q *ir.Query) { refuseKeys(q.OrderBy) }, VisitExpr: func(expression ir.Expr) bool {
		switch node := expression.(type) {
		case *ir.Call:
			name := node.Function.Name
			if node.Operator != nil {
				name = node.Operator.Name
			}
			if linguisticFunctionPattern.MatchString(name) || node.Function.IsRoutine() {
				refuse(name, node.Arguments...)
			}
		case *ir.Choice:
			if node.Kind != ir.Coalesce {
				refuse(string(node.Kind), node.Operands...)
			}
		case *ir.Aggregate:
			if refuseKeys(node.OrderBy); node.Window != nil {
				refuseKeys(node.Window.OrderBy)
			}
			if linguisticFunctionPattern.MatchString(node.Function.Name) || node.IsDistinct && node.Function.Name != "count" {
				refuse(node.Function.Name, node.Arguments...)
			}
		}
		return true
	}})
}
