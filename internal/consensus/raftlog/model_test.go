package raftlog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem"
)

const (
	testDirectory   = "/data/log"
	testSegmentSize = 2048
)

// model is the obvious implementation of raft.Write. Its values are immutable.
type model struct {
	hardState raft.HardState
	base      raft.Base
	entries   []raft.Entry
	commit    raft.Index
}

func (m model) getLastIndex() raft.Index { return m.base.Index + raft.Index(len(m.entries)) }

func (m model) applyWrite(write raft.Write) model {
	if write.HardState != nil {
		m.hardState = *write.HardState
	}
	if write.Reset != nil {
		m.base, m.entries, m.commit = *write.Reset, nil, 0
	}
	if len(write.Entries) > 0 {
		m.commit = min(m.commit, write.Entries[0].Index-1)
		m.entries = slices.Concat(m.entries[:write.Entries[0].Index-m.base.Index-1], write.Entries)
	}
	if write.Compact != nil && write.Compact.Index > m.base.Index {
		m.base, m.entries = *write.Compact, m.entries[write.Compact.Index-m.base.Index:]
	}
	m.commit = min(max(m.commit, write.Commit, m.base.Index), m.getLastIndex())
	return m
}

func (m model) buildRestored() raft.Restored {
	restored := raft.Restored{HardState: m.hardState, Base: m.base, LastIndex: m.getLastIndex(), Commit: m.commit}
	for position, entry := range m.entries {
		if position == 0 || entry.Term != m.entries[position-1].Term {
			restored.Terms = append(restored.Terms, raft.TermStart{Term: entry.Term, Index: entry.Index})
		}
		if entry.Kind == raft.EntryView {
			restored.Views = append(restored.Views, entry)
		}
	}
	return restored
}

// generateGroup returns valid random writes with entries of up to maxDataSize bytes, and their result.
func (m model) generateGroup(random *rand.Rand, maxDataSize int) ([]raft.Write, model) {
	writes := make([]raft.Write, 1+random.IntN(3))
	for position := range writes {
		write := &writes[position]
		term, next := m.hardState.Term, m.getLastIndex()+1
		switch random.IntN(30) {
		case 0:
			write.Reset = &raft.Base{Index: raft.Index(random.IntN(int(next) + 5)), Term: term, View: []byte("reset")}
			term, next = term+1, write.Reset.Index+1
		case 1, 2, 3:
			term, next = term+1, next-raft.Index(random.IntN(min(len(m.entries), 20)+1))
		case 4, 5:
			write.Compact = &raft.Base{Index: m.base.Index + raft.Index(random.IntN(len(m.entries)+1)), Term: term, View: []byte("compact")}
		}
		if term != m.hardState.Term {
			write.HardState = &raft.HardState{Term: term, VotedFor: [16]byte{byte(term)}, ClusterID: [16]byte{7}}
		}
		for range random.IntN(4) {
			data := bytes.Repeat([]byte{byte(next)}, 1+random.IntN(maxDataSize))
			if random.IntN(2) == 0 {
				_, _ = rand.NewChaCha8([32]byte{byte(next)}).Read(data)
			}
			write.Entries = append(write.Entries, raft.Entry{
				Index: next, Term: term, Kind: raft.EntryCommand + raft.EntryKind(random.IntN(20)/19), Data: data,
			})
			next++
		}
		write.Commit = raft.Index(random.IntN(int(next)))
		m = m.applyWrite(*write)
	}
	return writes, m
}

// compareWithLog also reads every entry, in batches whose bounds differ from those of the records.
func (m model) compareWithLog(log *Log) error {
	if actual, expected := log.Restored(), m.buildRestored(); !reflect.DeepEqual(actual, expected) {
		return fmt.Errorf("restored state = %+v, expected %+v", actual, expected)
	}
	for remaining := m.entries; len(remaining) > 0; {
		actual, err := log.ReadEntries(remaining[0].Index, m.getLastIndex(), 3*len(remaining[0].Data))
		if err != nil {
			return err
		}
		if len(actual) == 0 || !reflect.DeepEqual(actual, remaining[:len(actual)]) {
			return fmt.Errorf("%d entries from index %d differ from the model", len(actual), remaining[0].Index)
		}
		remaining = remaining[len(actual):]
	}
	return nil
}

func openLog(t testing.TB, config Config) (log *Log, damage error) {
	t.Helper()
	recovery, err := Load(config)
	require.NoError(t, err)
	log, err = recovery.Open(rand.NewChaCha8([32]byte{byte(len(recovery.numbers))}))
	require.NoError(t, err)
	return log, recovery.Damage
}

func openIntactLog(t testing.TB, config Config) *Log {
	t.Helper()
	log, damage := openLog(t, config)
	require.NoError(t, damage)
	return log
}

func newTestConfig(disk filesystem.FileSystem) Config {
	return Config{FileSystem: disk, Directory: testDirectory, SegmentSize: testSegmentSize}
}

func finishMaintenance(t testing.TB, log *Log) {
	t.Helper()
	for hasMoreWork := true; hasMoreWork; {
		var err error
		hasMoreWork, err = log.Maintain()
		require.NoError(t, err)
	}
}

// appendGroups persists groupCount groups, each with one entry of a new term.
func appendGroups(t testing.TB, log *Log, state model, groupCount int) model {
	t.Helper()
	for range groupCount {
		index, term := state.getLastIndex()+1, state.hardState.Term+1
		write := raft.Write{
			HardState: &raft.HardState{Term: term},
			Entries:   []raft.Entry{{Index: index, Term: term, Kind: raft.EntryCommand, Data: fmt.Appendf(nil, "%0100d", index)}},
		}
		require.NoError(t, log.Persist([]raft.Write{write}))
		state = state.applyWrite(write)
	}
	return state
}
