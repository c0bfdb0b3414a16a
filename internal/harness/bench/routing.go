package bench

import (
	"time"

	"quorate/api"
	"quorate/internal/harness/workload/generator"
)

// The values of SystemOptions.Routing.
const (
	RoutingLeader    = "leader"
	RoutingFollowers = "followers"
	// RoutingSpread gives each ready voter an equal share of the connections.
	RoutingSpread = "spread"
	// RoutingSpreadReads is RoutingSpread for reads and RoutingLeader for writes.
	RoutingSpreadReads = "spread-reads"
)

const maximumSilenceTimeout = 2 * time.Second

// ListRoutings returns the names that SystemOptions.Routing accepts.
func ListRoutings() []string {
	return []string{RoutingLeader, RoutingFollowers, RoutingSpread, RoutingSpreadReads}
}

// routers holds the routers of one protocol.
type routers struct {
	// selected follows SystemOptions.Routing, and leader follows RoutingLeader.
	selected, leader generator.Router
}

// probeTimer derives the timeout of a liveness probe from the earlier round trips, with the
// weights of TCP's retransmission timer and the factor and bounds of the Go client.
type probeTimer struct{ mean, deviation time.Duration }

func (p *probeTimer) addRoundTrip(roundTrip time.Duration) {
	p.deviation += ((roundTrip - p.mean).Abs() - p.deviation) / 4
	p.mean += (roundTrip - p.mean) / 8
}

func (p *probeTimer) getTimeout() time.Duration {
	return min(max(3*(p.mean+4*p.deviation), generator.MinimumSilenceTimeout), maximumSilenceTimeout)
}

// isReadyVoterLocked reports whether the member's own process answers as a ready voter.
func (t *leaderTracker) isReadyVoterLocked(member api.MemberStatus) bool {
	status := t.statuses[member.HTTPAddress]
	return member.Role == api.MemberVoter && status.Ready && status.Incarnation == member.Incarnation
}

func (t *leaderTracker) buildRouteLocked(routing, protocol string) (route generator.Route) {
	for _, member := range t.leaderStatus.Members {
		address, isLeader := getAddress(member, protocol), member.NodeID == t.leaderStatus.NodeID
		if t.isSilent[member.HTTPAddress] {
			route.Silent = append(route.Silent, address)
		}
		if member.Role == api.MemberVoter || isLeader {
			route.Fallback = append(route.Fallback, address)
		}
		switch {
		case routing == RoutingLeader:
			if isLeader && t.hasLeader {
				route.Preferred = []string{address}
			}
		case !member.HasSlot || routing == RoutingFollowers && isLeader:
		case t.isReadyVoterLocked(member):
			route.Preferred, route.Shares = append(route.Preferred, address), append(route.Shares, t.leaderStatus.GetClientShare(member.NodeID))
		default: // The empty element keeps the other members' connections where they are.
			route.Preferred, route.Shares = append(route.Preferred, ""), append(route.Shares, 1)
		}
	}
	// No server can answer without a majority, and the likely cause is a pause of this process or its host.
	if 2*len(route.Silent) > len(t.leaderStatus.Members) {
		route.Silent = nil
	}
	return route
}

func getAddress(member api.MemberStatus, protocol string) string {
	if protocol == ProtocolHTTP {
		return member.HTTPAddress
	}
	return member.PostgresAddress
}
