package membership

import (
	"math"
	"slices"

	"quorate/internal/platform/mutation"
)

const (
	// MaxSlotCount is the largest number of slots in one half of a view.
	MaxSlotCount = 15
	// MaxMemberCount is the largest number of rows in one half of a view.
	MaxMemberCount = 64
)

// AnswerFunc returns the value that an incarnation has acknowledged, such as a log index or a
// round, and whether it has answered at all. The value is 0 if it has not.
type AnswerFunc func(Incarnation) (value uint64, hasAnswered bool)

// ComputeQuorumValue returns the largest value that a quorum in each half of v has acknowledged,
// or 0. With a nil roster only exact quorums count: a majority of the slots, each answered by the
// incarnation in its voter row. With a roster, a cold quorum also counts: intact processes have
// acknowledged the value for a majority of the slots, and a mismatched stand-in has answered for
// each other slot. A further answer never lowers the result.
func (v *View) ComputeQuorumValue(roster Roster, getAnswer AnswerFunc) uint64 {
	value := v.Members.computeQuorumValue(roster, getAnswer)
	if v.IsJoint() {
		value = min(value, v.OldMembers.computeQuorumValue(roster, getAnswer))
	}
	return value
}

// HasQuorum reports whether the incarnations that satisfy hasAnswered form a quorum.
func (v *View) HasQuorum(roster Roster, hasAnswered func(Incarnation) bool) bool {
	return v.ComputeQuorumValue(roster, func(incarnation Incarnation) (uint64, bool) { return encodeAnswer(hasAnswered(incarnation)) }) > 0
}

func encodeAnswer(hasAnswered bool) (uint64, bool) {
	if hasAnswered {
		return 1, true
	}
	return 0, false
}

// ComputeReversalValue returns the largest value that a quorum of the old half of v and a voter of every
// majority of the new half have acknowledged, or 0 if v is not joint. With an even number of new slots, that is
// one voter fewer than a quorum. A nil roster counts exact voters. Any other applies the rules of a cold
// quorum, and only to a change that removes slots.
func (v *View) ComputeReversalValue(roster Roster, getAnswer AnswerFunc) uint64 {
	oldCount, newCount := v.OldMembers.QuorumSize(), v.Members.CountSlots()-v.Members.QuorumSize()+1
	switch {
	case v.IsJoint() && roster == nil:
		return min(v.OldMembers.computeExactValue(oldCount, getAnswer), v.Members.computeExactValue(newCount, getAnswer))
	case v.Members.CountSlots() < v.OldMembers.CountSlots():
		return min(v.OldMembers.computeColdValue(oldCount, roster, getAnswer), v.Members.computeColdValue(newCount, roster, getAnswer))
	}
	return 0
}

// HasReversalQuorum is ComputeReversalValue for the incarnations that satisfy hasAnswered.
func (v *View) HasReversalQuorum(roster Roster, hasAnswered func(Incarnation) bool) bool {
	return v.ComputeReversalValue(roster, func(incarnation Incarnation) (uint64, bool) { return encodeAnswer(hasAnswered(incarnation)) }) > 0
}

func (m Members) computeQuorumValue(roster Roster, getAnswer AnswerFunc) uint64 {
	value := m.computeExactValue(m.QuorumSize(), getAnswer)
	if roster != nil {
		value = max(value, m.computeColdValue(m.QuorumSize(), roster, getAnswer))
	}
	return value
}

func (m Members) computeExactValue(quorumSize int, getAnswer AnswerFunc) uint64 {
	values := make([]uint64, 0, MaxSlotCount)
	for index := range m {
		if member := &m[index]; member.Role == RoleVoter || mutation.IsEnabled(mutation.CountLearners) {
			value, _ := getAnswer(member.Incarnation)
			values = append(values, value)
		}
	}
	if len(values) < quorumSize {
		return 0
	}
	slices.Sort(values)
	return values[len(values)-quorumSize]
}

func (m Members) computeColdValue(quorumSize int, roster Roster, getAnswer AnswerFunc) uint64 {
	limit, intactValues := uint64(math.MaxUint64), make([]uint64, 0, MaxSlotCount)
	for index := range m {
		member := &m[index]
		if !member.HasSlot {
			continue
		}
		value, isIntact := getAnswer(member.Incarnation)
		hasConsent := false
		if standIn := roster.FindProcess(member.NodeID); standIn != nil {
			standInValue, hasAnswered := getAnswer(standIn.Incarnation())
			if hasConsent = hasAnswered && !standIn.IsIntact(member); hasAnswered && !hasConsent {
				value, isIntact = max(value, standInValue), true
			}
		}
		if isIntact {
			intactValues = append(intactValues, value)
		}
		isWaived := !isIntact && mutation.IsEnabled(mutation.ColdWithoutAllSlots) ||
			isIntact && mutation.IsEnabled(mutation.ColdCommitOnMajority)
		if !hasConsent && !isWaived {
			limit = min(limit, value)
		}
	}
	spareCount := len(intactValues) - quorumSize
	if spareCount < 0 && (len(intactValues) == 0 || !mutation.IsEnabled(mutation.ColdWithoutIntactMajority)) {
		return 0
	}
	slices.Sort(intactValues)
	return min(limit, intactValues[max(spareCount, 0)])
}
