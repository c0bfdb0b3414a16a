package query

import "time"

// Limits that every interface shares.
const (
	// MaxValueBytes limits one TEXT or BLOB value.
	MaxValueBytes = 64 << 20
	// MaxRequestBytes limits one request as its client sends it.
	MaxRequestBytes = 96 << 20
	// MaxEncodedRequestBytes limits one request in the encoding of AppendRequest, with its envelope. It
	// admits every request of MaxRequestBytes, in which a REAL parameter can be 5 bytes shorter.
	MaxEncodedRequestBytes = MaxRequestBytes + 16<<20
	// MaxWriteResultBytes limits the encoded results of one write. Reads stream without a limit.
	MaxWriteResultBytes = 96 << 20
	// MaxIdempotencyKeyBytes limits Request.IdempotencyKey.
	MaxIdempotencyKeyBytes = 256
)

// Statement is SQL text with its parameter values. If SQL holds several statements they run in
// order, consume Parameters in order and yield one result, that of the last.
type Statement struct {
	SQL string
	// Parameters are positional unless Names is set. The placeholders $N and ?N take
	// Parameters[N-1] wherever they occur.
	Parameters []Value
	// Names is empty, or holds the name of each parameter. A name without a prefix character matches any prefix.
	Names []string
	// DeniesSchemaChange fails SQL that would change the schema, with SQLITE_AUTH.
	DeniesSchemaChange bool
	// Precondition, if set, is a query that runs before SQL. Its error is the error of the statement.
	// It may differ between the attempts of one request.
	Precondition string
	// Source, if set, is the client's text from which SQL was translated, or a digest of that text. It
	// replaces SQL in the identity of the request, because a translation depends on the schema.
	Source string
	// HasExtractedLiterals is set if Parameters are literals of Source, and so no part of the identity.
	HasExtractedLiterals bool
	// EnforcesTypes marks SQL that a client wrote in SQLite's dialect. The engine translates each of its
	// statements that uses a typed table.
	EnforcesTypes bool
	// HasCounters makes SQL start with Counters instead of those that earlier statements of its request or
	// transaction have left. They are no part of the identity.
	HasCounters bool
	// LockTimeout, if positive, limits each wait of the statement for a lock. It is no part of the identity.
	LockTimeout time.Duration
	// Analysis, if it is known, describes SQL. It is encoded only for a PostgreSQL database, whose sender must
	// set it from scan.Classify.
	Analysis Analysis
	Counters Counters
	// Load is no part of the identity. It needs cluster version 6.
	Load Load

	// Settings is nil for DefaultDatabase. Otherwise SQL is one statement in PostgreSQL's dialect, as the client
	// wrote it, and the fields below apply. Each parameter is then input for its type: TEXT is the type's text
	// format, BLOB its binary format, and INTEGER or REAL a number to convert.
	Settings *Settings
	// ParameterTypes holds type OIDs. The type of a parameter is inferred if its element is 0 or missing.
	// They are no part of the identity.
	ParameterTypes []uint32
	// SessionID identifies the client's connection in the cluster, or is 0 for a request without one. Its low
	// 31 bits are the result of pg_backend_pid(). It is no part of the identity.
	SessionID uint64
	// Sequences holds the Effects.Sequences of the session's earlier requests, the most recent last, if SQL names
	// currval or lastval. They are no part of the identity.
	Sequences []SequenceValue
	// LockAnswers holds the results of the calls of advisory lock functions. They are no part of the identity.
	LockAnswers []LockAnswer
	// TransactionTime, if not 0, is the result of now() in microseconds of Unix time. The statements of one
	// transaction can run on different nodes. It is no part of the identity.
	TransactionTime int64
	// StatementTime is the same for statement_timestamp().
	StatementTime int64
	// ColumnSignature, if not 0, is ComputeColumnSignature of the result columns that the client expects. See
	// CheckColumns. It is no part of the identity.
	ColumnSignature uint64
}

// IsPostgres reports whether s is for a PostgreSQL database.
func (s *Statement) IsPostgres() bool { return s.Settings != nil }

// Request is a list of statements. No other request interleaves with it, and all statements of a
// read see one version of the database.
type Request struct {
	Statements []Statement
	// Atomic makes the first failed statement the last result and rolls back the earlier ones.
	// Otherwise later statements still run.
	Atomic bool
	// IdempotencyKey, if set, makes a repeated write return its first results without running.
	IdempotencyKey string
	// RetrySinceIndex, if positive, states that other attempts under IdempotencyKey
	// may be in the log, at this index or later. If the key of such an attempt may have been
	// evicted, the write does not run and fails with ClassOutcomeUnknown.
	RetrySinceIndex uint64
	// StatementTimeout, if positive, limits the wall time of each statement.
	StatementTimeout time.Duration
	// BlockingTimeout is how long the write may keep other writes waiting before it is rolled back.
	// 0 selects the leader's default, and NoTimeout removes the limit.
	BlockingTimeout time.Duration
	// Batched runs the only statement, an UPDATE or DELETE, in many small transactions.
	Batched bool
	// SchemaVersion, if not 0, is the Description.SchemaVersion that the statements were written for.
	// Under any other schema the request runs nothing and fails with ErrSchemaChanged.
	SchemaVersion uint64
}

// GetLockTimeout returns the shortest Statement.LockTimeout, or 0 if none is set. A write waits for
// the locks of all its statements at once.
func (r *Request) GetLockTimeout() (shortest time.Duration) {
	for index := range r.Statements {
		if timeout := r.Statements[index].LockTimeout; timeout > 0 && (shortest == 0 || timeout < shortest) {
			shortest = timeout
		}
	}
	return shortest
}

// NoTimeout is the value of a timeout field whose zero value selects a default.
const NoTimeout time.Duration = -1

// Description is what preparing one statement reveals. It is immutable.
type Description struct {
	// Columns is empty if the statement returns no rows.
	Columns []Column
	// SchemaVersion differs between two descriptions if the schema changed between them.
	SchemaVersion uint64

	// ParameterTypes holds the type OID of each parameter. Only a PostgreSQL database sets it and ReturnsRows.
	ParameterTypes []uint32
	// ReturnsRows is also set for a query without columns.
	ReturnsRows bool
	// SessionDefaults holds, as name=value, the settings with which a session of the user starts in a PostgreSQL database.
	// It is set for a query without a Statement.SessionID. A later element prevails.
	SessionDefaults []string
}
