package translate

import (
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
)

// ErrNestedLock is the refusal of a locking clause that does not end a SELECT statement.
var ErrNestedLock = sqlstate.NewError(sqlstate.FeatureNotSupported, "FOR UPDATE and FOR SHARE are supported only at the end of a SELECT statement").
	WithHint("Lock the rows with a separate query. Outside an interactive transaction, remove the clause.")

// refuseNestedLock refuses a locking clause of tree that the translation would omit. The exception is the usual
// job claim: an UPDATE or DELETE whose subquery selects from the target table alone.
func (t *translator) refuseNestedLock(tree *syntax.Select) {
	if len(tree.LockTokens) == 0 {
		return
	}
	var write *syntax.Write
	switch statement := t.scale.statement.(type) {
	case *syntax.Explain:
		return
	case *syntax.Select:
		if statement == tree {
			return
		}
	case *syntax.Update:
		write = &statement.Write
	case *syntax.Delete:
		write = &statement.Write
	}
	if sources := tree.Cores[0].From; write != nil && len(sources) == 1 && strings.EqualFold(sources[0].Name.Unquote(), write.Table.Name.Unquote()) {
		return
	}
	// One request is atomic without the lock, unless it asks for the rows that others have locked.
	if t.isSQLiteClient || t.isDefinition || tree.LockTokens[len(tree.LockTokens)-1].IsAny("NOWAIT", "LOCKED") {
		panic(ErrNestedLock)
	}
	t.omittedLockError = ErrNestedLock
}
