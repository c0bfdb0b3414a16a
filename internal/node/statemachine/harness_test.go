package statemachine

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/consensus/replicator"
	"quorate/internal/harness/require"
	"quorate/internal/sql/database"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func newProcess(nodeID string) *membership.Process {
	return &membership.Process{
		NodeID: membership.NodeID(nodeID), Lineage: membership.Lineage{{nodeID[0]}}, Addresses: membership.Addresses{Peer: nodeID},
	}
}

func newView(clusterNumber byte, nodeIDs ...string) *membership.View {
	view := &membership.View{ClusterID: membership.ClusterID{clusterNumber}, Index: 1, TargetVoterCount: len(nodeIDs)}
	for _, nodeID := range nodeIDs {
		view.SetMember(membership.NewVoter(newProcess(nodeID)))
	}
	return view
}

// memoryLog is the committed log of node "a", from index 1.
type memoryLog []raft.Entry

// newLog returns view in term 1, followed by entries of term that set the record "key" to each value.
// An empty value stands for a verification.
func newLog(t *testing.T, view *membership.View, term raft.Term, values ...string) memoryLog {
	log := memoryLog{{Index: 1, Term: 1, Kind: raft.EntryView, Data: membership.EncodeView(view)}}
	pages := pagestoretest.OpenStore(t, pagestore.Options{}).Writer()
	var state database.State
	for offset, value := range values {
		if value != "" {
			require.NoError(t, errors.Join(state.WriteRecords(pages, database.Records{{Key: "key", Value: []byte(value)}}), state.Write(pages)))
		}
		header := changeset.Header{Format: changeset.FirstFormat, Term: uint64(term), BaseVersion: uint64(offset), IsVerification: value == ""}
		require.NoError(t, new(changeset.Encoder).Encode(pages.Seal(), header, func(entry []byte) error {
			log = append(log, raft.Entry{Index: raft.Index(1 + len(log)), Term: term, Kind: raft.EntryCommand, Data: entry})
			return nil
		}))
	}
	return log
}

func (l memoryLog) ReadEntries(first, last raft.Index, _ int) ([]raft.Entry, error) {
	return l[first-1 : last], nil
}

func (memoryLog) FindCompactionIndex(int64) raft.Index { return 0 }

func (l memoryLog) describeLog() (raft.Restored, *membership.View) {
	last := l[len(l)-1]
	view, _ := membership.DecodeView(l[0].Data)
	return raft.Restored{
		HardState: raft.HardState{Term: last.Term, ClusterID: view.ClusterID}, LastIndex: last.Index, Commit: last.Index,
		Terms: []raft.TermStart{{Term: 1, Index: 1}, {Term: last.Term, Index: 2}}, Views: l[:1],
	}, view
}

type discardingNetwork struct{}

func (discardingNetwork) Send(string, raft.Message) {}
func (discardingNetwork) Flush()                    {}

func newOptions(t *testing.T) Options {
	return Options{Tuning: Tuning{CacheBytes: 16 << 20}, DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
}

// openMachine returns a machine that has applied log and that the test steps by itself.
func openMachine(t *testing.T, options Options, log memoryLog) *Machine {
	restored, view := log.describeLog()
	config := raft.Config{Self: newProcess("a"), Restored: restored, Log: log, Random: rand.New(rand.NewPCG(1, 0)), Now: time.Now()}
	if !view.IsStandalone() {
		config.Join = []string{"a", "b", "c"}
	}
	core, err := replica.New(replica.Config{Config: config})
	require.NoError(t, err)
	options.Log = log
	m, err := Open(replicator.New(core, discardingNetwork{}, nil), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, m.Close()) })
	_, err = m.applyCommitted()
	require.NoError(t, err)
	return m
}

// createCheckpoint returns the options of a closed database that holds log.
func createCheckpoint(t *testing.T, log memoryLog) Options {
	options := newOptions(t)
	m, err := openDatabase(options)
	require.NoError(t, err)
	require.NoError(t, m.pipeline.ApplyEntries(log))
	require.NoError(t, m.forceCheckpoint(t.Context(), uint64(len(log))))
	require.NoError(t, m.Close())
	return options
}

func newSourceDialer(t *testing.T, source *Machine) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, _ string) (net.Conn, error) {
		local, remote := net.Pipe()
		served := make(chan error, 1)
		go func() { served <- source.ServeSnapshot(ctx, remote) }()
		t.Cleanup(func() { t.Log("snapshot source ended:", <-served) })
		return local, nil
	}
}

func expectRecord(t *testing.T, m *Machine, expected string) {
	t.Helper()
	if actual, _ := m.Database.Catalog().Records.FindValue("key"); string(actual) != expected {
		t.Fatalf("record = %q, expected %q", actual, expected)
	}
}
