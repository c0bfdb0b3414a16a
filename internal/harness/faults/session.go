package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/harness/localcluster"
)

// protocol is a way to send a transaction.
type protocol string

const (
	protocolHTTP                protocol = "http"
	protocolPostgres            protocol = "postgres"
	protocolPostgresInteractive protocol = "postgres-interactive"
	protocolLibSQL              protocol = "libsql"
	protocolLibSQLInteractive   protocol = "libsql-interactive"
)

var protocols = [...]protocol{protocolHTTP, protocolPostgres, protocolPostgresInteractive, protocolLibSQL, protocolLibSQLInteractive}

var interactiveProtocols = []protocol{protocolPostgresInteractive, protocolLibSQLInteractive}

// errNotCommitted marks a failure before the client asked for a commit.
var errNotCommitted = errors.New("commit was not requested")

// connectionKind holds the settings of a client. The zero value selects the database quorate and its default isolation level.
type connectionKind struct{ database, isolation string }

// session holds one client's connections to one host. It never retries. Its methods return the first
// value of each statement's result as text, which is empty if there is no row.
type session struct {
	httpURL, postgresURL string
	http                 *client.Client
	postgres             *pgx.Conn
	libSQLTransport      http.Transport
	user, password       string
	kind                 connectionKind
	// usesSimpleQueries sends PostgreSQL's Query message with literal values, as psql and psycopg2 do.
	usesSimpleQueries bool
}

// newSession uses the credentials and the TLS configuration of options.
func newSession(node *localcluster.Node, options client.Options) (*session, error) {
	options.URLs, options.DisableRetries, options.DisableLeaderTracking = []string{node.URL()}, true, true
	httpClient, err := client.New(options)
	return &session{
		httpURL: node.URL(), postgresURL: node.PostgresURL(), http: httpClient,
		libSQLTransport: http.Transport{TLSClientConfig: options.TLSConfig.Clone()},
		user:            cmp.Or(options.User, api.DefaultUser), password: options.Password,
	}, err
}

// sendHTTPRequest adds the session's credentials to request.
func (s *session) sendHTTPRequest(request *http.Request) (*http.Response, error) {
	if s.password != "" {
		request.SetBasicAuth(s.user, s.password)
	}
	return s.libSQLTransport.RoundTrip(request)
}

func (s *session) closeConnections() {
	s.http.Close()
	s.libSQLTransport.CloseIdleConnections()
	if s.postgres != nil {
		s.postgres.Close(context.Background())
	}
}

func (s *session) connectPostgres(ctx context.Context) error {
	if s.postgres != nil && !s.postgres.IsClosed() {
		return nil
	}
	config, err := pgx.ParseConfig(s.postgresURL)
	if err == nil {
		config.User, config.Password = s.user, s.password
		config.Database = cmp.Or(s.kind.database, config.Database)
		if s.kind.isolation != "" {
			config.RuntimeParams["default_transaction_isolation"] = s.kind.isolation
		}
		if s.kind.isolation != "" && s.kind.database == "" {
			config.RuntimeParams["quorate.read_committed"] = "on"
		}
		if s.usesSimpleQueries {
			config.DefaultQueryExecMode = pgx.QueryExecModeSimpleProtocol
		}
		s.postgres, err = pgx.ConnectConfig(ctx, config)
	}
	if err != nil {
		return errors.Join(errNotCommitted, err)
	}
	return nil
}

// runTransaction runs statements atomically. idempotencyKey may be empty.
func (s *session) runTransaction(
	ctx context.Context, route protocol, idempotencyKey string, statements []client.Statement,
) (values []string, err error) {
	switch route {
	case protocolHTTP:
		return runHTTPTransaction(ctx, s.http, idempotencyKey, statements)
	case protocolPostgres:
		return s.runBatch(ctx, idempotencyKey, statements)
	case protocolLibSQL:
		return s.runLibSQLBatch(ctx, idempotencyKey, statements)
	}
	err = s.runInteractive(ctx, route, func(runStatement statementRunner) error {
		for _, statement := range statements {
			value, err := runStatement(statement)
			if values = append(values, value); err != nil {
				return err
			}
		}
		return nil
	})
	return values, err
}

func runHTTPTransaction(
	ctx context.Context, httpClient *client.Client, idempotencyKey string, statements []client.Statement,
) ([]string, error) {
	return runHTTPRequest(ctx, httpClient, client.Request{Statements: statements, IdempotencyKey: idempotencyKey})
}

func runHTTPRequest(ctx context.Context, httpClient *client.Client, request client.Request) ([]string, error) {
	response, err := httpClient.Run(ctx, request)
	values := make([]string, len(request.Statements))
	for index, result := range response.Results {
		values[index] = formatFirstValue(result)
	}
	return values, err
}

func formatFirstValue(result client.Result) string {
	if len(result.Rows) == 0 {
		return ""
	}
	return fmt.Sprint(result.Rows[0][0])
}

// runBatch sends the statements before one Sync.
func (s *session) runBatch(ctx context.Context, idempotencyKey string, statements []client.Statement) ([]string, error) {
	if err := s.connectPostgres(ctx); err != nil {
		return nil, err
	}
	var batch pgx.Batch
	if idempotencyKey != "" {
		batch.Queue("SELECT set_config('quorate.idempotency_key', $1, true)", idempotencyKey)
	}
	values := make([]string, len(statements))
	for index, statement := range statements {
		batch.Queue(statement.SQL, statement.Parameters...).Query(func(rows pgx.Rows) (err error) {
			values[index], err = readFirstValue(rows)
			return err
		})
	}
	return values, s.postgres.SendBatch(ctx, &batch).Close()
}

// statementRunner runs one statement of an interactive transaction.
type statementRunner func(client.Statement) (firstValue string, err error)

// runInteractive calls body between BEGIN and COMMIT or ROLLBACK. route is one of interactiveProtocols.
func (s *session) runInteractive(ctx context.Context, route protocol, body func(statementRunner) error) error {
	return s.runInteractiveWithAccess(ctx, route, false, body)
}

// runInteractiveWithAccess is runInteractive, or with isReadOnly a transaction that a follower runs without the leader.
func (s *session) runInteractiveWithAccess(ctx context.Context, route protocol, isReadOnly bool, body func(statementRunner) error) error {
	if route == protocolLibSQLInteractive {
		return s.runLibSQLInteractive(ctx, isReadOnly, body)
	}
	if err := s.connectPostgres(ctx); err != nil {
		return err
	}
	var options pgx.TxOptions
	if isReadOnly {
		options.AccessMode = pgx.ReadOnly
	}
	transaction, err := s.postgres.BeginTx(ctx, options)
	if err != nil {
		return errors.Join(errNotCommitted, err, s.postgres.Close(ctx))
	}
	if err := body(func(statement client.Statement) (string, error) { return s.runPostgresStatement(ctx, statement) }); err != nil {
		return errors.Join(errNotCommitted, err, transaction.Rollback(ctx))
	}
	return transaction.Commit(ctx)
}

func (s *session) runPostgresStatement(ctx context.Context, statement client.Statement) (string, error) {
	rows, err := s.postgres.Query(ctx, statement.SQL, statement.Parameters...)
	if err != nil {
		return "", err
	}
	return readFirstValue(rows)
}

func readFirstValue(rows pgx.Rows) (string, error) {
	values, err := pgx.CollectRows(rows, pgx.RowTo[any])
	if len(values) == 0 {
		return "", err
	}
	return fmt.Sprint(values[0]), err
}

// classifyError returns what err promises. No fault excuses an error that is not expected, such as a
// missing table. The only expected SQL error is that of statementViolatingCheck.
func classifyError(err error) (outcome history.Outcome, isExpected bool) {
	const sqliteConstraintCheck = 275
	if httpError, isFound := errors.AsType[*client.Error](err); isFound {
		switch httpError.Class {
		case client.ClassOutcomeUnknown:
			return history.Unknown, true
		case client.ClassUnavailable, client.ClassOverloaded, client.ClassCanceled:
			return history.NotExecuted, true
		}
		return history.NotExecuted, httpError.SQLiteCode == sqliteConstraintCheck
	}
	if failure, isFound := errors.AsType[*libSQLError](err); isFound {
		return failure.classifyCode()
	}
	if postgresError, isFound := errors.AsType[*pgconn.PgError](err); isFound {
		switch postgresError.Code {
		case "40003":
			return history.Unknown, true
		case "23514", "40001", "53000", "57014", "57P01", "57P03":
			return history.NotExecuted, true
		}
		return history.NotExecuted, postgresError.Code == "55000" && strings.Contains(postgresError.Message, "lost its advisory locks")
	}
	switch {
	case err == nil:
		return history.Acknowledged, true
	case errors.Is(err, errNotCommitted):
		return history.NotExecuted, true
	}
	return history.Unknown, true
}
