package bench

import (
	"context"
	"net"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/workload"
	"quorate/internal/harness/workload/generator"
)

func (s *system) connectPostgres(ctx context.Context, url string) error {
	config, err := pgconn.ParseConfig(url)
	if err != nil {
		return err
	}
	s.name, s.database, s.postgresURL = systemPostgres, workload.NewWireDatabase(config, workload.DialectPostgres), url
	s.wireConfig = config
	address := net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port)))
	s.routers[ProtocolPostgres].selected.SetRoute(generator.Route{Preferred: []string{address}})
	return s.database.Execute(ctx, "SELECT 1")
}
