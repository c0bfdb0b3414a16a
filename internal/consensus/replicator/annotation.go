package replicator

import (
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

// ProposeAnnotation is raft.Core.ProposeAnnotation. It returns ErrNotServing in place of the index 0.
func (r *Replicator) ProposeAnnotation(term raft.Term, annotation []byte) (index raft.Index, _ error) {
	r.update(func(core *replica.Replica) { index = core.ProposeAnnotation(term, annotation) })
	if index == 0 {
		return 0, ErrNotServing
	}
	return index, nil
}
