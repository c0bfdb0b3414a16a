package ddl

import (
	"slices"
	"sync"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
)

// OnlyValidates reports whether statement, which may be nil, has no action but VALIDATE CONSTRAINT. Writes already obey such
// constraints, so the statement locks nothing.
func OnlyValidates(statement *ast.AlterTableStmt) bool {
	return statement != nil && !slices.ContainsFunc(statement.Cmds, func(action *ast.Node) bool {
		return action.GetAlterTableCmd().GetSubtype() != ast.AlterTableType_AT_ValidateConstraint
	})
}

// validationKey identifies a constraint and one statement of an interactive transaction, which may take several runs.
type validationKey struct {
	sessionID                      uint64
	transactionTime, statementTime int64
	constraint                     catalog.OID
}

// passedValidations holds the latest scans that found no violation.
var passedValidations struct {
	sync.Mutex
	keys []validationKey
}

// validateOnce skips the scan if an earlier run of the statement has passed it. A concurrent write to the table makes the
// transaction run again, and its commit would block the table's writes while it scans.
func (s storageChange) validateOnce(changed relationChange, constraint *catalog.Constraint) {
	const maxKeyCount = 256
	key := validationKey{s.SessionID, s.TransactionTime, s.StatementTime, constraint.OID}
	isReusable := s.work.onlyValidates && s.StatementTime != 0 && !changed.after.SkipsForeignKeys
	passed := &passedValidations
	passed.Lock()
	hasPassed := isReusable && slices.Contains(passed.keys, key)
	if passed.Unlock(); hasPassed {
		return
	}
	if s.validateConstraint(changed, constraint); isReusable {
		passed.Lock()
		defer passed.Unlock()
		passed.keys = append(passed.keys[max(len(passed.keys)-maxKeyCount, 0):], key)
	}
}
