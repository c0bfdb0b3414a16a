package analyze

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const (
	// Views, and operands that are analyzed twice such as that of BETWEEN, can make the IR exponentially larger than the
	// text. The number of expressions is limited to the sum of a constant and a multiple of the text's size.
	baseExpressionBudget    = 200_000
	expressionBudgetPerByte = 4
	maxViewDepth            = 100
	maxColumnCount          = 1664
	// maxClauseCount bounds the elements of a WITH and the WHEN clauses of a MERGE, since their work is quadratic.
	maxClauseCount = 1000
)

// analysis is the state of one text: a statement, or a stored expression or view that it uses.
type analysis struct {
	Context
	// location is the byte offset in SQL of the construct whose analysis can fail next, or -1.
	location int32
	// slots has an element for each of Context.Literals.
	slots []ir.Literal
	// parameters is nil in a text that cannot have any.
	parameters *parameterList
	// procedureCall is that of CALL, or nil.
	procedureCall *ast.FuncCall
	// storedDepth counts the stored texts between the statement and this text.
	storedDepth int
	*statementState
}

// statementState is what a statement shares with its stored texts.
type statementState struct {
	expressionBudget int
	// storedBytes sums the sizes of the stored texts so far.
	storedBytes int
	// usesCollations says that a column of one of its tables has a linguistic collation.
	usesCollations bool
}

// failure is the value with which the analysis panics.
type failure struct{ err error }

func fail(code sqlstate.Code, format string, arguments ...any) {
	panic(failure{query.NewSQLError(code, format, arguments...)})
}

func failWith(err error) { panic(failure{err}) }

// refuseFeature fails with SQLSTATE 0A000. The formatted text names one feature.
func refuseFeature(format string, arguments ...any) {
	fail(sqlstate.FeatureNotSupported, format+" is not supported", arguments...)
}

func refuseNode(node *ast.Node) {
	refuseFeature("syntax of the kind %s", strings.TrimPrefix(fmt.Sprintf("%T", node.GetNode()), "*ast.Node_"))
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		failWith(err)
	}
	return value
}

func runAnalysis[T any](c Context, analyze func(*scope) T) (result T, err error) {
	a := &analysis{Context: c, location: -1, slots: make([]ir.Literal, len(c.Literals)),
		statementState: &statementState{expressionBudget: baseExpressionBudget + expressionBudgetPerByte*len(c.SQL)}}
	for index := range a.slots {
		a.slots[index].Index = index
	}
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case failure:
			err = a.addPosition(cause.err)
		default:
			panic(cause)
		}
	}()
	return analyze(&scope{analysis: a}), nil
}

func (a *analysis) addPosition(err error) error {
	queryError, found := errors.AsType[*query.Error](err)
	if !found || a.location < 0 || int(a.location) >= len(a.SQL) {
		return err
	}
	positioned := *queryError
	positioned.Position = utf8.RuneCountInString(a.SQL[:a.location]) + 1
	return &positioned
}

func (a *analysis) countExpression() {
	if a.expressionBudget--; a.expressionBudget < 0 {
		fail(sqlstate.StatementTooComplex, "statement is too complex: its views and nested conditions expand to too many expressions")
	}
}

// newStoredScope returns the outermost scope for the text of stored.
func (a *analysis) newStoredScope(stored *catalog.Expression) *scope {
	if a.storedDepth == maxViewDepth {
		fail(sqlstate.InvalidObjectDefinition, "views are recursive or nested more than %d levels deep", maxViewDepth)
	}
	a.storedBytes += len(stored.SQL)
	return &scope{analysis: &analysis{Context: Context{Scope: a.Scope.GetExpressionScope(stored), Types: a.Types},
		location: -1, storedDepth: a.storedDepth + 1, statementState: a.statementState}}
}

// analyzeStored analyzes a stored expression over source, which is nil for a default.
func (a *analysis) analyzeStored(stored *catalog.Expression, source *ir.Source) (*scope, ir.Expr) {
	s := a.newStoredScope(stored)
	if source != nil {
		s.items = []*namespaceItem{{name: source.Relation.Name, source: source}}
	}
	return s, analyzeInClause(s, clause{name: "stored expressions", forbidsSubqueries: true}, parseExpression(stored.SQL))
}

func checkClauseCount(nodes []*ast.Node, name string) {
	if len(nodes) > maxClauseCount {
		fail(sqlstate.StatementTooComplex, "statement is too complex: it has more than %d %s", maxClauseCount, name)
	}
}

func listStrings(nodes []*ast.Node) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.GetString_().GetSval()
	}
	return names
}
