package replica

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
)

func TestBatchOfWritesCostsOneAppendAndOneReplyPerFollower(t *testing.T) {
	cluster, leader := startFiveVoters(t)
	cluster.messageCount = 0
	var last raft.Position
	for range 10 {
		last, _ = leader.Propose([][]byte{{1}})
	}
	cluster.drainOutputs()
	if commit := leader.State().Commit; commit != last.Index || cluster.messageCount != 8 {
		t.Fatalf("commit index %d after %d messages, expected %d after 8", commit, cluster.messageCount, last.Index)
	}
}

func TestReadsShareOneRoundWithoutAllocating(t *testing.T) {
	cluster, leader := startFiveVoters(t)
	allocationCount := require.CountAllocations(func() {
		cluster.messageCount = 0
		err := errors.Join(leader.RequestRead(), leader.RequestRead())
		_, isEarly := leader.TakeReadResult()
		cluster.drainOutputs()
		first, _ := leader.TakeReadResult()
		second, isFinished := leader.TakeReadResult()
		if err != nil || isEarly || !isFinished || first != second || first.Err != nil || cluster.messageCount != 8 {
			t.Fatalf("error %v, finished early %t, results %v and %v, %d messages", err, isEarly, first, second, cluster.messageCount)
		}
	})
	if allocationCount != 0 {
		t.Fatalf("%v allocations per round, expected 0", allocationCount)
	}
}

func TestBootstrapNeedsAgreementOfEveryJoinAddress(t *testing.T) {
	join := []string{"a1", "a2", "a3"}
	repeatedNodeID := newConfig(3, join)
	repeatedNodeID.Self.NodeID = "n2"
	for name, test := range map[string]struct {
		third    Config
		expected string
	}{
		"unlisted node":    {newConfig(4, join), "at a3."},
		"other join list":  {newConfig(3, []string{"a1", "a3", "a4"}), "at a3."},
		"repeated node ID": {repeatedNodeID, "node IDs all differ"},
	} {
		cluster := startCluster(t, newConfig(1, join), newConfig(2, join), test.third)
		leader := cluster.runFor(5 * time.Second)
		if status := cluster.replicas[0].Status(); leader != nil || status.Phase != PhaseBootstrapping ||
			!strings.Contains(status.Explanation, test.expected) {
			t.Errorf("%s: phase %q: %s; expected no cluster and %q", name, status.Phase, status.Explanation, test.expected)
		}
	}
}

func TestStandaloneNodeServesAfterRestartRebootAndRestore(t *testing.T) {
	disk, tmpfs, entropy := memoryfs.New(), memoryfs.NewTmpfs(), rand.NewChaCha8([32]byte{})
	runNode := func(expected identity.ContinuityResult) {
		store, err := identity.Open(identity.Config{
			Disk: disk, Runtime: tmpfs, DataDirectory: "/data", RuntimeDirectory: "/run",
			NodeID: "n1", IsStandalone: true, Random: entropy, SegmentSize: 4096,
			AcceptDataLoss: expected == identity.ContinuityErased,
		})
		require.NoError(t, err)
		defer store.Close()
		config := newConfig(1, nil)
		config.Self.Lineage, config.Restored, config.Log = store.Lineage, store.Restored, store
		node := startCluster(t, config).replicas[0]
		node.Tick(startTime)
		for writes, sequence := node.TakeWrites(nil); len(writes) > 0; writes, sequence = node.TakeWrites(nil) {
			require.NoError(t, store.Persist(writes))
			node.ReportDurable(sequence)
		}
		if store.Continuity != expected || !node.State().IsServing || node.ResizeCluster(3).Outcome != autopilot.OutcomeRefused {
			t.Fatalf("verdict %q, status %+v; expected %q and a serving node that cannot grow", store.Continuity, node.Status(), expected)
		}
	}
	runNode(identity.ContinuityEmpty)
	image := disk.Clone()
	runNode(identity.ContinuityContinued)
	tmpfs.Crash(0)
	runNode(identity.ContinuityExtended)
	disk = image
	runNode(identity.ContinuityErased)
}

func encodeBase(index raft.Index, clusterID membership.ClusterID, targetVoterCount int) raft.Base {
	members := membership.Members{membership.NewVoter(newConfig(1, nil).Self)}
	view := &membership.View{ClusterID: clusterID, Index: 1, Members: members, TargetVoterCount: targetVoterCount}
	return raft.Base{Index: index, Term: 1, View: membership.EncodeView(view)}
}

func TestNewRefusesInconsistentConfiguration(t *testing.T) {
	join := []string{"a1", "a2", "a3"}
	restoreDisk := func(targetVoterCount int) raft.Restored {
		return raft.Restored{Base: encodeBase(1, membership.ClusterID{1}, targetVoterCount), LastIndex: 1, Commit: 1}
	}
	for expected, changeConfig := range map[string]func(*Config){
		"lists 2 distinct":   func(config *Config) { config.Join = []string{"a1", "a2", "a2"} },
		"expected 2 to 15":   func(config *Config) { config.Join, config.BootstrapExpect = join[:1], 1 },
		"election timeout":   func(config *Config) { config.ElectionTimeout = 100 * time.Millisecond },
		"cannot --join":      func(config *Config) { config.Restored = restoreDisk(1) },
		"--join is required": func(config *Config) { config.Restored, config.Join, config.BootstrapExpect = restoreDisk(3), nil, 0 },
	} {
		config := newConfig(1, join)
		changeConfig(&config)
		if _, err := New(config); !errors.Is(err, raft.ErrInvalidConfig) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

func TestInstallSnapshotRefusesForeignAndOutdatedSnapshots(t *testing.T) {
	_, leader := startFiveVoters(t)
	leader.Compact(2, true)
	before := leader.State()
	for expected, base := range map[error]raft.Base{
		raft.ErrSnapshotTooOld:  encodeBase(1, before.ClusterID, 5),
		raft.ErrForeignSnapshot: encodeBase(9, membership.ClusterID{1}, 5),
	} {
		if err := leader.InstallSnapshot(base); !errors.Is(err, expected) || leader.State() != before {
			t.Errorf("error = %v, expected %v and an unchanged state", err, expected)
		}
	}
}

// The benchmarks include the work of all five replicas.
func BenchmarkReadRound(b *testing.B) {
	cluster, leader := startFiveVoters(b)
	for b.Loop() {
		if err := leader.RequestRead(); err != nil {
			b.Fatal(err)
		}
		cluster.drainOutputs()
		leader.TakeReadResult()
	}
}

func BenchmarkCommitBatchOf16(b *testing.B) {
	cluster, leader := startFiveVoters(b)
	commands := slices.Repeat([][]byte{make([]byte, 150)}, 16)
	for b.Loop() {
		if _, err := leader.Propose(commands); err != nil {
			b.Fatal(err)
		}
		cluster.drainOutputs()
	}
}
