package node

import (
	"context"
	"encoding/json"
	"time"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/node/router"
	"quorate/internal/node/users"
	"quorate/internal/sql/job"
	"quorate/internal/storage/archive"
)

// none is the type of an absent request or response.
type none = struct{}

// The adapters define the requests and responses of these two methods.
const (
	methodRelay     = "relay-v1"
	methodBroadcast = "broadcast-v1"
)

// methods holds the calls that this node makes and answers.
type methods struct {
	getPublishedIndex  router.LeaderCall[none, uint64]
	issueRestoreTicket router.LeaderCall[none, uint64]
	restoreStep        router.LeaderCall[job.RestoreStep, none]
	listJobs           router.LeaderCall[none, []api.Job]
	listEndedJobs      router.LeaderCall[none, []api.EndedJob]
	cancelJob          router.LeaderCall[string, none]
	transfer           router.LeaderCall[transferRequest, none]
	getMembers         router.LeaderCall[none, api.Members]
	changeMembers      router.LeaderCall[api.MemberChange, *string]
	getHistory         router.LeaderCall[none, []api.MembershipEvent]
	listUsers          router.LeaderCall[none, []api.User]
	changeUser         router.LeaderCall[users.Change, none]
	verify             router.LeaderCall[none, api.Verification]

	report                router.PeerCall[api.MemberReport, leaderReport]
	computeDigest         router.PeerCall[uint64, string]
	readEntries           router.PeerCall[entryRange, []archive.Entry]
	getFirstRetainedIndex router.PeerCall[none, uint64]
	probeDisk             router.PeerCall[time.Duration, bool]
	relockRows            router.PeerCall[raft.Term, none]
}

// registerMethods returns the methods of n. Their names are part of the peer protocol and cannot change.
func (n *Node) registerMethods() methods {
	r := n.router
	router.RegisterPeerMethod(r, methodRelay, func(ctx context.Context, origin *membership.Process, request json.RawMessage) (any, error) {
		return n.answerMember(ctx, origin, n.relay.handler.Load(), request)
	})
	router.RegisterPeerMethod(r, methodBroadcast, func(ctx context.Context, origin *membership.Process, request json.RawMessage) (any, error) {
		return n.answerMember(ctx, origin, &n.broadcastHandler, request)
	})
	return methods{
		getPublishedIndex: router.RegisterLeaderMethod(r, "published-index", router.Idempotent, func(context.Context, none) (uint64, error) {
			return n.machine.Database.MaxPublishedIndex(), nil
		}),
		issueRestoreTicket: router.RegisterLeaderMethod(r, "restore-ticket-v1", router.Idempotent, func(context.Context, none) (uint64, error) {
			return n.machine.Jobs.IssueRestoreTicket()
		}),
		restoreStep: router.RegisterLeaderMethod(r, "restore-step", router.Idempotent, func(_ context.Context, step job.RestoreStep) (none, error) {
			return none{}, n.machine.Jobs.RunRestoreStep(step)
		}),
		listJobs: router.RegisterLeaderMethod(r, "list-jobs", router.Idempotent, func(context.Context, none) ([]api.Job, error) {
			return n.machine.Jobs.ListJobs()
		}),
		listEndedJobs: router.RegisterLeaderMethod(r, "list-ended-jobs", router.Idempotent, func(context.Context, none) ([]api.EndedJob, error) {
			return n.machine.Jobs.ListEndedJobs(), nil
		}),
		cancelJob: router.RegisterLeaderMethod(r, "cancel-job", router.Idempotent, func(ctx context.Context, jobID string) (none, error) {
			return none{}, n.machine.Jobs.CancelJob(ctx, jobID)
		}),
		transfer:      router.RegisterLeaderMethod(r, "transfer", router.Idempotent, n.advanceTransfer),
		getMembers:    router.RegisterLeaderMethod(r, "members", router.Idempotent, n.listMembers),
		changeMembers: router.RegisterLeaderMethod(r, "change-members", router.Idempotent, n.applyMemberChange),
		getHistory: router.RegisterLeaderMethod(r, "history", router.Idempotent, func(context.Context, none) ([]api.MembershipEvent, error) {
			return n.machine.ListHistory()
		}),
		listUsers: router.RegisterLeaderMethod(r, "users", router.Idempotent, func(context.Context, none) ([]api.User, error) {
			return n.users.ListUsers(), nil
		}),
		changeUser: router.RegisterLeaderMethod(r, "change-user", router.AtMostOnce, n.applyUserChange),
		verify:     router.RegisterLeaderMethod(r, "verify", router.Idempotent, n.compareReplicas),

		report: router.RegisterPeerMethod(r, "report", n.answerReport),
		computeDigest: router.RegisterPeerMethod(r, "digest", func(ctx context.Context, _ *membership.Process, index uint64) (string, error) {
			return n.machine.ComputeDigest(ctx, index)
		}),
		readEntries: router.RegisterPeerMethod(r, "read-entries", func(ctx context.Context, _ *membership.Process, request entryRange) ([]archive.Entry, error) {
			return n.readCommittedEntries(ctx, request)
		}),
		getFirstRetainedIndex: router.RegisterPeerMethod(r, "first-retained-index-v1", func(context.Context, *membership.Process, none) (uint64, error) {
			return n.getFirstRetainedIndex(), nil
		}),
		probeDisk: router.RegisterPeerMethod(r, "probe-disk-v1", n.answerDiskProbe),
		relockRows: router.RegisterPeerMethod(r, "relock-rows-v1", func(ctx context.Context, _ *membership.Process, term raft.Term) (none, error) {
			return none{}, r.RelockRows(ctx, term)
		}),
	}
}
