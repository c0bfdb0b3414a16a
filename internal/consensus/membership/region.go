package membership

import (
	"slices"
	"strings"
)

// RegionSeparator follows the region in Addresses.Zone. A release before 0.6.0 sees only another zone.
const RegionSeparator = "/"

// GetRegion returns "" for a zone without a region, which counts as one more region.
func (a Addresses) GetRegion() string {
	if region, _, hasRegion := strings.Cut(a.Zone, RegionSeparator); hasRegion {
		return region
	}
	return ""
}

// IsReplica reports whether the region of member has no slot in m. The role is derived, so that no flag or row must change
// when the slots move to another region.
func (m Members) IsReplica(member *Member) bool {
	if member.HasSlot {
		return false
	}
	region := member.Addresses.GetRegion()
	return !slices.ContainsFunc(m, func(holder Member) bool { return holder.HasSlot && holder.Addresses.GetRegion() == region })
}

func (m Members) hasReplica(incarnation Incarnation) bool {
	member := m.FindIncarnation(incarnation)
	return member != nil && m.IsReplica(member)
}

// HasSettledReplica reports whether incarnation is a replica in every half of v.
func (v *View) HasSettledReplica(incarnation Incarnation) bool {
	return v.Members.hasReplica(incarnation) && (!v.IsJoint() || v.OldMembers.hasReplica(incarnation))
}

// PermitsReads reports whether incarnation may execute reads on its own database.
func (v *View) PermitsReads(incarnation Incarnation) bool {
	return v.HasSettledVoter(incarnation) || v.HasSettledReplica(incarnation)
}
