package server

import (
	"context"
	"sync"
	"time"

	"quorate/internal/node"
	"quorate/internal/platform/timeutil"
	"quorate/internal/protocol/drain"
)

const (
	// DefaultDrainTimeout is the default of Config.DrainTimeout.
	DefaultDrainTimeout = 15 * time.Second
	// shutdownTimeout bounds a leadership transfer, and the wait for requests that are in flight after the drain.
	shutdownTimeout        = 3 * time.Second
	leadershipPollInterval = 100 * time.Millisecond
)

// drainClients hands over the leadership and waits for the clients to leave. The node remains a voter meanwhile.
func drainClients(nodeContext context.Context, member *node.Node, adapters []adapter, listeners []*failFastListener, config Config) {
	ctx, cancel := context.WithTimeout(nodeContext, config.DrainTimeout)
	defer cancel()
	evictionTime := time.Now().Add(config.DrainTimeout * 2 / 3)
	config.Node.Logger.Info("draining the clients", "timeout", config.DrainTimeout)
	canResign := resignLeadership(nodeContext, member, config)
	var group sync.WaitGroup
	for index, adapter := range adapters {
		group.Go(func() {
			plan := drain.Plan{EvictionTime: evictionTime, CloseListener: sync.OnceFunc(listeners[index].closeWithoutResets)}
			if adapter.Drain(ctx, plan) != nil {
				config.Node.Logger.Warn("clients are still active after --drain-timeout", "address", listeners[index].Addr().String())
			}
		})
	}
	go func() {
		group.Wait()
		cancel()
	}()
	for isDraining := true; isDraining && canResign; { // The node can win an election while it drains.
		isDraining = timeutil.Sleep(ctx, leadershipPollInterval)
		canResign = resignLeadership(nodeContext, member, config)
	}
	group.Wait()
}

// resignLeadership reports false if the node leads and found no successor.
func resignLeadership(ctx context.Context, member *node.Node, config Config) bool {
	ctx, cancel := context.WithTimeout(ctx, shutdownTimeout)
	defer cancel()
	err := member.Resign(ctx)
	if err != nil {
		config.Node.Logger.Warn("stopping without a leadership transfer", "error", err)
	}
	return err == nil
}

func shutDownAdapters(adapters []adapter, config Config) {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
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
