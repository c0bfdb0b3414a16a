package drivers

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	_ "github.com/lib/pq"

	"quorate/internal/harness/require"
)

const (
	setKeySQL         = "SELECT set_config('quorate.idempotency_key', $1, true)"
	updateShipmentSQL = "UPDATE shipments SET status = status + 1, updated_at = $2 WHERE id = $1"
	insertEventSQL    = "INSERT INTO shipment_events (shipment_id, status, location, created_at) VALUES ($1, $2, $3, $2)"
	insertInvoiceSQL  = "INSERT INTO invoices (account_id, shipment_id, amount_cents, created_at) VALUES ($1, $1, 100, $2)"
	updateAccountSQL  = "UPDATE accounts SET balance_cents = balance_cents + $2 WHERE id = $1"
	readShipmentSQL   = "SELECT status FROM shipments WHERE id = $1"
	readEventsSQL     = "SELECT status FROM shipment_events WHERE shipment_id = $1 ORDER BY id DESC LIMIT $2"
	readBalanceSQL    = "SELECT balance_cents FROM accounts WHERE id = $1"
)

type boundStatement struct {
	sql       string
	arguments []any
}

func (i iteration) getTrackingStatements() []boundStatement {
	return []boundStatement{
		{setKeySQL, []any{i.getKey("track")}},
		{updateShipmentSQL, []any{i.clientID, i.number}},
		{insertEventSQL, []any{i.clientID, i.number, "Hamburg"}},
	}
}

func (i iteration) getBillingStatements() []boundStatement {
	return []boundStatement{
		{setKeySQL, []any{i.getKey("bill")}},
		{insertInvoiceSQL, []any{i.clientID, i.number}},
		{updateAccountSQL, []any{i.clientID, 100}},
	}
}

func (i iteration) runReads(scanFirstRow func(read boundStatement, target *int64) error) (string, error) {
	var values [3]int64
	for index, read := range []boundStatement{
		{readShipmentSQL, []any{i.clientID}}, {readEventsSQL, []any{i.clientID, 10}}, {readBalanceSQL, []any{i.clientID}},
	} {
		if err := scanFirstRow(read, &values[index]); err != nil {
			return "", convertGoError(err)
		}
	}
	return fmt.Sprint(values[0], values[1], values[2]), nil
}

func convertGoError(err error) *driverError {
	converted := &driverError{message: fmt.Sprint(err)}
	var serverError interface{ SQLState() string }
	if errors.As(err, &serverError) {
		converted.sqlState = serverError.SQLState()
	}
	return converted
}

func connectPgx(t *testing.T, connectionURL string) *pgx.Conn {
	connection, err := pgx.Connect(t.Context(), connectionURL)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	return connection
}

func startPgx(t *testing.T, connectionURL string) runner {
	connection := connectPgx(t, connectionURL)
	return func(ctx context.Context, current iteration) (string, error) {
		if connection.IsClosed() {
			replacement, err := pgx.Connect(ctx, connectionURL)
			if err != nil {
				return "", convertGoError(err)
			}
			connection = replacement
		}
		if err := writeWithPgx(ctx, connection, current); err != nil {
			return "", convertGoError(err)
		}
		return current.runReads(func(read boundStatement, target *int64) error {
			return connection.QueryRow(ctx, read.sql, read.arguments...).Scan(target)
		})
	}
}

func writeWithPgx(ctx context.Context, connection *pgx.Conn, current iteration) error {
	var batch pgx.Batch
	for _, statement := range current.getTrackingStatements() {
		batch.Queue(statement.sql, statement.arguments...)
	}
	if err := connection.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	return pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		for _, statement := range current.getBillingStatements() {
			if _, err := transaction.Exec(ctx, statement.sql, statement.arguments...); err != nil {
				return err
			}
		}
		return nil
	})
}

func openLibPQ(t *testing.T, connectionURL string) *sql.DB {
	// lib/pq reads several hosts only from the parameters host and port.
	config, err := pgx.ParseConfig(connectionURL)
	require.NoError(t, err)
	hosts := config.Host
	for _, fallback := range config.Fallbacks {
		hosts += "," + fallback.Host
	}
	_, parameters, _ := strings.Cut(connectionURL, "?")
	database, err := sql.Open("postgres", fmt.Sprintf("postgres://%s@/quorate?host=%s&port=%d&%s",
		url.UserPassword(config.User, config.Password), hosts, config.Port, parameters))
	require.NoError(t, err)
	t.Cleanup(func() { database.Close() })
	return database
}

func startLibPQ(t *testing.T, connectionURL string) runner {
	database := openLibPQ(t, connectionURL)
	return func(ctx context.Context, current iteration) (string, error) {
		for _, statements := range [][]boundStatement{current.getTrackingStatements(), current.getBillingStatements()} {
			if err := runTransaction(ctx, database, statements); err != nil {
				return "", convertGoError(err)
			}
		}
		return current.runReads(func(read boundStatement, target *int64) error {
			return database.QueryRowContext(ctx, read.sql, read.arguments...).Scan(target)
		})
	}
}

func runTransaction(ctx context.Context, database *sql.DB, statements []boundStatement) error {
	transaction, err := database.BeginTx(ctx, &sql.TxOptions{Isolation: sql.LevelSerializable})
	if err != nil {
		return err
	}
	for _, statement := range statements {
		if _, err := transaction.ExecContext(ctx, statement.sql, statement.arguments...); err != nil {
			return errors.Join(err, transaction.Rollback())
		}
	}
	return transaction.Commit()
}
