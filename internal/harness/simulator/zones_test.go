package simulator

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestZones(t *testing.T) {
	runScenarios(t, []scenario{
		{"a takeover prefers the zone of the silent voter", 5, func(s *script, _, _, _ *host) {
			s.assignZones("aabbc" + "abc")
			s.members[4].cutPower()
			s.expectVoterZones("aabbc")
			s.expectTrue(s.members[7].process.state.IsReady, "n8 to be a voter")
		}},
		{"a vacant slot goes to the zone with the fewest voters", 5, func(s *script, _, _, _ *host) {
			s.assignZones("aabcd" + "bcd")
			s.completeRequest(requestRemoval(s.members[4]))
			s.expectVoterZones("aabcd")
		}},
		{"the spread returns after a zone outage", 5, func(s *script, _, _, _ *host) {
			s.assignZones("aabbc" + "a")
			s.members[4].cutPower()
			s.expectVoterZones("aaabb")
			s.startAll()
			s.expectVoterZones("aabbc")
		}},
		{"a resize keeps the spread", 5, func(s *script, _, _, _ *host) {
			s.assignZones("aabbc" + "aa")
			s.completeRequest(requestResize(3))
			s.expectVoterZones("abc")
			s.completeRequest(requestResize(5))
			s.expectVoterZones("aabbc")
		}},
		{"two zones cause no repeated changes", 5, func(s *script, _, _, _ *host) {
			s.assignZones("aaabb" + "ab")
			view := s.checker.view
			s.expectVoterZones("aaabb")
			s.expectTrue(s.checker.view == view, "no change")
		}},
	})
}

// assignZones gives each host one letter of zones, and adds standbys for the remaining letters.
func (s *script) assignZones(zones string) {
	for offset, zone := range zones {
		if offset == len(s.members) {
			s.addNode()
		}
		s.members[offset].killProcess()
		s.members[offset].zone = string(zone)
	}
	s.restoreFullStrength()
	s.runFor(time.Second)
}

func (s *script) expectVoterZones(expected string) {
	s.runFor(5 * time.Second)
	var zones []string
	for _, member := range s.checker.view.Members {
		if member.HasSlot {
			zones = append(zones, member.Addresses.Zone)
		}
	}
	slices.Sort(zones)
	s.expectTrue(strings.Join(zones, "") == expected, "voters in the zones %s, not %s", expected, zones)
}
