package raft

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
)

// ErrInvalidConfig is wrapped by the errors of NewCore that a different configuration would avoid.
var ErrInvalidConfig = errors.New("invalid consensus configuration")

// Config holds the inputs of a Core. A zero duration or limit takes its default.
type Config struct {
	Self *membership.Process
	// Join lists peer addresses of the cluster. It is empty only on a standalone node.
	Join []string
	// BootstrapExpect, if it is not 0, lets the processes at the Join addresses create a cluster without
	// RequestBootstrap. All of them must have it.
	BootstrapExpect int
	// MaxClusterVersion is the newest cluster version that this process supports.
	MaxClusterVersion uint64
	// IsBootstrapVetoed keeps this process, and so its whole join list, from creating a cluster.
	IsBootstrapVetoed bool
	Restored          Restored
	Log               LogReader
	// Counters may be nil. Every process then starts new counters.
	Counters CounterStore
	// PrefetchEntries, if set, starts a read of Log in the background and reports whether the same
	// call of ReadEntries would now return without waiting. The leader skips a peer until it does.
	PrefetchEntries func(first, last Index, maxBytes int) (isReady bool)
	// Random draws timeouts and the cluster ID.
	Random *rand.Rand
	Now    time.Time

	// HeartbeatInterval defaults to 50 ms.
	HeartbeatInterval time.Duration
	// ElectionTimeout is the silence after which a follower gives up its leader. Default: 500 ms.
	ElectionTimeout time.Duration
	// MaxAppendBytes limits one append, MaxInflightBytes the unacknowledged appends to one peer,
	// and MaxTailBytes the durable entries kept in memory. Defaults: 256 KiB, 2 MiB and 32 MiB.
	MaxAppendBytes, MaxInflightBytes, MaxTailBytes int
	// A learner gets a snapshot instead of the log if it lacks more than SnapshotLag entries, or is
	// empty and lacks more than EmptySnapshotLag. A follower that applies too slowly skips entries
	// only if more than SnapshotLag are unapplied. Defaults: 150,000 and 1,000.
	SnapshotLag, EmptySnapshotLag Index
}

func (c *Config) applyDefaults() {
	c.Join = slices.Compact(slices.Sorted(slices.Values(c.Join)))
	if c.PrefetchEntries == nil {
		c.PrefetchEntries = func(Index, Index, int) bool { return true }
	}
	c.HeartbeatInterval = cmp.Or(c.HeartbeatInterval, 50*time.Millisecond)
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, 500*time.Millisecond)
	c.MaxAppendBytes = cmp.Or(c.MaxAppendBytes, 256<<10)
	c.MaxInflightBytes = cmp.Or(c.MaxInflightBytes, 2<<20)
	c.MaxTailBytes = cmp.Or(c.MaxTailBytes, 32<<20)
	c.SnapshotLag = cmp.Or(c.SnapshotLag, 150_000)
	c.EmptySnapshotLag = cmp.Or(c.EmptySnapshotLag, 1000)
}

// validateAgainstView checks c, and that it suits view, the latest view on the disk.
func (c *Config) validateAgainstView(view *membership.View) error {
	switch {
	case c.HeartbeatInterval < 0 || c.ElectionTimeout < 5*c.HeartbeatInterval:
		return fmt.Errorf("%w: election timeout %s must be at least 5 positive heartbeat intervals of %s",
			ErrInvalidConfig, c.ElectionTimeout, c.HeartbeatInterval)
	case c.BootstrapExpect != 0 && c.BootstrapExpect != len(c.Join):
		return fmt.Errorf("%w: --bootstrap-expect is %d, but --join lists %d distinct addresses",
			ErrInvalidConfig, c.BootstrapExpect, len(c.Join))
	case c.BootstrapExpect == 1 || c.BootstrapExpect > membership.MaxSlotCount:
		return fmt.Errorf("%w: --bootstrap-expect is %d, expected 2 to %d; omit it and --join for a standalone node",
			ErrInvalidConfig, c.BootstrapExpect, membership.MaxSlotCount)
	case view.IsStandalone() && !c.isStandalone():
		return fmt.Errorf("%w: the data directory holds a standalone database, which cannot --join a cluster; use backup and restore",
			ErrInvalidConfig)
	case !view.IsStandalone() && c.isStandalone() && (view.Index > 0 || c.Restored.HardState.ClusterID != membership.ClusterID{}):
		return fmt.Errorf("%w: the data directory belongs to a member of a cluster, so --join is required", ErrInvalidConfig)
	case view.IsStandalone() && view.Members.FindMember(c.Self.NodeID) == nil:
		return fmt.Errorf("%w: the standalone database belongs to node %q, not %q",
			ErrInvalidConfig, view.Members[0].NodeID, c.Self.NodeID)
	}
	return nil
}

func (c *Config) isStandalone() bool { return len(c.Join) == 0 }

// lagLimit bounds both the lag of a caught-up peer and the silence of a responsive one.
func (c *Config) lagLimit() time.Duration { return max(c.ElectionTimeout/2, 4*c.HeartbeatInterval) }

// applyLagLimit is the lag at which a voter campaigns last and a majority of voters throttles writes.
func (c *Config) applyLagLimit() time.Duration { return 4 * c.ElectionTimeout }

// readLagLimit is the lag at which a follower leaves its reads to the leader.
func (c *Config) readLagLimit() time.Duration { return c.HeartbeatInterval / 5 }

// quorumTimeout is how long a leader continues without hearing from a quorum.
func (c *Config) quorumTimeout() time.Duration { return c.ElectionTimeout * 3 / 2 }

// roundInterval is the longest time between two heartbeat rounds.
func (c *Config) roundInterval(hasWrites bool) time.Duration {
	if hasWrites {
		return c.HeartbeatInterval / 5
	}
	return c.HeartbeatInterval * 2 / 5
}

// minSuspicionTimeout is the shortest silence after which a follower suspects its leader.
func (c *Config) minSuspicionTimeout(hasWrites bool) time.Duration {
	if hasWrites {
		return c.HeartbeatInterval / 2 * 9 / 10 // A tick that is slightly early counts.
	}
	return 4 * c.roundInterval(false)
}

// writeMemory is how long after the last write a follower expects the shorter roundInterval.
func (c *Config) writeMemory() time.Duration { return 2 * c.ElectionTimeout }

// stallTimeout is how long work may wait without progress before the process reports a stall.
func (c *Config) stallTimeout() time.Duration { return c.ElectionTimeout * 5 / 4 }

// resignationPeriod is how long a leader that resigned for a stall is not ready and campaigns last.
func (c *Config) resignationPeriod() time.Duration { return 10 * c.ElectionTimeout }

// successionPeriod is how long after its last contact with a leader a voter begins each probe with a candidate check.
func (c *Config) successionPeriod() time.Duration { return 4 * c.ElectionTimeout }

// contactTimeout is how long a silent process outside the view is remembered.
func (c *Config) contactTimeout() time.Duration { return 2 * c.ElectionTimeout }

// probeWindow is how long a prober waits for exact voters and vetoes before a cold election.
func (c *Config) probeWindow() time.Duration { return 2 * c.HeartbeatInterval }

// rankDelay separates the first probes of successive voters after they lose their leader. By default
// it is a little less than a node's tick.
func (c *Config) rankDelay() time.Duration { return c.HeartbeatInterval / 11 }
