package wide

import (
	"context"
	"fmt"
	"reflect"

	"github.com/jackc/pgx/v5"

	"quorate/client"
)

// Endpoint is one way to reach a database: a driver and a server.
type Endpoint struct {
	Name    string
	connect func(context.Context) (connection, error)
	// hasTransactions means that BEGIN and COMMIT can be separate requests.
	hasTransactions bool
}

// connection is one client's connection through an ordinary driver. Placeholders are $1, $2 and so
// on, and first occur in ascending order.
type connection interface {
	execute(ctx context.Context, sql string, arguments ...any) error
	// executeBatch runs sql once for each list of arguments, in one atomic request.
	executeBatch(ctx context.Context, sql string, argumentLists [][]any) error
	// query stores each row in destinations and then calls handleRow.
	query(ctx context.Context, sql string, arguments, destinations []any, handleRow func() error) error
	close()
}

// NewPgxEndpoint returns an endpoint that uses pgx with its default settings.
func NewPgxEndpoint(name, url string) Endpoint {
	return Endpoint{Name: name, hasTransactions: true, connect: func(ctx context.Context) (connection, error) {
		driver, err := pgx.Connect(ctx, url)
		return pgxConnection{driver}, err
	}}
}

type pgxConnection struct{ driver *pgx.Conn }

func (c pgxConnection) execute(ctx context.Context, sql string, arguments ...any) error {
	_, err := c.driver.Exec(ctx, sql, arguments...)
	return err
}

func (c pgxConnection) executeBatch(ctx context.Context, sql string, argumentLists [][]any) error {
	var batch pgx.Batch
	for _, arguments := range argumentLists {
		batch.Queue(sql, arguments...)
	}
	return c.driver.SendBatch(ctx, &batch).Close()
}

// query sends SQL without arguments as a simple query, as pgx's Exec does.
func (c pgxConnection) query(ctx context.Context, sql string, arguments, destinations []any, handleRow func() error) error {
	if len(arguments) == 0 {
		arguments = []any{pgx.QueryExecModeSimpleProtocol}
	}
	rows, _ := c.driver.Query(ctx, sql, arguments...) // ForEachRow returns the error.
	_, err := pgx.ForEachRow(rows, destinations, handleRow)
	return err
}

func (c pgxConnection) close() { c.driver.Close(context.Background()) }

// NewHTTPEndpoint returns an endpoint that uses the Go client on the node at url only.
func NewHTTPEndpoint(name, url string, options client.Options) Endpoint {
	options.URLs, options.DisableLeaderTracking = []string{url}, true
	return Endpoint{Name: name, connect: func(ctx context.Context) (connection, error) {
		driver, err := client.New(options)
		if err == nil {
			_, err = driver.Query(ctx, "SELECT 1")
		}
		return httpConnection{driver}, err
	}}
}

type httpConnection struct{ driver *client.Client }

func (c httpConnection) execute(ctx context.Context, sql string, arguments ...any) error {
	_, err := c.driver.Execute(ctx, sql, arguments...)
	return err
}

func (c httpConnection) executeBatch(ctx context.Context, sql string, argumentLists [][]any) error {
	var statements []client.Statement
	for _, arguments := range argumentLists {
		statements = append(statements, client.NewStatement(sql, arguments...))
	}
	_, err := c.driver.ExecuteTransaction(ctx, statements...)
	return err
}

func (c httpConnection) query(ctx context.Context, sql string, arguments, destinations []any, handleRow func() error) error {
	request := client.Request{Statements: []client.Statement{client.NewStatement(sql, arguments...)}, Mode: client.ModeRead}
	request.HandleRow = func(_ int, columns []string, row []any) error {
		for index, value := range row {
			if len(row) != len(destinations) || reflect.TypeOf(value) != reflect.TypeOf(destinations[index]).Elem() {
				return fmt.Errorf("column %s of %d has the unexpected type %T", columns[index], len(row), value)
			}
			reflect.ValueOf(destinations[index]).Elem().Set(reflect.ValueOf(value))
		}
		return handleRow()
	}
	_, err := c.driver.Run(ctx, request)
	return err
}

func (c httpConnection) close() { c.driver.Close() }

// queryRow stores the only row of a query in destinations.
func queryRow(ctx context.Context, connection connection, sql string, arguments []any, destinations ...any) error {
	rowCount := 0
	if err := connection.query(ctx, sql, arguments, destinations, func() error { rowCount++; return nil }); err != nil {
		return err
	}
	return checkEqual("the row count", rowCount, 1)
}

func checkEqual[T comparable](subject string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("wrong answer: %s is %+v, expected %+v", subject, actual, expected)
	}
	return nil
}
