package statemachine

import (
	"errors"
	"fmt"
	"slices"

	"quorate/internal/consensus/raft"
	"quorate/internal/node/upgrade"
	"quorate/internal/storage/pagestore"
)

// applyEntries applies committed entries. Those of an earlier release precede every changeset, so it
// replays them first and passes them to the pipeline as no-ops.
func (m *Machine) applyEntries(entries []raft.Entry) error {
	if !slices.ContainsFunc(entries, upgrade.IsLegacyEntry) {
		m.closeReplayer()
		return m.pipeline.ApplyEntries(entries)
	}
	if err := m.replayLegacyEntries(entries); errors.Is(err, upgrade.ErrUncertain) {
		return fmt.Errorf("%w: %w", pagestore.ErrCorrupt, err) // The entry came from a peer, whose checkpoint covers it.
	} else if err != nil {
		return err
	}
	m.local.hasAppliedParts = true
	entries = slices.Clone(entries)
	for offset, entry := range entries {
		if upgrade.IsLegacyEntry(entry) {
			entries[offset].Kind = raft.EntryNoOp
		}
	}
	return m.pipeline.ApplyEntries(entries)
}

func (m *Machine) replayLegacyEntries(entries []raft.Entry) (err error) {
	if m.replayer == nil {
		m.replayer, err = upgrade.NewReplayer(m.Database)
	}
	for _, entry := range entries {
		if err == nil && upgrade.IsLegacyEntry(entry) {
			m.hasLegacyEntries.Store(true)
			err = m.replayer.Replay(entry)
		}
	}
	return err
}

func (m *Machine) closeReplayer() {
	if m.replayer != nil {
		m.replayer.Close()
		m.replayer = nil
	}
}

// checkLegacyLog replays the log of an earlier release to its end and discards the result. After an
// error the node has taken part in nothing, so that release can still open the data directory.
func (m *Machine) checkLegacyLog() (err error) {
	defer func() {
		m.closeReplayer()
		err = errors.Join(err, m.Store.Writer().DiscardUnpublished())
	}()
	isChangeset := func(entry raft.Entry) bool { return entry.Kind == raft.EntryCommand && !upgrade.IsLegacyEntry(entry) }
	lastIndex := m.replicator.GetLogState().LastIndex
	for next := m.local.position.Index + 1; next <= lastIndex && m.local.position.version == 0; {
		entries, err := m.options.Log.ReadEntries(next, lastIndex, maxBatchBytes)
		if err != nil || slices.ContainsFunc(entries, isChangeset) {
			return nil // The replica reports an unreadable log, and after a changeset there is no way back.
		}
		if err := m.replayLegacyEntries(entries); errors.Is(err, upgrade.ErrUncertain) {
			return fmt.Errorf("%w; nothing was changed: start all nodes with release 0.2.0, stop the writes, wait until "+
				"checkpoint_index equals applied_index in /status of each node, and upgrade again; "+
				"if the other members already run this release, empty this data directory instead", err)
		} else if err != nil {
			return m.handleLocalFailure(err)
		}
		next += raft.Index(len(entries))
	}
	return nil
}
