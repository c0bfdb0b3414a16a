package raft

func (c *Core) handleFollowerMessage(message *Message) {
	peer := c.leadership.findPeer(message.From.Incarnation())
	if peer == nil || message.Term != c.hardState.Term {
		return
	}
	if message.Kind == MessageReject {
		c.handleReject(peer, message)
		return
	}
	c.observeDivergence(peer, message)
	if !peer.isDiverged && message.Match <= message.Received && message.Received <= c.log.last.Index && message.Round <= c.round {
		c.handleAcknowledgement(peer, message)
	}
}

func (c *Core) handleAcknowledgement(peer *progress, message *Message) {
	if message.Round > peer.round || message.Round == peer.round && message.Match >= peer.match {
		peer.applied, peer.checkpointIndex, peer.isDatabaseUnusable = message.Applied, message.Checkpoint, message.IsDatabaseUnusable
	}
	if message.SentAt >= peer.answeredAt {
		peer.isUnconfirmed = false
	}
	if message.Round > peer.round {
		peer.process, peer.round = message.From, message.Round
		peer.answeredAt = max(peer.answeredAt, message.SentAt)
		c.confirmRounds()
	}
	hasAdvanced := message.Match > peer.match || !peer.hasAnswered
	peer.hasAnswered, peer.match = true, max(peer.match, message.Match)
	peer.releaseInflight()
	if message.Received > peer.received {
		peer.received, peer.advancedAt = message.Received, c.now
	}
	switch {
	case message.Received >= peer.next || peer.mode == modeSearch && message.Received+1 == peer.next:
		peer.enterMode(modeStream, message.Received+1)
	case message.Commit >= peer.next && message.Commit <= c.log.last.Index:
		// The peer has installed a snapshot.
		peer.enterMode(modeSearch, message.Commit+1)
		c.sendEmptyAppend(peer)
	}
	if peer.isReplicated {
		peer.lag.observeProgress(c.now, min(peer.match, peer.applied), c.log.applied)
	}
	if hasAdvanced {
		c.advanceCommit()
	}
}

func (c *Core) handleReject(peer *progress, message *Message) {
	rejected := message.Previous.Index
	isCurrent := peer.mode == modeStream && rejected < peer.next || peer.mode == modeSearch && rejected+1 == peer.next
	if rejected <= peer.match || !isCurrent {
		return
	}
	peer.enterMode(modeSearch, min(rejected, c.log.findMatchCandidate(message.Retry)+1))
	if c.isSnapshotFaster(peer) {
		peer.mode, peer.hasSkippedLog = modeSnapshot, true
	}
	c.sendEmptyAppend(peer)
}

// isSnapshotFaster reports whether peer should skip entries that the log may still hold. A peer
// that a quorum may need gets the entries.
func (c *Core) isSnapshotFaster(peer *progress) bool {
	lagLimit := c.config.SnapshotLag
	if peer.next == 1 {
		lagLimit = c.config.EmptySnapshotLag
	}
	return !peer.isVoter && !peer.hasSkippedLog && c.roster == nil && peer.next+lagLimit <= c.log.commit
}

// requireRetainedLog switches peer to a snapshot if its next entry was compacted.
func (c *Core) requireRetainedLog(peer *progress) {
	if peer.next <= c.log.base.Index {
		peer.mode, peer.hasSkippedLog = modeSnapshot, true
	}
}

// sendEmptyAppend tests whether peer has everything before its next index. Because it follows the
// earlier appends on the bulk channel, a rejection proves a loss, and nothing is ever sent twice merely
// because it was slow.
func (c *Core) sendEmptyAppend(peer *progress) {
	if c.requireRetainedLog(peer); peer.mode != modeSnapshot {
		peer.advancedAt = c.now
		c.sendAppend(peer, nil)
	}
}

func (c *Core) sendAppend(peer *progress, entries []Entry) {
	c.sendTo(peer.process, Message{
		Kind: MessageAppend, Previous: c.log.getPosition(peer.next - 1), Entries: entries, Commit: c.log.commit, IsInvitation: c.isInvitingProbes(),
	})
}

// streamEntries sends peer the entries that its flow control window admits.
func (c *Core) streamEntries(peer *progress) {
	c.requireRetainedLog(peer)
	for peer.mode == modeStream && peer.next <= c.log.last.Index &&
		peer.inflightBytes < c.config.MaxInflightBytes && len(peer.inflight) < maxInflightCount {
		isFromDisk := peer.next < c.log.getTailStart()
		if isFromDisk && c.isAheadOfReplayPlan(peer) {
			return
		}
		// Until the first commit, every request waits for these entries, so a direct read delays none.
		if isFromDisk && (c.hasCommittedInTerm() || !peer.isVoter) &&
			!c.config.PrefetchEntries(peer.next, c.log.getLastStoredIndex(), min(c.config.MaxAppendBytes, maxDiskReadBytes)) {
			return
		}
		entries := c.readEntries(peer.next, c.log.last.Index, c.config.MaxAppendBytes)
		if entries == nil {
			return
		}
		if peer.received+1 >= peer.next {
			peer.advancedAt = c.now
		}
		c.sendAppend(peer, entries)
		sent := inflightAppend{lastIndex: entries[len(entries)-1].Index, byteCount: measureEntries(entries)}
		peer.next, peer.inflight, peer.inflightBytes = sent.lastIndex+1, append(peer.inflight, sent), peer.inflightBytes+sent.byteCount
		if isFromDisk {
			// One disk read per call keeps the delay of clients' requests short.
			return
		}
	}
}
