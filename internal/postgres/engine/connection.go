package engine

import (
	"quorate/internal/postgres/introspect"
	"quorate/internal/query"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/sequence"
)

// Access is what a statement is about to do.
type Access uint8

// The kinds of access.
const (
	// AccessRows changes rows or sequences.
	AccessRows Access = iota
	// AccessTransaction changes how the rest of the transaction runs.
	AccessTransaction
	// AccessSchema changes definitions. Foreign keys are not enforced until Connection.EndSchemaChange.
	AccessSchema
)

// Connection is a SQLite connection in a transaction, during one statement of a client.
type Connection interface {
	SavepointConnection
	introspect.ReplicationSource
	// RequestAccess must precede any change. It fails if the statement may not make it. If the statement fails later, the
	// transaction is left as it was before this call.
	RequestAccess(access Access) error
	// RunStep runs one statement with the rules and locks of a client's, and returns the number of rows that it changed.
	// An error of results is returned as a DeliveryError.
	RunStep(sql string, parameters []query.Value, results query.ResultWriter) (changedRowCount int64, err error)
	// RunUnrepeatableStep is RunStep for a write whose rows differ when the commit repeats the statement.
	RunUnrepeatableStep(sql string, parameters []query.Value) error
	// ForEachRow runs an internal statement. A function that SQLite has called may use it for a query.
	ForEachRow(sql string, parameters []query.Value, visit func(row []query.Value) error) error
	HasTable(name string) (bool, error)
	// IsNewCluster reports whether the catalog starts as catalog.Initial.
	IsNewCluster() bool
	HasDeferredViolations() bool
	// OfferSubstitute implements staged.Connection.
	OfferSubstitute(sql string) (isDone bool, _ error)
	// DeferForeignKeys defers every foreign key, or ends that and forgets the violations since. It outdates SQLite's programs.
	DeferForeignKeys(isDeferred bool) error
	// AcquireTableLock locks the SQLite table with name. Its error is returned as a DeliveryError.
	AcquireTableLock(name string, mode rowlock.TableMode, failsIfLocked bool) error
	// LockValue is AcquireTableLock for an exclusive lock of a value of the table.
	LockValue(name string, hash uint64) error
	// ExcludeWrites and ExcludeOnlyWrites implement ddl.Storage.
	ExcludeWrites(name string) error
	ExcludeOnlyWrites(name string) error

	// ExecuteDefinition and RedefineTables implement ddl.Storage.
	ExecuteDefinition(sql string) error
	RedefineTables(definitionsByName map[string]string) error
	// EditSchema implements staged.Connection.
	EditSchema(sql string) error
	// EndSchemaChange follows AccessSchema. If hasNewCatalog is set, it makes every connection call Executor.ForgetSchema.
	EndSchemaChange(hasNewCatalog bool) error
}

// DeliveryError is a failure of the caller's query.ResultWriter or of a wait for locks. It is no result of the statement.
type DeliveryError struct{ Cause error }

// Error returns the message of the cause.
func (e DeliveryError) Error() string { return e.Cause.Error() }

// Role says how a session may use the sequences.
type Role uint8

// The roles.
const (
	// RolePrivate may reveal a value only under a committed reservation.
	RolePrivate Role = iota
	// RoleWriter reveals values together with the batch that stores their counters.
	RoleWriter
	// RolePreview discards its results, and so consumes no value.
	RolePreview
)

// Inputs holds what a run needs besides the statement and the database. A repeated run receives the same.
type Inputs struct {
	// UnixMicroseconds is the time of the statement.
	UnixMicroseconds int64
	ID               sequence.StatementID
	// Logged holds the values that a run of the statement has shown to the client of a transaction.
	Logged rowid.Log
	// Sequences is nil in a session that cannot write.
	Sequences *sequence.Allocator
	Role      Role
}
