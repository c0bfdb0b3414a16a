package workload

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/client"
)

// Dialect is a variant of SQL.
type Dialect int

// The dialects.
const (
	DialectSQLite Dialect = iota
	DialectPostgres
	// DialectQuoratePostgres is a PostgreSQL database of Quorate. It gets the requests of DialectSQLite.
	DialectQuoratePostgres
)

// IsQuorate reports whether the server has idempotency keys.
func (d Dialect) IsQuorate() bool { return d != DialectPostgres }

// HasPostgresSemantics reports whether definitions and isolation levels are PostgreSQL's.
func (d Dialect) HasPostgresSemantics() bool { return d != DialectSQLite }

// Row is one result row. Each value is in its text form.
type Row [][]byte

// Database runs the untimed statements that load and check data.
type Database interface {
	Dialect() Dialect
	// Execute runs one write statement exactly once.
	Execute(ctx context.Context, sql string) error
	Query(ctx context.Context, sql string) ([]Row, error)
}

// NewClientDatabase returns a Database on a Quorate client, which retries through outages.
func NewClientDatabase(cluster *client.Client, dialect Dialect) Database {
	return clientDatabase{cluster, dialect}
}

type clientDatabase struct {
	client  *client.Client
	dialect Dialect
}

func (d clientDatabase) Dialect() Dialect { return d.dialect }

func (d clientDatabase) Execute(ctx context.Context, sql string) error {
	_, err := d.client.Execute(ctx, sql)
	return err
}

func (d clientDatabase) Query(ctx context.Context, sql string) ([]Row, error) {
	result, err := d.client.Query(ctx, sql)
	rows := make([]Row, len(result.Rows))
	for index, values := range result.Rows {
		rows[index] = make(Row, len(values))
		for column, value := range values {
			rows[index][column] = fmt.Append(nil, value)
		}
	}
	return rows, err
}

// NewWireDatabase returns a Database on the PostgreSQL protocol. Its statements are few and large,
// so each opens its own connection.
func NewWireDatabase(config *pgconn.Config, dialect Dialect) Database {
	return wireDatabase{config, dialect}
}

type wireDatabase struct {
	config  *pgconn.Config
	dialect Dialect
}

func (d wireDatabase) Dialect() Dialect { return d.dialect }

func (d wireDatabase) Execute(ctx context.Context, sql string) error {
	_, err := d.Query(ctx, sql)
	return err
}

func (d wireDatabase) Query(ctx context.Context, sql string) ([]Row, error) {
	connection, err := pgconn.ConnectConfig(ctx, d.config)
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	result := connection.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	rows := make([]Row, len(result.Rows))
	for index, row := range result.Rows {
		rows[index] = row
	}
	return rows, result.Err
}
