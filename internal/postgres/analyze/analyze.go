package analyze

import (
	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/sql/sqlstate"
)

// Context holds the inputs of an analysis besides the parse tree. Only Scope and Types are required.
type Context struct {
	Scope catalog.Scope
	// Types converts the literals.
	Types *types.Context
	// SQL is the text that was parsed. It gives errors their positions.
	SQL string
	// ParameterTypes holds the types that the client declared. The analysis infers those that are 0 or missing.
	ParameterTypes []types.OID
	// Literals lists the literals of SQL that may differ in a later execution, in the order of their offsets.
	Literals []scan.Literal
	// Variables is set for a statement of a routine, and replaces its parameters.
	Variables Variables
	// ChooseResultTypes, if set, returns the types to which the first result columns are converted.
	ChooseResultTypes func(columns []ir.Column) []ir.Typed
}

// AnalyzeStatement analyzes a SELECT, VALUES, INSERT, UPDATE, DELETE or MERGE.
func AnalyzeStatement(c Context, node *ast.Node) (*ir.Statement, error) {
	return runAnalysis(c, func(s *scope) *ir.Statement {
		s.parameters = newParameterList(s)
		node = convertCall(s, node)
		statement := &ir.Statement{Database: c.Scope.Database, Literals: s.slots, IsCall: s.procedureCall != nil}
		switch selection := node.GetSelectStmt(); {
		case selection == nil:
			if statement.Write = analyzeWrite(s, node); c.ChooseResultTypes != nil {
				convertReturning(s, statement.Write)
			}
		case c.ChooseResultTypes != nil:
			statement.Query = analyzeConvertedQuery(s, selection)
		default:
			statement.Query = analyzeQuery(s, selection)
		}
		statement.ParameterTypes = s.parameters.listTypes()
		attachIndexes(s, statement)
		statement.TextBytes = len(c.SQL) + s.storedBytes
		refuseLinguisticUses(s, func(w ir.Walker) { w.WalkStatement(statement) })
		return statement
	})
}

// AnalyzeTableExpression analyzes an expression over the columns of table, which need not be in the catalog, and is nil
// for a default. clauseName is the place of the expression in error messages. An untyped literal stays unknown.
func AnalyzeTableExpression(c Context, table *catalog.Relation, node *ast.Node, clauseName string) (ir.Expr, error) {
	return runAnalysis(c, func(s *scope) ir.Expr {
		if table != nil {
			s.addSource(newTableSource(s, table))
		}
		expression := analyzeInClause(s, clause{name: clauseName, forbidsSubqueries: true, forbidsColumns: table == nil}, node)
		refuseLinguisticUses(s, func(w ir.Walker) { w.WalkExpr(expression) })
		return expression
	})
}

// CoerceAssignment converts expression as an assignment to the named column of type target does.
func CoerceAssignment(c Context, expression ir.Expr, target ir.Typed, columnName string) (ir.Expr, error) {
	return runAnalysis(c, func(s *scope) ir.Expr { return coerceToColumn(s, expression, target, columnName) })
}

// CoerceToBoolean converts the argument of a construct such as CHECK or WHERE.
func CoerceToBoolean(c Context, expression ir.Expr, construct string) (ir.Expr, error) {
	return runAnalysis(c, func(s *scope) ir.Expr { return coerceArgument(s, expression, types.Bool, construct) })
}

// AnalyzeColumnDefault returns what an INSERT that omits column stores in it: the default, the next value of the
// identity, or NULL.
func AnalyzeColumnDefault(c Context, column *catalog.Column) (ir.Expr, error) {
	return runAnalysis(c, func(s *scope) ir.Expr { return buildDefault(s, column) })
}

// ResolveType returns the type and the modifier that name denotes. The type may be one that is not implemented.
func ResolveType(c Context, name *ast.TypeName) (ir.Typed, error) {
	return runAnalysis(c, func(s *scope) ir.Typed { return resolveType(s, name) })
}

// ResolveRelationName returns the relation that name denotes as a value of type regclass.
func ResolveRelationName(searchScope catalog.Scope, name string) (*catalog.Relation, error) {
	return runAnalysis(Context{Scope: searchScope}, func(s *scope) *catalog.Relation { return resolveRelationText(s, name) })
}

// ParseExpression parses a stored expression.
func ParseExpression(sql string) (*ast.Node, error) {
	return runAnalysis(Context{}, func(*scope) *ast.Node { return parseExpression(sql) })
}

func parseQuery(sql string) *ast.SelectStmt {
	statement := requireValue(scan.Parse(sql)).GetSelectStmt()
	if statement == nil {
		fail(sqlstate.InternalError, "stored text %q is not a query", sql)
	}
	return statement
}

func parseExpression(sql string) *ast.Node {
	targets := parseQuery("SELECT " + sql).TargetList
	if len(targets) != 1 {
		fail(sqlstate.InternalError, "stored text %q is not an expression", sql)
	}
	return targets[0].GetResTarget().Val
}
