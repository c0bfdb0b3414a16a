package session

import (
	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/translate"
)

// parseWithinBudget returns the tree of sql, one statement, or nil if package syntax refuses it. It fails only if
// request memory has no room for the tree. The caller must not keep the tree, whose reservation ends with the call.
func parseWithinBudget(sql string) (syntax.Statement, error) {
	const translationBytesPerTreeByte = 3
	if syntax.ExceedsTokenLimit(sql) {
		return nil, nil
	}
	var reservation memory.Reservation
	defer reservation.Resize(0)
	if !reservation.RaiseTo(translate.EstimateBytesInDialect(syntax.SQLite, sql) / translationBytesPerTreeByte) {
		return nil, query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)
	}
	tree, _ := syntax.SQLite.Parse(sql) // SQLite reports syntax errors.
	return tree, nil
}
