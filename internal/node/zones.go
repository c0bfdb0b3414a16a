package node

import (
	"maps"
	"slices"

	"quorate/api"
)

// describeZones returns nil unless every member with a slot has a zone.
func describeZones(members []api.MemberStatus) *api.Zones {
	slotCount, voterCount, voterCounts := 0, 0, map[string]int{}
	for _, member := range members {
		if !member.HasSlot {
			continue
		}
		increment := 0
		if member.IsWorkingVoter() && (member.CatchUp == nil || member.CatchUp.Phase != api.PhaseSnapshot) {
			increment = 1
		}
		slotCount++
		voterCount += increment
		voterCounts[member.Zone] += increment
	}
	if _, hasUnknownZone := voterCounts[""]; hasUnknownZone || slotCount == 0 {
		return nil
	}
	critical := slices.DeleteFunc(slices.Sorted(maps.Keys(voterCounts)), func(zone string) bool {
		return 2*(voterCount-voterCounts[zone]) > slotCount
	})
	return &api.Zones{SurvivesZoneLoss: len(critical) == 0, Critical: critical, VoterCounts: voterCounts}
}
