package membership

import (
	"slices"
)

// Process identifies one running process. It is immutable and shared by pointer.
type Process struct {
	NodeID    NodeID
	Lineage   Lineage // Invariant: not empty.
	Addresses Addresses
}

// Incarnation returns the current incarnation of p.
func (p *Process) Incarnation() Incarnation { return p.Lineage[len(p.Lineage)-1] }

// IsIntact reports whether the disk of p descends from the incarnation in the row member. Every
// process with the node ID is intact for a bootstrap row, which names no incarnation.
func (p *Process) IsIntact(member *Member) bool {
	return p.NodeID == member.NodeID &&
		(member.Incarnation == Incarnation{} || slices.Contains(p.Lineage, member.Incarnation))
}

// Roster holds the processes that may stand in during one term, at most one per node ID.
type Roster []*Process

// FindProcess returns the process for nodeID, or nil.
func (r Roster) FindProcess(nodeID NodeID) *Process {
	for _, process := range r {
		if process.NodeID == nodeID {
			return process
		}
	}
	return nil
}
