package raft

import "encoding/binary"

// Two cold starts from copies of the same disks write different entries under one cluster ID, index and term, so
// positions cannot tell their logs apart. Each cold start commits a view of new incarnations before any command,
// so the views can.

// computeViewDigest identifies the view in effect at index, which is at least base. It is never 0.
func (l *entryLog) computeViewDigest(index Index) (digest uint64) {
	members := l.views[l.findViewOffset(index)].Members
	for offset := range members {
		digest += binary.LittleEndian.Uint64(members[offset].Incarnation[:])
	}
	return max(digest, 1)
}

// contradictsView reports whether a log with viewDigest at index differs from this one. A viewDigest of 0 is unknown.
func (l *entryLog) contradictsView(index Index, viewDigest uint64) bool {
	return viewDigest != 0 && index >= l.base.Index && (index > l.last.Index || l.computeViewDigest(index) != viewDigest)
}

// contradictsCommit reports whether this log has committed other entries than one that has committed position with
// viewDigest. Terms ascend, so they show that even if position is compacted.
func (l *entryLog) contradictsCommit(position Position, viewDigest uint64) bool {
	return 0 < position.Index && position.Index <= l.commit &&
		(position.Term > l.getPosition(max(position.Index, l.base.Index)).Term || l.contradictsView(position.Index, viewDigest))
}

func (c *Core) observeDivergence(peer *progress, acknowledgement *Message) {
	peer.isDiverged = c.log.contradictsView(max(acknowledgement.Received, acknowledgement.Commit), acknowledgement.ViewDigest)
	if c.isEstablished() {
		c.divergedNodeID = ""
	} else if peer.isDiverged {
		c.divergedNodeID = peer.process.NodeID
	}
}
