package simulator

import "quorate/internal/consensus/raft"

// pendingRead has the last committed index and the last index that a client had seen when a read arrived.
type pendingRead struct {
	committedIndex, revealedIndex raft.Index
}

// submitRead reports whether the process accepted a read for its own database.
func (p *process) submitRead() bool {
	if p.replica.RequestRead() != nil {
		return false
	}
	checker := &p.host.cluster.checker
	p.reads = append(p.reads, pendingRead{committedIndex: checker.lastCommit(), revealedIndex: checker.revealedIndex})
	if view := p.replica.State().LatestView; !view.Members.HasVoter(p.self.Incarnation()) && !view.HasSettledReplica(p.self.Incarnation()) {
		checker.reportViolation(ViolationIdentity, "%s accepted a read, but is no voter or replica of %s", p.host, formatView(view))
	}
	p.collectOutputs()
	return true
}

// executeReads executes the reads that the replica has confirmed, and drops those that it has refused.
func (p *process) executeReads() {
	for result, isFinished := p.replica.TakeReadResult(); isFinished; result, isFinished = p.replica.TakeReadResult() {
		if result.Err == nil {
			p.host.cluster.checker.checkRead(p, p.reads[0], result.Index)
		}
		p.reads = p.reads[1:]
	}
}

func (c *checker) checkRead(reader *process, read pendingRead, readIndex raft.Index) {
	c.statistics.ReadCount++
	if !reader.state.IsLeader {
		c.statistics.FollowerReadCount++
	}
	c.checkReadVersion(reader, read.revealedIndex)
	if readIndex < read.committedIndex {
		c.reportViolation(ViolationStaleRead, "%s read at index %d after index %d had committed", reader.host, readIndex, read.committedIndex)
	}
}
