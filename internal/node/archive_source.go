package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/archiver"
	"quorate/internal/node/router"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
)

// archiveCallTimeout bounds the wait for one member's answer.
const archiveCallTimeout = 5 * time.Second

type entryRange struct {
	ClusterID   string
	First, Last raft.Index
	MaxBytes    int
}

// archiveSource implements archiver.Source.
type archiveSource struct{ manager *archiveManager }

func (s archiveSource) ConfirmCommit(ctx context.Context, term uint64) (uint64, error) {
	if err := s.manager.replicator.ConfirmRead(ctx); err != nil {
		return 0, err
	}
	state := s.manager.replicator.GetLogState()
	if !state.IsLeader || state.Term != raft.Term(term) {
		return 0, replicator.ErrNotServing
	}
	return uint64(state.Commit), nil
}

func (s archiveSource) CanCommitCursors() bool { return s.manager.UsesRelease060() }

func (s archiveSource) CommitCursor(ctx context.Context, term uint64, cursor archive.Cursor) error {
	if err := s.manager.machine.CommitArchiveCursor(ctx, raft.Term(term), cursor); err != nil {
		return err
	}
	if state := s.manager.replicator.GetLogState(); state.Term != raft.Term(term) { // Only a later leader replaces an entry.
		return replicator.ErrNotServing
	}
	return nil
}

func (s archiveSource) ListCursors() archive.Cursors { return s.manager.machine.ListArchiveCursors() }

func (s archiveSource) ListIncarnations() []string {
	incarnations := []string{s.manager.self.Incarnation().String()}
	for _, member := range s.manager.replicator.State().CommittedView.Members {
		// The view of a clone can still list a standby of the original, which never reports to it.
		isOwn := member.HasSlot || s.manager.memberReports.getReport(member.Incarnation).MaxClusterVersion > 0
		if isOwn && member.Incarnation != s.manager.self.Incarnation() {
			incarnations = append(incarnations, member.Incarnation.String())
		}
	}
	return incarnations
}

func (s archiveSource) CountJobs() (startedCount, endedCount uint64) {
	return s.manager.machine.Jobs.CountJobs()
}

func (s archiveSource) OpenExport(ctx context.Context, minimumIndex uint64) (*pagestore.Export, error) {
	return s.manager.machine.OpenExport(ctx, minimumIndex)
}

// ReadEntries asks the other members for entries that a snapshot has replaced on this one.
func (s archiveSource) ReadEntries(ctx context.Context, firstIndex, lastIndex uint64, maxBytes int) ([]archive.Entry, error) {
	state := s.manager.replicator.State()
	request := entryRange{ClusterID: state.ClusterID.String(), First: raft.Index(firstIndex), Last: raft.Index(lastIndex), MaxBytes: maxBytes}
	if entries, err := s.manager.readCommittedEntries(ctx, request); err != nil || len(entries) > 0 {
		return entries, err
	}
	return s.fetchEntries(ctx, request)
}

// fetchEntries first asks the member that last supplied entries, so that a silent one delays a single batch.
func (s archiveSource) fetchEntries(ctx context.Context, request entryRange) ([]archive.Entry, error) {
	members := s.manager.replicator.State().CommittedView.Members
	if supplier := s.manager.entrySupplier.Load(); supplier != nil {
		offset := max(slices.IndexFunc(members, func(member membership.Member) bool { return member.Incarnation == *supplier }), 0)
		members = slices.Concat(members[offset:], members[:offset])
	}
	failure := archiver.ErrCompacted
	for _, member := range members {
		if member.Incarnation == s.manager.self.Incarnation() {
			continue
		}
		if entries, err := callMember(ctx, s.manager.subsystems, member, s.manager.calls.readEntries, request); err == nil && len(entries) > 0 {
			s.manager.entrySupplier.Store(&member.Incarnation)
			return entries, nil
		} else if err != nil {
			failure = fmt.Errorf("%w, and %w: node %s: %w", archiver.ErrCompacted, archiver.ErrMemberSilent, member.NodeID, err)
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, failure
}

func callMember[Request, Response any](
	ctx context.Context, s *subsystems, member membership.Member, call router.PeerCall[Request, Response], request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveCallTimeout)
	defer cancel()
	client := s.newPeerClient(member.Addresses.Peer, member.Incarnation)
	defer client.Close()
	return call(ctx, client, request)
}

// fetchStatus lets a voter learn which history is its cluster's, in case it leads before it has received any report.
func (s archiveSource) fetchStatus(ctx context.Context) {
	a := s.manager
	for _, member := range a.replicator.State().LatestView.Members {
		if !member.HasSlot || member.Incarnation == a.self.Incarnation() || a.archiver.GetStatus().History != "" {
			continue
		}
		if report, err := callMember(ctx, a.subsystems, member, a.reports.sendReport, none{}); err == nil && report.Archive != nil {
			a.recordUsedArchiveRoot(&report)
			a.archiver.AdoptStatus(*report.Archive)
		}
	}
}

// readCommittedEntries returns nothing unless this node stores request.First and knows that it has committed.
func (a *archiveManager) readCommittedEntries(ctx context.Context, request entryRange) ([]archive.Entry, error) {
	state := a.replicator.GetLogState()
	for state.DurableIndex < request.First && request.First <= state.Commit { // A commit need not wait for the leader's disk.
		if !timeutil.Sleep(ctx, 5*time.Millisecond) {
			return nil, ctx.Err()
		}
		state = a.replicator.GetLogState()
	}
	last := min(request.Last, state.Commit, state.DurableIndex)
	if request.ClusterID != state.ClusterID.String() || request.First > last || request.First <= state.BaseIndex && a.archiver == nil {
		return nil, nil
	}
	if request.First <= state.BaseIndex {
		a.archiver.Backlog.ClearIfStale(request.ClusterID, uint64(state.BaseIndex))
		return a.archiver.Backlog.ReadEntries(uint64(request.First), uint64(last))
	}
	stored, err := a.identity.ReadEntries(request.First, last, request.MaxBytes)
	if found, isDamage := errors.AsType[*raft.UnreadableError](err); isDamage { // The caller asks another member.
		a.replicator.ReportLogDamage(found)
	} else if err != nil && !errors.Is(err, raftlog.ErrUnavailable) {
		return nil, fmt.Errorf("read the local log: %w", err)
	}
	return convertToArchiveEntries(stored), nil
}

func convertToArchiveEntries(stored []raft.Entry) []archive.Entry {
	entries := make([]archive.Entry, len(stored))
	for position, entry := range stored {
		entries[position] = archive.Entry{Index: uint64(entry.Index), Term: uint64(entry.Term), Fingerprint: xxh3.Hash(entry.Data)}
		if entry.Kind == raft.EntryCommand {
			entries[position].Data = entry.Data
		}
	}
	return entries
}
