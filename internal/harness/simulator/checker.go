package simulator

import (
	"slices"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// checker holds the ground truth of one cluster. It counts quorums with its own code, from what the
// disks really stored.
type checker struct {
	*simulation
	versionHistory
	// hashes[index] is the hash of the log up to that committed index.
	hashes []uint64
	// view is the last committed view, and admissions the first view index of each incarnation.
	view         *membership.View
	viewTerm     raft.Term // The term of the entry that holds view.
	admissions   map[membership.Incarnation]raft.Index
	leaders      map[raft.Term]*process
	incarnations map[membership.Incarnation]*incarnationRecord
	highestTerm  raft.Term
	// commitByTerm is the highest commit index of each term's leader.
	commitByTerm map[raft.Term]raft.Index
}

// incarnationRecord is what one incarnation has ever made durable.
type incarnationRecord struct {
	process         *membership.Process
	hardState       raft.HardState
	lastIndexByTerm map[raft.Term]raft.Index
	highestIndex    raft.Index
	// restorableIndex is the last log index that it held together with a database from which its log continues.
	restorableIndex raft.Index
	persistCount    int
	// latestLineage is the lineage at its last start, which may have dropped a prefix of process.Lineage.
	latestLineage membership.Lineage
}

func newChecker(s *simulation) checker {
	return checker{
		versionHistory: versionHistory{contents: []uint64{0}},
		simulation:     s, hashes: []uint64{0}, commitByTerm: map[raft.Term]raft.Index{}, admissions: map[membership.Incarnation]raft.Index{},
		leaders: map[raft.Term]*process{}, incarnations: map[membership.Incarnation]*incarnationRecord{},
	}
}

func (r *incarnationRecord) recordEntry(index raft.Index, term raft.Term) {
	r.lastIndexByTerm[term], r.highestIndex = max(r.lastIndexByTerm[term], index), max(r.highestIndex, index)
}

func (r *incarnationRecord) recordWrites(writes []raft.Write, persistCount int) {
	r.persistCount = persistCount
	for _, write := range writes {
		if write.HardState != nil {
			r.hardState = *write.HardState
		}
		if write.Reset != nil {
			r.recordEntry(write.Reset.Index, write.Reset.Term)
		}
		for _, entry := range write.Entries {
			r.recordEntry(entry.Index, entry.Term)
		}
	}
}

func (c *checker) lastCommit() raft.Index { return raft.Index(len(c.hashes) - 1) }

// checkStart verifies that started keeps an incarnation only if its disk lost nothing and no other
// process has it.
func (c *checker) checkStart(started *process) *incarnationRecord {
	restored, persistCount := started.store.Restored, started.host.volume.persistCount
	record := c.incarnations[started.self.Incarnation()]
	for _, other := range c.hosts {
		if other != started.host && other.process != nil && other.process.self.Incarnation() == started.self.Incarnation() {
			c.reportViolation(ViolationIdentity, "%s and %s have the same incarnation", started.host, other)
		}
	}
	// A redemption keeps its nonce across restarts, and persists nothing.
	isRedemption := started.store.Continuity == identity.ContinuityEscrowed && !slices.Contains(started.store.Lineage, started.self.Incarnation())
	if record == nil || isRedemption {
		record = &incarnationRecord{process: started.self, lastIndexByTerm: map[raft.Term]raft.Index{}}
		c.incarnations[started.self.Incarnation()] = record
	} else if started.store.Continuity != identity.ContinuityContinued || persistCount < record.persistCount {
		c.reportViolation(ViolationIdentity, "%s kept its incarnation with %d of its %d writes",
			started.host, persistCount, record.persistCount)
	}
	record.hardState, record.latestLineage = restored.HardState, started.self.Lineage
	record.recordEntry(restored.Base.Index, restored.Base.Term)
	if len(restored.Terms) > 0 {
		record.recordEntry(restored.LastIndex, restored.Terms[len(restored.Terms)-1].Term)
	}
	return record
}

// checkMessage verifies that the term and vote in message are on the disk of sender.
func (c *checker) checkMessage(sender *process, message *raft.Message) {
	durable := &sender.record.hardState
	isVote := message.Kind == raft.MessageVoteReply && message.IsGranted
	if message.Term > durable.Term || isVote && message.Term == durable.Term && durable.VotedFor != message.To {
		c.reportViolation(ViolationUnsyncedVote, "%s sent message kind %d in term %d with durable state %+v",
			sender.host, message.Kind, message.Term, *durable)
	}
}

func (c *checker) checkState(changed *process, previous *raft.State) {
	state := &changed.state
	if state.IsServing && !state.LatestView.Members.HasVoter(changed.self.Incarnation()) {
		c.reportViolation(ViolationIdentity, "%s serves without being a voter in %s", changed.host, formatView(state.LatestView))
	}
	if !state.IsLeader {
		return
	}
	if !previous.IsLeader || previous.Term != state.Term {
		c.checkElection(changed)
		return
	}
	if state.LatestView != previous.LatestView && state.TermCommitIndex == 0 && !c.isInheritedReversal(previous.LatestView, state.LatestView, state.Term) {
		c.reportViolation(ViolationViewChange, "%s appended %s before a commit in term %d",
			changed.host, formatView(state.LatestView), state.Term)
	}
	if joint, next := previous.LatestView, state.LatestView; joint.IsJoint() && raft.Index(joint.Index) <= previous.Commit &&
		!next.IsJoint() && !slices.Equal(next.Members, joint.Members) {
		c.reportViolation(ViolationViewChange, "%s reverted %s, which it knew to be committed", changed.host, formatView(joint))
	}
	if state.Commit > previous.Commit {
		c.commitByTerm[state.Term] = state.Commit
		c.checkCommitQuorum(changed, previous)
	}
}

func (c *checker) checkElection(leader *process) {
	c.statistics.ElectionCount++
	term := leader.state.Term
	if earlier := c.leaders[term]; earlier != nil {
		c.reportViolation(ViolationTwoLeaders, "%s and incarnation %.6s both won term %d", leader.host, earlier.self.Incarnation(), term)
	}
	c.leaders[term] = leader
	requiredIndex := raft.Index(0)
	for earlierTerm := range term {
		requiredIndex = max(requiredIndex, c.commitByTerm[earlierTerm])
	}
	if leader.state.LastIndex <= requiredIndex {
		c.reportViolation(ViolationLostCommit, "%s won term %d without committed index %d", leader.host, term, requiredIndex)
	}
	hasRow, isIntact := false, false
	for member := range leader.state.LatestView.AllRows {
		hasRow = hasRow || member.NodeID == leader.self.NodeID
		isIntact = isIntact || slices.Contains(leader.self.Lineage, member.Incarnation)
	}
	if hasRow && !isIntact && !leader.state.LatestView.IsStandalone() {
		c.reportViolation(ViolationIdentity, "mismatched %s won term %d in %s", leader.host, term, formatView(leader.state.LatestView))
	}
}

// checkCommitQuorum verifies the leader's new commit index: the entry is of its own term and, if the
// leader was serving, on the disks of a majority of exact voters in each half of the view.
func (c *checker) checkCommitQuorum(leader *process, previous *raft.State) {
	index, term := leader.state.Commit, leader.state.Term
	if leader.state.TermCommitIndex == 0 && index > c.lastCommit() {
		c.reportViolation(ViolationFalseQuorum, "%s committed index %d, which is older than its term %d", leader.host, index, term)
	}
	if !previous.IsServing || index <= c.lastCommit() {
		return
	}
	for _, members := range [...]membership.Members{previous.LatestView.Members, previous.LatestView.OldMembers} {
		if holderCount := c.countHolders(members, term, index); len(members) > 0 && 2*holderCount <= members.CountSlots() {
			c.reportViolation(ViolationFalseQuorum, "%s committed index %d, which %d voters of %s stored",
				leader.host, index, holderCount, formatView(previous.LatestView))
		}
	}
}

// countHolders returns the number of voters in members that have stored an entry of term at or after index.
func (c *checker) countHolders(members membership.Members, term raft.Term, index raft.Index) (holderCount int) {
	for offset := range members {
		if record := c.incarnations[members[offset].Incarnation]; record != nil &&
			members[offset].Role == membership.RoleVoter && record.lastIndexByTerm[term] >= index {
			holderCount++
		}
	}
	return holderCount
}

// isInheritedReversal reports whether next returns to the old half of joint, after more than half of the
// old slots and at least half of the new ones stored an entry of term.
func (c *checker) isInheritedReversal(joint, next *membership.View, term raft.Term) bool {
	oldSlotCount, newSlotCount := joint.OldMembers.CountSlots(), joint.Members.CountSlots()
	isQuorum := func(oldCount, newCount int) bool { return 2*oldCount > oldSlotCount && 2*newCount >= newSlotCount }
	return !next.IsJoint() && slices.Equal(next.Members, joint.OldMembers) &&
		(isQuorum(c.countHolders(joint.OldMembers, term, 1), c.countHolders(joint.Members, term, 1)) ||
			newSlotCount < oldSlotCount && isQuorum(c.countIntactHolders(joint.OldMembers, term), c.countIntactHolders(joint.Members, term)))
}

// countIntactHolders returns the number of slots in members for which an intact process has stored an entry
// of term, or 0 unless a mismatched process has reached term for every other slot.
func (c *checker) countIntactHolders(members membership.Members, term raft.Term) (holderCount int) {
	for _, member := range members {
		hasConsent, isHolder := false, false
		for _, record := range c.incarnations {
			hasConsent = hasConsent || record.process.NodeID == member.NodeID && record.hardState.Term >= term &&
				!slices.Contains(record.latestLineage, member.Incarnation)
			isHolder = isHolder || slices.Contains(record.process.Lineage, member.Incarnation) && record.lastIndexByTerm[term] > 0
		}
		if member.HasSlot && !isHolder && !hasConsent {
			return 0
		}
		if member.HasSlot && isHolder {
			holderCount++
		}
	}
	return holderCount
}

// checkCommittedEntry verifies that entry extends or repeats the one committed history.
func (c *checker) checkCommittedEntry(reporter *process, entry raft.Entry) {
	if entry.Index > c.lastCommit()+1 {
		c.reportViolation(ViolationLostCommit, "%s committed index %d after index %d", reporter.host, entry.Index, c.lastCommit())
		return
	}
	expected := database{hash: c.hashes[entry.Index-1]}
	expected.applyEntry(entry)
	if entry.Index <= c.lastCommit() {
		if expected.hash != c.hashes[entry.Index] {
			c.reportViolation(ViolationLostCommit, "%s committed a second entry at index %d, of term %d",
				reporter.host, entry.Index, entry.Term)
		}
		return
	}
	c.hashes = append(c.hashes, expected.hash)
	c.recordCommittedContent(entry)
	c.statistics.CommitCount++
	if entry.Kind == raft.EntryView {
		c.checkCommittedView(entry)
	}
}

// checkCommittedView verifies that joint and final views alternate and that promotions are earned.
func (c *checker) checkCommittedView(entry raft.Entry) {
	view, err := membership.DecodeView(entry.Data)
	if err != nil {
		c.reportViolation(ViolationViewChange, "%v", err)
		return
	}
	previous, continued := c.view, view.Members
	isReversal := previous != nil &&
		(entry.Term == c.viewTerm && slices.Equal(view.Members, previous.OldMembers) || c.isInheritedReversal(previous, view, entry.Term))
	c.view, c.viewTerm = view, entry.Term
	if view.IsJoint() {
		continued = view.OldMembers
		c.statistics.ViewChangeCount++
	} else if view.Reason == raft.ReasonColdStart {
		c.statistics.ColdStartCount++
	}
	// A final view completes the joint view before it, or reverts it.
	if previous != nil && (view.IsJoint() == previous.IsJoint() || view.ClusterID != previous.ClusterID ||
		!slices.Equal(continued, previous.Members) && !isReversal) {
		c.reportViolation(ViolationViewChange, "%s follows %s", formatView(view), formatView(previous))
	}
	for _, member := range view.Members {
		admission, isAdmitted := c.admissions[member.Incarnation]
		if !isAdmitted {
			c.admissions[member.Incarnation] = entry.Index
		}
		// A leader has its own log, though perhaps not yet on disk.
		isPromoted := member.Role == membership.RoleVoter && !continued.HasVoter(member.Incarnation) &&
			c.leaders[entry.Term].self.NodeID != member.NodeID
		if isPromoted && c.incarnations[member.Incarnation].highestIndex < admission {
			c.reportViolation(ViolationEarlyPromotion, "%s promotes %s, which lacks its own admission at index %d",
				formatView(view), member.NodeID, admission)
		}
		if isPromoted && previous != nil && c.incarnations[member.Incarnation].restorableIndex < raft.Index(previous.Index) {
			c.reportViolation(ViolationEarlyPromotion, "%s promotes %s, which has had no database since view %d",
				formatView(view), member.NodeID, previous.Index)
		}
	}
}
