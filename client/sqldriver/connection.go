package sqldriver

import (
	"context"
	"database/sql/driver"
	"slices"

	"quorate/client"
	"quorate/client/internal/script"
)

// errNeedsTransaction refuses a statement that would succeed without making the next ones atomic.
var errNeedsTransaction = &client.Error{Class: client.ClassInvalid, Message: "SAVEPOINT needs a transaction: call BeginTx first"}

// connection implements driver.Conn. It holds no socket, so it never breaks.
type connection struct {
	cluster     *client.Client
	transaction *client.Transaction // nil unless a transaction is open.
}

// BeginTx accepts every isolation level, because strict serializability satisfies them all.
func (c *connection) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	transaction, err := c.cluster.Begin(ctx, client.TransactionOptions{ReadOnly: options.ReadOnly})
	if err != nil {
		return nil, err
	}
	c.transaction = transaction
	return &transactionHandle{connection: c, ctx: ctx}, nil
}

func (c *connection) Begin() (driver.Tx, error) {
	return c.BeginTx(context.Background(), driver.TxOptions{})
}

func (c *connection) Close() error {
	c.endTransaction()
	return nil
}

// endTransaction rolls back a transaction that has not ended.
func (c *connection) endTransaction() {
	if c.transaction != nil {
		c.transaction.Rollback()
	}
	c.transaction = nil
}

func (c *connection) Ping(ctx context.Context) error {
	_, err := c.cluster.Query(ctx, "SELECT 1")
	return err
}

func (c *connection) Prepare(sql string) (driver.Stmt, error) {
	return &preparedStatement{connection: c, sql: sql}, nil
}

func (c *connection) ExecContext(ctx context.Context, sql string, arguments []driver.NamedValue) (driver.Result, error) {
	return c.runStatement(ctx, sql, arguments)
}

func (c *connection) QueryContext(ctx context.Context, sql string, arguments []driver.NamedValue) (driver.Rows, error) {
	return c.runStatement(ctx, sql, arguments)
}

func (c *connection) runStatement(ctx context.Context, sql string, arguments []driver.NamedValue) (*resultSet, error) {
	statement := newStatement(sql, arguments)
	if c.transaction != nil {
		result, err := c.transaction.Run(ctx, statement)
		return &resultSet{result: result}, err
	}
	if needsTransaction(sql) {
		return nil, errNeedsTransaction
	}
	response, err := c.cluster.Run(ctx, client.Request{Statements: []client.Statement{statement}})
	if err != nil {
		return nil, err
	}
	return &resultSet{result: response.Results[0]}, nil
}

// needsTransaction reports whether sql leaves a savepoint open for later statements. A dry run, which ends
// with ROLLBACK TO, needs none, and the node refuses an open BEGIN.
func needsTransaction(sql string) bool {
	if !script.OpensTransaction(sql) {
		return false
	}
	statements := slices.Collect(script.Split(sql))
	startsWithBegin := statements[0].Kind == script.KindBegin
	statements = slices.DeleteFunc(statements, func(statement script.Statement) bool { return statement.Kind == script.KindRead })
	return !startsWithBegin && statements[len(statements)-1].Kind != script.KindRollbackTo
}

func newStatement(sql string, arguments []driver.NamedValue) client.Statement {
	statement := client.Statement{SQL: sql, NamedParameters: make(map[string]any)}
	for _, argument := range arguments {
		if argument.Name == "" {
			statement.Parameters = append(statement.Parameters, argument.Value)
		} else {
			statement.NamedParameters[argument.Name] = argument.Value
		}
	}
	return statement
}

// transactionHandle implements driver.Tx.
type transactionHandle struct {
	connection *connection
	ctx        context.Context // The context of BeginTx, which database/sql defines to cover the commit.
}

func (h *transactionHandle) Commit() error {
	defer h.connection.endTransaction()
	return h.connection.transaction.Commit(h.ctx)
}

func (h *transactionHandle) Rollback() error {
	h.connection.endTransaction()
	return nil
}

// preparedStatement implements driver.Stmt. It keeps only the text, because the nodes cache compiled statements.
type preparedStatement struct {
	connection *connection
	sql        string
}

func (*preparedStatement) Close() error { return nil }

// NumInput leaves the check of the argument count to the node.
func (*preparedStatement) NumInput() int { return -1 }

func (s *preparedStatement) ExecContext(ctx context.Context, arguments []driver.NamedValue) (driver.Result, error) {
	return s.connection.ExecContext(ctx, s.sql, arguments)
}

func (s *preparedStatement) QueryContext(ctx context.Context, arguments []driver.NamedValue) (driver.Rows, error) {
	return s.connection.QueryContext(ctx, s.sql, arguments)
}

func (s *preparedStatement) Exec(values []driver.Value) (driver.Result, error) {
	return s.ExecContext(context.Background(), convertToArguments(values))
}

func (s *preparedStatement) Query(values []driver.Value) (driver.Rows, error) {
	return s.QueryContext(context.Background(), convertToArguments(values))
}

func convertToArguments(values []driver.Value) []driver.NamedValue {
	arguments := make([]driver.NamedValue, len(values))
	for index, value := range values {
		arguments[index] = driver.NamedValue{Ordinal: index + 1, Value: value}
	}
	return arguments
}
