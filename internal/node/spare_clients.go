package node

import (
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
)

const spareDialInterval = 500 * time.Millisecond

// spareClients keeps forwarding streams open to each voter that could lead next, so that no request waits for a
// handshake after an election. Only followState uses it.
type spareClients struct {
	*subsystems
	clients map[peerTarget]*forward.Client
}

// takeClient returns a client of leader, which the caller must close.
func (s *spareClients) takeClient(leader *membership.Process) *forward.Client {
	target := peerTarget{leader.Incarnation(), leader.Addresses.Peer}
	if client := s.clients[target]; client != nil && !client.IsDialing() { // A dial that began during a partition may take seconds.
		delete(s.clients, target)
		return client
	}
	return s.newPeerClient(target.address, target.incarnation)
}

// connectVoters closes the clients of all other processes.
func (s *spareClients) connectVoters(state *replicator.State) {
	connected := map[peerTarget]*forward.Client{}
	for _, member := range state.LatestView.Members {
		if !state.IsMember || member.Role != membership.RoleVoter || member.NodeID == s.self.NodeID || string(member.NodeID) == getLeaderID(&state.State) {
			continue
		}
		target := peerTarget{member.Incarnation, member.Addresses.Peer}
		if connected[target] = s.clients[target]; connected[target] == nil {
			connected[target] = s.newPeerClient(target.address, target.incarnation)
		}
		connected[target].Connect()
		delete(s.clients, target)
	}
	s.closeClients()
	s.clients = connected
}

func (s *spareClients) closeClients() {
	for _, client := range s.clients {
		client.Close()
	}
}
