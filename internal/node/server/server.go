// Package server runs a node together with its listeners and protocol adapters.
package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/consensus/membership"
	"quorate/internal/node"
	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/timeutil"
	"quorate/internal/security/audit"
)

// reopenDelay keeps a disk that fails again and again from causing a busy loop.
const reopenDelay = time.Second

// Config configures Run.
type Config struct {
	Node      node.Config
	Listen    membership.Addresses
	ClientTLS *tls.Config
	// IsLoopbackOnly says that the HTTP listener is on a loopback address.
	IsLoopbackOnly     bool
	MaxConnections     int
	SlowQueryThreshold time.Duration
	// DrainTimeout bounds the time for which a stopping node serves its clients.
	DrainTimeout time.Duration
	// LogsLiterals keeps the literals of SQL in the slow query log and the audit log.
	LogsLiterals bool
	// AuditLogFile is audit.Options.Path.
	AuditLogFile string
}

// Run serves until ctx ends or the node fails. When ctx ends, the node drains its clients first.
func Run(ctx context.Context, config Config) error {
	for {
		err := runAfterPredecessor(ctx, config.Node.Logger, func() error { return runIncarnation(ctx, config) })
		if errors.Is(err, node.ErrRedemptionFinished) {
			continue
		}
		if step, isRequested := errors.AsType[*node.OfflineStep](err); isRequested {
			config.Node.Logger.Warn("reopening the data directory", "cause", err)
			// An interrupted promotion would need an operator, so a signal takes effect after the step.
			if err := step.Run(context.WithoutCancel(ctx)); err != nil || ctx.Err() != nil {
				return err
			}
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
	listeners := make([]*failFastListener, len(addresses))
	for index, address := range addresses {
		listener, err := openListener(address)
		if err != nil {
			return err
		}
		defer listener.Close()
		listeners[index] = listener
	}
	var peerListener net.Listener
	if len(config.Node.Join) > 0 {
		peerListener = listeners[2]
	}
	auditLog, err := audit.Open(audit.Options{
		NodeID: string(config.Node.NodeID), Path: config.AuditLogFile, DataDirectory: config.Node.DataDirectory, Handler: config.Node.Logger.Handler(),
	})
	if err != nil {
		return err
	}
	defer auditLog.Close()
	member, err := node.Open(config.Node, peerListener)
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
	adapters := newAdapters(member, auditLog, config)
	logger.Info("listening", "http_addr", config.Listen.HTTP, "postgres_addr", config.Listen.Postgres, "tls", config.ClientTLS != nil)

	nodeContext, stopNode := context.WithCancel(context.WithoutCancel(ctx))
	group, nodeContext := errgroup.WithContext(nodeContext)
	group.Go(func() error { return member.Run(nodeContext) })
	for index, adapter := range adapters {
		listener := restrictAccounts(listeners[index], member, config.Node, []refusalWriter{writeHTTPRefusal, writePostgresRefusal}[index])
		group.Go(func() error {
			adapter.GetDrainState().RunShedding(nodeContext, member.IsSheddingClients)
			return nil
		})
		group.Go(func() error {
			if err := adapter.Serve(listener); !errors.Is(err, net.ErrClosed) {
				return err
			}
			return nil
		})
	}
	select {
	case <-ctx.Done():
		drainClients(nodeContext, member, adapters, listeners, config)
	case <-nodeContext.Done():
	}
	shutDownAdapters(adapters, config)
	member.FlushArchive(nodeContext)
	member.Depart(nodeContext)
	stopNode()
	return errors.Join(group.Wait(), member.Close())
}
