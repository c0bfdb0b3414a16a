package statemachine

import (
	"net"
	"slices"

	"quorate/internal/consensus/placement"
	"quorate/internal/storage/changeset"
)

// maxBundlingUtilizationPercent is the processor load up to which a leader compresses further. Its other measurements do not count,
// because a saturated link makes them worse.
const maxBundlingUtilizationPercent = 80

// newEncoder returns an encoder that compresses large changes further while that can spare a link.
func (m *Machine) newEncoder() *changeset.Encoder {
	return &changeset.Encoder{ShouldBundle: func() bool {
		assessment := m.replicator.GetAssessment()
		return m.options.AlwaysBundles || assessment.Self != nil && assessment.Self.UtilizationPercent < maxBundlingUtilizationPercent &&
			slices.ContainsFunc(assessment.Members, func(member placement.Member) bool {
				return member.Incarnation != assessment.Self.Incarnation && !isLoopbackAddress(member.PeerAddress)
			})
	}}
}

func isLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address) // An invalid address has no host.
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
