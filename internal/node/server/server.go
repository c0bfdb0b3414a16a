// Package server runs a node together with its listeners and protocol adapters.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/consensus/membership"
	"quorate/internal/node"
	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/timeutil"
)

const (
	// drainTimeout bounds the leadership transfer, and then the wait for requests in flight.
	drainTimeout = 3 * time.Second
	// reopenDelay keeps a disk that fails again and again from causing a busy loop.
	reopenDelay = time.Second
)

// Config configures Run.
type Config struct {
	Node      node.Config
	Listen    membership.Addresses
	ClientTLS *tls.Config
	// IsLoopbackOnly says that the HTTP listener is on a loopback address.
	IsLoopbackOnly     bool
	MaxConnections     int
	SlowQueryThreshold time.Duration
	// LogsLiterals keeps the literals of SQL in the slow query log and the audit log.
	LogsLiterals bool
	AuditHandler slog.Handler
}

// Run serves until ctx ends or the node fails. A leader hands over before it stops.
func Run(ctx context.Context, config Config) error {
	for {
		err := runIncarnation(ctx, config)
		if errors.Is(err, node.ErrRedemptionFinished) {
			continue
		}
		if !errors.Is(err, node.ErrReopenRequired) {
			return err
		}
		config.Node.Logger.Warn("reopening the data directory", "cause", err)
		if !timeutil.Sleep(ctx, reopenDelay) {
			return nil
		}
	}
}

func runIncarnation(ctx context.Context, config Config) error {
	addresses := []string{config.Listen.HTTP, config.Listen.Postgres}
	if len(config.Node.Join) > 0 {
		addresses = append(addresses, config.Listen.Peer)
	}
	var listeners [3]net.Listener // A standalone node has no peer listener.
	for index, address := range addresses {
		listener, err := openListener(address)
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners[index] = listener
	}
	member, err := node.Open(config.Node, listeners[2])
	if err != nil {
		return err
	}
	logger := config.Node.Logger
	if config.Node.RequireAuthentication && config.Node.AdminPassword == "" {
		logger.Warn("without --admin-password-file, clients can log in only as users that the cluster already has")
	}
	if limit := descriptor.GetBudget().ClientConnectionCount; limit < config.MaxConnections {
		logger.Warn("the limit on open files lowers the number of client connections; raise it with ulimit -n or LimitNOFILE",
			"open_files", descriptor.GetLimit(), "client_connections", limit)
	}
	adapters := newAdapters(member, config)
	logger.Info("listening", "http_addr", config.Listen.HTTP, "postgres_addr", config.Listen.Postgres, "tls", config.ClientTLS != nil)

	nodeContext, stopNode := context.WithCancel(context.WithoutCancel(ctx))
	group, nodeContext := errgroup.WithContext(nodeContext)
	group.Go(func() error { return member.Run(nodeContext) })
	for index, adapter := range adapters {
		listener := restrictAccounts(listeners[index], member, config.Node, []refusalWriter{writeHTTPRefusal, writePostgresRefusal}[index])
		group.Go(func() error { return adapter.Serve(listener) })
	}
	select {
	case <-ctx.Done():
		resignLeadership(nodeContext, member, config)
	case <-nodeContext.Done():
	}
	drainAdapters(adapters, config)
	member.FlushArchive(nodeContext)
	member.Depart(nodeContext)
	stopNode()
	return errors.Join(group.Wait(), member.Close())
}

func resignLeadership(ctx context.Context, member *node.Node, config Config) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	if err := member.Resign(ctx); err != nil {
		config.Node.Logger.Warn("stopping without a leadership transfer", "error", err)
	}
}

func drainAdapters(adapters []adapter, config Config) {
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, adapter := range adapters {
		group.Go(func() {
			if err := adapter.Shutdown(ctx); err != nil {
				config.Node.Logger.Warn("stopping with requests in flight", "error", err)
			}
		})
	}
	group.Wait()
}
