package bench

import (
	"context"
	"net"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/workload"
	"quorate/internal/workload/generator"
)

func (s *system) connectPostgres(ctx context.Context, url string) error {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return err
	}
	s.name, s.database, s.postgresURL = systemPostgres, postgresDatabase{config}, url
	s.protocols = map[string]generator.Protocol{ProtocolPostgres: generator.NewPostgres(config, workload.DialectPostgres)}
	s.routers[ProtocolPostgres].SetRoute([]string{net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port)))}, nil)
	return s.database.Execute(ctx, "SELECT 1")
}

// postgresDatabase implements workload.Database. Its statements are few and large, so each opens
// its own connection.
type postgresDatabase struct{ config *pgconn.Config }

func (postgresDatabase) Dialect() workload.Dialect { return workload.DialectPostgres }

func (d postgresDatabase) Execute(ctx context.Context, sql string) error {
	_, err := d.Query(ctx, sql)
	return err
}

func (d postgresDatabase) Query(ctx context.Context, sql string) ([]workload.Row, error) {
	connection, err := pgconn.ConnectConfig(ctx, d.config)
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	result := connection.ExecParams(ctx, sql, nil, nil, nil, nil).Read()
	rows := make([]workload.Row, len(result.Rows))
	for index, row := range result.Rows {
		rows[index] = row
	}
	return rows, result.Err
}
