// Package service declares what a node offers to the protocol adapters.
//
// Methods return request-level failures as *query.Error. The failure of a statement is not such
// an error: it arrives in query.Outcome. Methods are safe for concurrent use unless stated, call
// a query.ResultWriter only on the calling goroutine, and retain no argument after they return.
package service

import (
	"context"
	"io"
	"time"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/service/backup"
)

// Database runs SQL. A node forwards what only the leader can run, and holds requests through an election.
type Database interface {
	// Query runs read-only statements linearizably. A statement that writes fails.
	Query(ctx context.Context, request *query.Request, results query.ResultWriter) error
	// Execute commits request and returns the log index at which it took effect. It may include reads.
	Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error)
	// Describe prepares one statement against the current schema without running it. It ignores the
	// values of the parameters.
	Describe(ctx context.Context, statement *query.Statement) (*query.Description, error)
	// Begin opens an interactive transaction, which outlives ctx.
	Begin(ctx context.Context, options TransactionOptions) (Transaction, error)
}

// Isolation is the isolation level of a transaction. The constants travel between nodes and cannot change.
type Isolation uint8

// The isolation levels.
const (
	// IsolationSerializable is strict serializability.
	IsolationSerializable Isolation = iota
	// IsolationReadCommitted lets each statement see the transaction's own writes and every write that was
	// acknowledged before the statement. It needs cluster version 6.
	IsolationReadCommitted
)

// TransactionOptions are the parameters of Database.Begin.
type TransactionOptions struct {
	Isolation Isolation
	ReadOnly  bool
	// ReportsLastInsertID makes Transaction.Run set query.Outcome.LastInsertID. The commit then validates it,
	// and it is among the results that an idempotency key identifies.
	ReportsLastInsertID bool
	// BlockingTimeout applies to the commit. See query.Request.
	BlockingTimeout time.Duration
	// SchemaVersion applies to Begin and to the commit. See query.Request.
	SchemaVersion uint64
	// Age is the time since the client's BEGIN, which is the time of now(). It is forwarded only with IsResumable.
	Age time.Duration
	// IsDeferred lets Begin return at once, so that it can travel with the first statement. Any call until one has
	// succeeded may then fail with an error of Begin, after which nothing has run.
	IsDeferred bool
	// IsResumable asks the leader for a ResumableTransaction. It continues the one that exported ResumedLog, if
	// that is set. Only nodes set these two.
	IsResumable bool
	ResumedLog  string
	// Origin identifies the process that would resume the transaction. The leader sets it.
	Origin string
}

// Transaction is an open interactive transaction. It is not safe for concurrent use.
type Transaction interface {
	// Run runs one statement, which may be SAVEPOINT, RELEASE or ROLLBACK TO.
	Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error
	// Describe is Database.Describe against the schema that the transaction sees.
	Describe(ctx context.Context, statement *query.Statement) (*query.Description, error)
	// Commit ends the transaction whatever it returns. idempotencyKey may be empty.
	Commit(ctx context.Context, idempotencyKey string) error
	// Rollback discards the transaction. It does nothing if the transaction has ended.
	Rollback()
}

// Cluster reports and changes the state of the cluster. A change returns once it has committed,
// and succeeds if the requested state already holds.
type Cluster interface {
	// GetStatus answers from local state, without a quorum.
	GetStatus() api.Status
	// GetStatusHistory returns what this process has observed, without the samples up to the given time.
	GetStatusHistory(sinceUnixMilliseconds int64) api.StatusHistory
	// IsLeader is a cheap local hint for routing.
	IsLeader() bool
	// CreateCluster forms a cluster from the empty nodes of this node's join list, unless it has one.
	CreateCluster(ctx context.Context) error
	// IsMember reports, without a lock, whether the latest local view names this process and no leader has refused it.
	IsMember() bool
	GetMembers(ctx context.Context) (api.Members, error)
	GetHistory(ctx context.Context) ([]api.MembershipEvent, error)
	ChangeMembers(ctx context.Context, change api.MemberChange) error
	// TransferLeadership chooses the most advanced voter if nodeID is empty.
	TransferLeadership(ctx context.Context, nodeID string) error
	// VerifyReplicas compares the content of all replicas at one log index.
	VerifyReplicas(ctx context.Context) (api.Verification, error)
}

// Backups moves whole databases in and out as ordinary SQLite files.
type Backups interface {
	// OpenBackup returns a linearizable image of the database.
	OpenBackup(ctx context.Context) (backup.Image, error)
	// Restore atomically replaces the database with source, a SQLite file or a SQL script. It
	// refuses to replace a database that has a schema unless overwrite is set.
	Restore(ctx context.Context, source io.Reader, overwrite bool) (warnings []string, err error)
}

// Credential is the replicated record of one user.
type Credential struct {
	Role api.Role
	// Verifier is a SCRAM-SHA-256 verifier in PostgreSQL's text format.
	Verifier string
}

// Users manages the replicated users.
type Users interface {
	// RequiresAuthentication reports whether clients must present credentials. If it does not,
	// every client has api.RoleAdmin. It is cheap enough to call for each request.
	RequiresAuthentication() bool
	// HasCurrentUsers is false while the local users may be missing or outdated. A failed
	// authentication is then not final. It is cheap enough to call for each request.
	HasCurrentUsers() bool
	// GetCredential reads local state. It is cheap enough to call for each request.
	GetCredential(name string) (Credential, bool)
	ListUsers(ctx context.Context) ([]api.User, error)
	// PutUser creates or updates a user. An empty password keeps the current one.
	PutUser(ctx context.Context, user api.User, password string) error
	DeleteUser(ctx context.Context, name string) error
}

// Node is everything that a node offers.
type Node interface {
	Database
	Cluster
	Backups
	Users
}
