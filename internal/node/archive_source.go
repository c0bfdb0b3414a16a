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
type archiveSource struct{ node *Node }

func (s archiveSource) ConfirmCommit(ctx context.Context, term uint64) (uint64, error) {
	if err := s.node.replicator.ConfirmRead(ctx); err != nil {
		return 0, err
	}
	state := s.node.replicator.GetLogState()
	if !state.IsLeader || state.Term != raft.Term(term) {
		return 0, replicator.ErrNotServing
	}
	return uint64(state.Commit), nil
}

func (s archiveSource) ListIncarnations() []string {
	incarnations := []string{s.node.self.Incarnation().String()}
	for _, member := range s.node.replicator.State().CommittedView.Members {
		// The view of a clone can still list a standby of the original, which never reports to it.
		isOwn := member.HasSlot || s.node.memberReports.getReport(member.Incarnation).MaxClusterVersion > 0
		if isOwn && member.Incarnation != s.node.self.Incarnation() {
			incarnations = append(incarnations, member.Incarnation.String())
		}
	}
	return incarnations
}

func (s archiveSource) CountJobs() (startedCount, endedCount uint64) {
	return s.node.machine.Jobs.CountJobs()
}

func (s archiveSource) OpenExport(ctx context.Context, minimumIndex uint64) (*pagestore.Export, error) {
	return s.node.machine.OpenExport(ctx, minimumIndex)
}

// ReadEntries asks the other members for entries that a snapshot has replaced on this one.
func (s archiveSource) ReadEntries(ctx context.Context, firstIndex, lastIndex uint64, maxBytes int) ([]archive.Entry, error) {
	state := s.node.replicator.State()
	request := entryRange{ClusterID: state.ClusterID.String(), First: raft.Index(firstIndex), Last: raft.Index(lastIndex), MaxBytes: maxBytes}
	if entries, err := s.node.readCommittedEntries(ctx, request); err != nil || len(entries) > 0 {
		return entries, err
	}
	return s.fetchEntries(ctx, request)
}

// fetchEntries first asks the member that last supplied entries, so that a silent one delays a single batch.
func (s archiveSource) fetchEntries(ctx context.Context, request entryRange) ([]archive.Entry, error) {
	members := s.node.replicator.State().CommittedView.Members
	if supplier := s.node.entrySupplier.Load(); supplier != nil {
		offset := max(slices.IndexFunc(members, func(member membership.Member) bool { return member.Incarnation == *supplier }), 0)
		members = slices.Concat(members[offset:], members[:offset])
	}
	failure := archiver.ErrCompacted
	for _, member := range members {
		if member.Incarnation == s.node.self.Incarnation() {
			continue
		}
		if entries, err := callMember(ctx, s.node, member, s.node.methods.readEntries, request); err == nil && len(entries) > 0 {
			s.node.entrySupplier.Store(&member.Incarnation)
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
	ctx context.Context, n *Node, member membership.Member, call router.PeerCall[Request, Response], request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, archiveCallTimeout)
	defer cancel()
	client := n.newPeerClient(member.Addresses.Peer, member.Incarnation)
	defer client.Close()
	return call(ctx, client, request)
}

// fetchStatus lets a voter learn which history is its cluster's, in case it leads before it has received any report.
func (s archiveSource) fetchStatus(ctx context.Context) {
	n, status := s.node, s.node.GetStatus()
	for _, member := range n.replicator.State().LatestView.Members {
		if !member.HasSlot || member.Incarnation == n.self.Incarnation() || n.archiver.GetStatus().History != "" {
			continue
		}
		if report, err := callMember(ctx, n, member, n.methods.report, buildMemberReport(&status)); err == nil && report.Archive != nil {
			n.recordUsedArchiveRoot(&report)
			n.archiver.AdoptStatus(*report.Archive)
		}
	}
}

// readCommittedEntries returns nothing unless this node stores request.First and knows that it has committed.
func (n *Node) readCommittedEntries(ctx context.Context, request entryRange) ([]archive.Entry, error) {
	state := n.replicator.GetLogState()
	for state.DurableIndex < request.First && request.First <= state.Commit { // A commit need not wait for the leader's disk.
		if !timeutil.Sleep(ctx, 5*time.Millisecond) {
			return nil, ctx.Err()
		}
		state = n.replicator.GetLogState()
	}
	last := min(request.Last, state.Commit, state.DurableIndex)
	if request.ClusterID != state.ClusterID.String() || request.First > last || request.First <= state.BaseIndex && n.archiver == nil {
		return nil, nil
	}
	if request.First <= state.BaseIndex {
		n.archiver.Backlog.ClearIfStale(request.ClusterID, uint64(state.BaseIndex))
		return n.archiver.Backlog.ReadEntries(uint64(request.First), uint64(last))
	}
	stored, err := n.identity.ReadEntries(request.First, last, request.MaxBytes)
	if err != nil && !errors.Is(err, raftlog.ErrUnavailable) {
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
