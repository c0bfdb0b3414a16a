package raft

import "slices"

// writeQueue tracks the changes to the durable state from when they are made until they are durable.
type writeQueue struct {
	// pending will form the batch with sequence takenSequence+1.
	pending       []Write
	takenSequence uint64
	inflight      []writeBatch
	// durableIndex is the last index up to which the disk equals the log in memory.
	durableIndex Index
}

// writeBatch records that the log is durable up to lastIndex once the batch sequence is.
type writeBatch struct {
	sequence  uint64
	lastIndex Index
}

// addHardState queues hardState and returns the sequence that makes it durable.
func (q *writeQueue) addHardState(hardState HardState) uint64 {
	if len(q.pending) == 0 {
		q.pending = append(q.pending, Write{})
	}
	q.pending[len(q.pending)-1].HardState = &hardState
	return q.takenSequence + 1
}

// addEntries queues the entries of tail from first onward, within the last write if they continue it.
func (q *writeQueue) addEntries(tail []Entry, first Index) {
	var previous []Entry
	if len(q.pending) > 0 {
		previous = q.pending[len(q.pending)-1].Entries
	}
	if len(previous) > 0 && previous[len(previous)-1].Index+1 == first {
		first = previous[0].Index
	} else {
		q.pending = append(q.pending, Write{})
	}
	q.pending[len(q.pending)-1].Entries = slices.Clip(tail[first-tail[0].Index:])
}

// limitDurableIndex records that the entries after index, on disk or on their way, were replaced.
func (q *writeQueue) limitDurableIndex(index Index) {
	q.durableIndex = min(q.durableIndex, index)
	for offset := range q.inflight {
		q.inflight[offset].lastIndex = min(q.inflight[offset].lastIndex, index)
	}
}

// TakeWrites appends the queued writes to buffer. The caller persists them in order, after all
// earlier batches, and then passes the returned sequence to ReportDurable.
func (c *Core) TakeWrites(buffer []Write) ([]Write, uint64) {
	queue := &c.log.writes
	if len(queue.pending) > 0 && c.err == nil && !c.isReadOnly {
		queue.pending[len(queue.pending)-1].Commit = c.log.commit
		buffer = append(buffer, queue.pending...)
		clear(queue.pending)
		queue.pending = queue.pending[:0]
		queue.takenSequence++
		queue.inflight = append(queue.inflight, writeBatch{sequence: queue.takenSequence, lastIndex: c.log.last.Index})
	}
	return buffer, queue.takenSequence
}

// ReportDurable tells c that every batch up to sequence is on disk and in the continuity token.
func (c *Core) ReportDurable(sequence uint64) {
	queue := &c.log.writes
	previousIndex := queue.durableIndex
	for len(queue.inflight) > 0 && queue.inflight[0].sequence <= sequence {
		queue.durableIndex = queue.inflight[0].lastIndex
		queue.inflight = slices.Delete(queue.inflight, 0, 1)
	}
	c.outbox.releaseMessages(sequence)
	c.log.evictEntries()
	if c.role == roleLeader {
		c.leadership.self.match = queue.durableIndex
		c.advanceCommit()
	} else if c.follower.leader != nil && queue.durableIndex > previousIndex {
		c.follower.isAcknowledgementDue = true
	}
	if c.campaign.check.isRunning() {
		c.advanceCandidateCheck()
	}
}
