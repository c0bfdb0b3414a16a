package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/platform/mutation"
)

// ErrInvalidView is wrapped by every error of View.Validate.
var ErrInvalidView = errors.New("invalid membership view")

// Role says whether a member counts in exact quorums. The constants are persisted and cannot change.
type Role uint8

// The roles.
const (
	RoleLearner Role = iota
	RoleVoter
)

// String returns "voter" or "learner".
func (r Role) String() string {
	if r == RoleVoter {
		return "voter"
	}
	return "learner"
}

// Member is one row of a view.
type Member struct {
	NodeID NodeID
	// Incarnation is zero only in the old half of the first view.
	Incarnation Incarnation
	Addresses   Addresses
	Role        Role
	// HasSlot says that the row counts toward the quorum size. A learner without a slot is a
	// standby. Invariant: every voter has a slot.
	HasSlot bool
}

// Members is one half of a view. Invariant: node IDs ascend strictly.
type Members []Member

// View is the membership as of a log index. It takes effect on append and is then immutable.
// The zero View is that of an empty log.
type View struct {
	ClusterID ClusterID
	// Index is the log index of the entry that holds the view.
	Index   uint64
	Members Members
	// OldMembers is empty unless the view is joint.
	OldMembers Members
	// TargetVoterCount is 1 only for a standalone node.
	TargetVoterCount int
	// Removed lists the node IDs that cannot join until they are readmitted.
	Removed []NodeID
	// InitialClusterVersion is the newest cluster version that all founding members supported. It is 0 if
	// one of them ran a release before 0.5.0.
	InitialClusterVersion uint64
	// ReplacedIDs names the clusters in whose place an operator created this one. See Fence.
	ReplacedIDs []ClusterID
	// Timelines are the last ones of the log, oldest first. Each is the parent of the next.
	Timelines []Timeline
	// ChangedAt is the leader's wall time at the change, and Reason its cause.
	ChangedAt time.Time
	Reason    string
}

// FindMember returns a pointer to the row of nodeID, or nil.
func (m Members) FindMember(nodeID NodeID) *Member {
	for index := range m {
		if m[index].NodeID == nodeID {
			return &m[index]
		}
	}
	return nil
}

// FindIncarnation returns a pointer to the row that names incarnation, or nil.
func (m Members) FindIncarnation(incarnation Incarnation) *Member {
	for index := range m {
		if m[index].Incarnation == incarnation {
			return &m[index]
		}
	}
	return nil
}

// HasVoter reports whether a voter row names incarnation.
func (m Members) HasVoter(incarnation Incarnation) bool {
	member := m.FindIncarnation(incarnation)
	return member != nil && member.Role == RoleVoter
}

// CountSlots returns the number of rows that have a slot.
func (m Members) CountSlots() int {
	slotCount := 0
	for index := range m {
		if m[index].HasSlot {
			slotCount++
		}
	}
	return slotCount
}

// QuorumSize returns the majority of the slots.
func (m Members) QuorumSize() int { return m.CountSlots()/2 + 1 }

// IsJoint reports whether a quorum needs both halves of v.
func (v *View) IsJoint() bool { return len(v.OldMembers) > 0 }

// IsStandalone reports whether v belongs to a one-node database that cannot grow.
func (v *View) IsStandalone() bool { return v.TargetVoterCount == 1 }

// IsRemoved reports whether nodeID was removed and not readmitted.
func (v *View) IsRemoved(nodeID NodeID) bool { return slices.Contains(v.Removed, nodeID) }

// HasIncarnation reports whether a row in either half names incarnation.
func (v *View) HasIncarnation(incarnation Incarnation) bool {
	return v.Members.FindIncarnation(incarnation) != nil || v.OldMembers.FindIncarnation(incarnation) != nil
}

// HasSettledVoter reports whether incarnation is a voter in every half of v.
func (v *View) HasSettledVoter(incarnation Incarnation) bool {
	return v.Members.HasVoter(incarnation) && (!v.IsJoint() || v.OldMembers.HasVoter(incarnation))
}

// HasSlot reports whether nodeID has a slot in either half of v.
func (v *View) HasSlot(nodeID NodeID) bool {
	for member := range v.AllRows {
		if member.NodeID == nodeID && member.HasSlot {
			return true
		}
	}
	return false
}

// CountIntactSlots returns the number of halves of v in which a slot names an incarnation of process.
func (v *View) CountIntactSlots(process *Process) int {
	slotCount := 0
	for member := range v.AllRows {
		if member.HasSlot && slices.Contains(process.Lineage, member.Incarnation) {
			slotCount++
		}
	}
	return slotCount
}

// AllowsColdStart is false for the one-slot view of a recovered cluster: no other node could object
// to an old image of it, so only its exact incarnation may lead.
func (v *View) AllowsColdStart() bool {
	return v.IsStandalone() || v.Members.CountSlots() > 1 || mutation.IsEnabled(mutation.ColdWithOneSlot)
}

// AllRows iterates over the rows of the new half and then those of the old half.
func (v *View) AllRows(yield func(*Member) bool) {
	for _, half := range [...]Members{v.Members, v.OldMembers} {
		for index := range half {
			if !yield(&half[index]) {
				return
			}
		}
	}
}

// CloneFinal returns a mutable copy of v without the old half.
func (v *View) CloneFinal() *View {
	next := *v
	next.Members, next.OldMembers, next.Removed = slices.Clone(v.Members), nil, slices.Clone(v.Removed)
	return &next
}

// SetMember inserts member or replaces the row with its node ID. v must not be in a log yet.
func (v *View) SetMember(member Member) {
	v.DeleteMember(member.NodeID)
	v.Members = append(v.Members, member)
	slices.SortFunc(v.Members, func(a, b Member) int { return cmp.Compare(a.NodeID, b.NodeID) })
}

// DeleteMember deletes the row of nodeID, if there is one. v must not be in a log yet.
func (v *View) DeleteMember(nodeID NodeID) {
	v.Members = slices.DeleteFunc(v.Members, func(member Member) bool { return member.NodeID == nodeID })
}

// Validate returns an error that wraps ErrInvalidView if v violates an invariant.
func (v *View) Validate() error {
	err := v.Members.validateRows()
	if err == nil && v.IsJoint() {
		err = v.OldMembers.validateRows()
	}
	if err != nil {
		return fmt.Errorf("%w at index %d: %w", ErrInvalidView, v.Index, err)
	}
	return nil
}

func (m Members) validateRows() error {
	if slotCount := m.CountSlots(); slotCount == 0 || slotCount > MaxSlotCount {
		return fmt.Errorf("slot count %d is outside 1 to %d", slotCount, MaxSlotCount)
	}
	for index, member := range m {
		switch {
		case member.NodeID == "" || index > 0 && member.NodeID <= m[index-1].NodeID:
			return fmt.Errorf("node ID %q is empty, repeated or out of order", member.NodeID)
		case member.Role > RoleVoter || member.Role == RoleVoter && !member.HasSlot:
			return fmt.Errorf("node %q has role %d with HasSlot %t", member.NodeID, member.Role, member.HasSlot)
		}
	}
	return nil
}

// NewVoter returns a voter row for process.
func NewVoter(process *Process) Member {
	member := NewLearner(process, true)
	member.Role = RoleVoter
	return member
}

// NewLearner returns a learner row for process.
func NewLearner(process *Process, hasSlot bool) Member {
	return Member{NodeID: process.NodeID, Incarnation: process.Incarnation(), Addresses: process.Addresses, HasSlot: hasSlot}
}
