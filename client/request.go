package client

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"quorate/client/internal/script"
)

// Statement is SQL text with its parameter values.
//
// A value is nil, a bool, an integer, a float, a string, a []byte, a time.Time (stored in UTC as
// "2026-03-01 10:20:30.456"), a pointer to one of these, or a driver.Valuer.
type Statement struct {
	SQL        string
	Parameters []any
	// NamedParameters excludes Parameters. Its keys have no prefix character.
	NamedParameters map[string]any
}

// NewStatement returns a statement with positional parameters.
func NewStatement(sql string, parameters ...any) Statement {
	return Statement{SQL: sql, Parameters: parameters}
}

// Mode says whether a request reads or writes.
type Mode int

// The modes.
const (
	ModeAuto  Mode = iota // The SQL text decides.
	ModeRead              // A statement that writes fails.
	ModeWrite             // The request becomes one log entry. It may include reads.
)

var pathsByMode = map[Mode]string{ModeAuto: "/db/request", ModeRead: "/db/query", ModeWrite: "/db/execute"}

// Request is a list of statements that run as one transaction.
type Request struct {
	Statements []Statement
	Mode       Mode
	// Database, if set, replaces Options.Database.
	Database string
	// ContinueOnError makes each statement succeed or fail alone. Run then reports a failed
	// statement only in its Result.Error. It has no effect if a statement leaves a savepoint open, which
	// makes the request one transaction.
	ContinueOnError bool
	// IdempotencyKey makes a repeated write return its first results without running again. It is
	// printable ASCII without spaces. If it is empty and retries are enabled, a random key is used.
	IdempotencyKey string
	// HandleGeneratedKey, if set, receives each key that the client generates before an attempt carries it, so that the
	// caller can follow the write's job. Only the last key can have run.
	HandleGeneratedKey func(idempotencyKey string)
	// RetrySinceIndex is Error.RetrySinceIndex of an earlier call with the same IdempotencyKey. If
	// the cluster may have evicted that key, the write does not run and its outcome stays unknown.
	RetrySinceIndex uint64
	// StatementTimeout, if positive, limits the wall time of each statement.
	StatementTimeout time.Duration
	// BlockingTimeout is how long a write may keep other writes waiting before it is rolled back.
	// 0 selects the cluster's default, and NoTimeout removes the limit.
	BlockingTimeout time.Duration
	// Batched runs the only statement, an UPDATE or DELETE, in many small transactions. The request is
	// then not atomic: after an error, the earlier transactions stay committed.
	Batched bool
	// HandleRow, if set, receives each row as it arrives, and Result.Rows stays empty. The request
	// is not retried after the first row. An error from HandleRow ends the request.
	HandleRow func(statementIndex int, columns []string, row []any) error
	// HandleTypes, if set, precedes a statement's first call of HandleRow. types is Result.Types, but has ""
	// for an expression whose first value is NULL.
	HandleTypes func(types []string)
}

// NoTimeout is the value of Request.BlockingTimeout that removes the limit.
const NoTimeout time.Duration = -1

// Response holds one result for each statement that ran.
type Response struct {
	Results []Result
	// Index is the log index of a write, and 0 for a read.
	Index uint64
}

// Result is the result of one statement.
type Result struct {
	// Columns is empty if the statement has no result columns.
	Columns []string
	// Types holds declared types in lower case. For an expression it holds the storage class of
	// the first value that is not NULL.
	Types []string
	// Rows holds the values exactly as stored: nil, int64, float64, string or []byte.
	Rows         [][]any
	RowsAffected int64
	LastInsertID int64
	// Error is set if the statement failed.
	Error *Error
}

// Query runs one read-only statement linearizably.
func (c *Client) Query(ctx context.Context, sql string, parameters ...any) (Result, error) {
	return c.runStatement(ctx, ModeRead, NewStatement(sql, parameters...))
}

// Execute commits one statement, or atomically a script of several.
func (c *Client) Execute(ctx context.Context, sql string, parameters ...any) (Result, error) {
	return c.runStatement(ctx, ModeWrite, NewStatement(sql, parameters...))
}

// ExecuteTransaction commits all statements or none.
func (c *Client) ExecuteTransaction(ctx context.Context, statements ...Statement) ([]Result, error) {
	response, err := c.Run(ctx, Request{Statements: statements, Mode: ModeWrite})
	return response.Results, err
}

func (c *Client) runStatement(ctx context.Context, mode Mode, statement Statement) (Result, error) {
	response, err := c.Run(ctx, Request{Statements: []Statement{statement}, Mode: mode})
	if err != nil {
		return Result{}, err
	}
	return response.Results[0], nil
}

// Run sends request. If a statement fails and rolls the request back, Run returns that statement's
// error together with the results, of which the failed statement's is the last.
func (c *Client) Run(ctx context.Context, request Request) (Response, error) {
	request.Database = cmp.Or(request.Database, c.options.Database)
	if request.ContinueOnError && !isPostgres(request.Database) && slices.ContainsFunc(request.Statements, Statement.opensTransaction) {
		request.ContinueOnError = false
	}
	call, err := c.buildDataCall(&request)
	if err != nil {
		return Response{}, err
	}
	var response Response
	call.readResponse = func(httpResponse *http.Response) (err error) {
		response, err = decodeResponse(httpResponse.Body, &request, call)
		return err
	}
	if err := c.send(ctx, call); err != nil {
		return Response{}, err
	}
	if response.Index > 0 {
		c.recordCommit(response.Index)
	}
	if failure := response.Results[len(response.Results)-1].Error; failure != nil && !request.ContinueOnError {
		return response, failure
	}
	return response, nil
}

func (c *Client) buildDataCall(request *Request) (*call, error) {
	path, found := pathsByMode[request.Mode]
	if !found {
		return nil, newError(ClassInvalid, "Request.Mode %d is invalid", request.Mode)
	}
	isRead := request.Mode == ModeRead || request.Mode == ModeAuto && !isPostgres(request.Database) && !slices.ContainsFunc(request.Statements, Statement.mayWrite)
	if isRead {
		path = pathsByMode[ModeRead]
	}
	path += "?exact&raft_index&errors=v2"
	if isPostgres(request.Database) {
		path += "&database=" + url.QueryEscape(request.Database)
	}
	if request.Batched {
		path += "&batched"
	} else if !request.ContinueOnError {
		path += "&transaction"
	}
	if request.StatementTimeout > 0 {
		path += "&db_timeout=" + url.QueryEscape(request.StatementTimeout.String())
	}
	path += formatBlockingTimeout(request.BlockingTimeout)
	key := request.IdempotencyKey
	if strings.ContainsFunc(key, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return nil, newError(ClassInvalid, "Request.IdempotencyKey %q is not printable ASCII without spaces", key)
	}
	if key == "" && request.RetrySinceIndex > 0 {
		return nil, newError(ClassInvalid, "Request.RetrySinceIndex is %d, but Request.IdempotencyKey is empty", request.RetrySinceIndex)
	}
	body, err := encodeStatements(request.Statements)
	if err != nil {
		return nil, newError(ClassInvalid, "%w", err)
	}
	built := &call{
		method: http.MethodPost, path: path, body: body, changesState: !isRead,
		isSpread: isRead && !c.options.DisableReadSpreading, isCheapToResend: !request.Batched && len(body) <= maxCheapBodyBytes,
		idempotencyKey: key, handleGeneratedKey: request.HandleGeneratedKey,
		retrySinceIndex: request.RetrySinceIndex, isResumed: request.RetrySinceIndex > 0,
	}
	if key == "" && !isRead && !c.options.DisableRetries {
		c.keys.assignKey(built)
	}
	return built, nil
}

func (s Statement) mayWrite() bool { return script.MayWrite(s.SQL) }

func isPostgres(database string) bool { return database != "" && database != "quorate" }

func (s Statement) opensTransaction() bool { return script.OpensTransaction(s.SQL) }

// formatBlockingTimeout returns the URL parameter for timeout with a leading &, or "" for the default.
func formatBlockingTimeout(timeout time.Duration) string {
	if timeout == 0 {
		return ""
	}
	return "&blocking_timeout=" + url.QueryEscape(max(timeout, 0).String())
}
