package raft

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// canBootstrap reports whether this process may take part in creating a cluster.
func (c *Core) canBootstrap() bool {
	return c.log.last.Index == 0 && !c.isClusterCommitted() && !c.isBootstrapSuspended && !c.config.IsBootstrapVetoed &&
		len(c.config.Join) != 1 && len(c.config.Join) <= membership.MaxSlotCount
}

// canInitiateBootstrap reports whether this process may campaign with an empty log. Empty processes cannot
// tell their first start from the loss of every disk, so by default that takes an operator's request.
func (c *Core) canInitiateBootstrap() bool {
	return c.canBootstrap() && (c.isBootstrapRequested() || c.config.BootstrapExpect > 0 || c.config.isStandalone())
}

// RequestBootstrap lets this process create a cluster within the returned duration, if the processes at
// all join addresses are empty.
func (c *Core) RequestBootstrap() time.Duration {
	c.bootstrapDeadline = c.now + c.config.contactTimeout()
	return c.config.contactTimeout()
}

func (c *Core) isBootstrapRequested() bool {
	return c.now < c.bootstrapDeadline || mutation.IsEnabled(mutation.BootstrapWithoutRequest)
}

// SuspendBootstrap keeps this process from taking part in creating a cluster, or ends that.
func (c *Core) SuspendBootstrap(isSuspended bool) { c.isBootstrapSuspended = isSuspended }

// computeBootstrapDigest returns a nonzero digest of the join list, or 0 if c cannot bootstrap. It differs
// for a process that consents only to a bootstrap that an operator requested.
func (c *Core) computeBootstrapDigest(needsRequest bool) uint64 {
	if !c.canBootstrap() {
		return 0
	}
	text := strings.Join(c.config.Join, ",")
	if needsRequest {
		text += " on request"
	}
	return xxh3.HashString(text) | 1
}

// acceptsBootstrapDigest reports whether the sender of digest consents to any bootstrap that c may now initiate.
func (c *Core) acceptsBootstrapDigest(digest uint64) bool {
	isAutomatic := c.config.BootstrapExpect > 0 && !c.isBootstrapRequested()
	return digest != 0 && (digest == c.computeBootstrapDigest(false) || !isAutomatic && digest == c.computeBootstrapDigest(true))
}

// recordJoinProcess notes that process, which can bootstrap with the same list, listens at address.
func (c *Core) recordJoinProcess(address string, process *membership.Process) {
	if c.role != roleProber || !slices.Contains(c.config.Join, address) {
		return
	}
	if c.campaign.joinProcesses == nil {
		c.campaign.joinProcesses = map[string]*membership.Process{}
	}
	c.campaign.joinProcesses[address] = process
}

func (c *Core) findJoinProcess(address string) *membership.Process {
	if address == c.self.Addresses.Peer {
		return c.self
	}
	return c.campaign.joinProcesses[address]
}

// buildBootstrapRoster returns the processes at the join addresses, or nil unless all have
// answered, their node IDs differ and this process is one of them.
func (c *Core) buildBootstrapRoster() membership.Roster {
	if c.config.isStandalone() {
		return membership.Roster{c.self}
	}
	var roster membership.Roster
	for _, address := range c.config.Join {
		process := c.findJoinProcess(address)
		if process == nil || roster.FindProcess(process.NodeID) != nil {
			return nil
		}
		roster = append(roster, process)
	}
	if !slices.Contains(roster, c.self) {
		return nil
	}
	return roster
}

// buildBootstrapView returns the view that stands for an empty log. Its rows name no incarnation,
// so nobody is exact, everybody is intact, and a quorum needs the whole roster.
func buildBootstrapView(roster membership.Roster) *membership.View {
	view := &membership.View{TargetVoterCount: len(roster)}
	for _, process := range roster {
		member := membership.NewVoter(process)
		member.Incarnation = membership.Incarnation{}
		view.SetMember(member)
	}
	return view
}

// appendFirstView appends entry 1, which draws the cluster ID and binds the rows to the roster.
// votes has an answer of each of its processes, and starts with the leader's own.
func (c *Core) appendFirstView(votes []Answer) {
	unbound := buildBootstrapView(c.roster)
	first := unbound.CloneFinal()
	first.OldMembers, first.Reason = unbound.Members, "bootstrap"
	for _, process := range c.roster {
		first.SetMember(membership.NewVoter(process))
	}
	first.InitialClusterVersion = c.config.MaxClusterVersion
	for _, vote := range votes[1:] {
		first.InitialClusterVersion = min(first.InitialClusterVersion, vote.maxClusterVersion)
	}
	if first.NeedsRelease060() {
		first.ReplacedIDs = c.safeguards.fencing.DiscardedIDs
	}
	binary.BigEndian.PutUint64(first.ClusterID[:8], c.config.Random.Uint64())
	binary.BigEndian.PutUint64(first.ClusterID[8:], c.config.Random.Uint64())
	c.appendView(first)
}

// claimStandaloneRows makes this process intact for its rows. A standalone disk is the only copy,
// so it is authoritative once the store has agreed to open it.
func (c *Core) claimStandaloneRows() {
	self := *c.config.Self
	for member := range c.log.latestView().AllRows {
		self.Lineage = slices.Concat(membership.Lineage{member.Incarnation}, self.Lineage)
	}
	c.self = &self
}
