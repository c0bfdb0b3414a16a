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

// RunKey is equal for the runs that may share the result of a validation: those of one statement of a transaction block, or
// otherwise those on one schema, which a restore changes too. The zero value shares nothing.
type RunKey struct {
	SessionID, SchemaVersion       uint64
	TransactionTime, StatementTime int64
}

type validationKey struct {
	RunKey
	constraint catalog.OID
}

// passedValidations holds the latest scans that found no violation.
var passedValidations struct {
	sync.Mutex
	keys []validationKey
}

// validateOnce skips the scan if an earlier run of the statement has passed it. A concurrent write to the table makes a long
// write or a transaction run again, and that run would block the table's writes while it scans.
func (s storageChange) validateOnce(changed relationChange, constraint *catalog.Constraint) {
	const maxKeyCount = 256
	key := validationKey{s.RunKey, constraint.OID}
	isReusable := s.work.onlyValidates && s.RunKey != RunKey{} && !changed.after.SkipsForeignKeys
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
