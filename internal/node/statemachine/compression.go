package statemachine

import (
	"net"
	"slices"

	"quorate/internal/consensus/placement"
	"quorate/internal/storage/changeset"
)

// newEncoder returns an encoder that compresses large changes further while that can spare a link.
func (m *Machine) newEncoder() *changeset.Encoder {
	return &changeset.Encoder{ShouldBundle: func() bool {
		assessment := m.replicator.GetAssessment()
		return hasCapacity(assessment) && slices.ContainsFunc(assessment.Members, func(member placement.Member) bool {
			return len(assessment.Members) > 1 && !isLoopbackAddress(member.PeerAddress)
		})
	}}
}

// hasCapacity reports whether the node that made assessment has processor time to spare.
func hasCapacity(assessment *placement.Assessment) bool {
	return assessment.Self == nil || assessment.Self.HasCapacity
}

func isLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address) // An invalid address has no host.
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
