package analyze

import (
	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/sql/sqlstate"
)

// convertCall returns node, or for CALL the SELECT of its procedure.
func convertCall(s *scope, node *ast.Node) *ast.Node {
	if s.procedureCall = node.GetCallStmt().GetFunccall(); s.procedureCall == nil {
		return node
	}
	target := &ast.ResTarget{Val: &ast.Node{Node: &ast.Node_FuncCall{FuncCall: s.procedureCall}}}
	return &ast.Node{Node: &ast.Node_SelectStmt{SelectStmt: &ast.SelectStmt{
		TargetList: []*ast.Node{{Node: &ast.Node_ResTarget{ResTarget: target}}},
		Op:         ast.SetOperation_SETOP_NONE, LimitOption: ast.LimitOption_LIMIT_OPTION_DEFAULT,
	}}}
}

// checkRoutineKind verifies that CALL, and nothing else, names a procedure. function is nil for a cast.
func checkRoutineKind(s *scope, node *ast.FuncCall, function *builtin.Function, name string) {
	isProcedure := function != nil && function.IsRoutine() && s.Scope.FindRoutineByOID(function.OID).IsProcedure
	if isProcedure && node != s.procedureCall {
		fail(sqlstate.WrongObjectType, "%s is a procedure", name)
	} else if !isProcedure && node == s.procedureCall {
		fail(sqlstate.WrongObjectType, "%s is not a procedure", name)
	}
}
