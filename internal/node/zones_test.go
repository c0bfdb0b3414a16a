package node

import (
	"strings"
	"testing"

	"quorate/api"
)

func TestDescribeZonesListsZonesThatTheQuorumNeeds(t *testing.T) {
	const unknown = "unknown"
	// Each member is ZONE or ZONE:CONDITION.
	for members, expected := range map[string]string{
		"a a b b c":                "",
		"a a a b c":                "a",
		"a b":                      "a b",
		"a a b b c:silent":         "a b",
		"a a b b c:snapshot":       "a b",
		"a a b b:learner c":        "a",
		"a b c a:standby :standby": "",
		"a b :voter":               unknown,
		"":                         unknown,
	} {
		var statuses []api.MemberStatus
		for member := range strings.FieldsSeq(members) {
			zone, condition, _ := strings.Cut(member, ":")
			row := api.Member{Zone: zone, Role: api.MemberVoter, HasSlot: condition != "standby"}
			if condition == "learner" || condition == "standby" {
				row.Role = api.MemberLearner
			}
			statuses = append(statuses, api.MemberStatus{Member: row, Reachable: condition != "silent"})
			if condition == api.PhaseSnapshot {
				statuses[len(statuses)-1].CatchUp = &api.CatchUp{Phase: condition}
			}
		}
		actual, zones := unknown, describeZones(statuses)
		if zones != nil {
			actual = strings.Join(zones.Critical, " ")
		}
		if actual != expected || zones != nil && zones.SurvivesZoneLoss != (expected == "") {
			t.Errorf("members %q: zones = %+v, expected critical zones %q", members, zones, expected)
		}
	}
}
