package httpapi

import (
	"time"
)

const leaderHintLifetime = 100 * time.Millisecond

type cachedURL struct {
	url       string
	fetchTime time.Time
}

// findLeaderURL returns "" if this node is the leader or knows none.
func (s *Server) findLeaderURL() string {
	if s.node.IsLeader() {
		return ""
	}
	cached := s.leaderHint.Load()
	// One request renews the entry and then refreshes it. The others use the previous URL meanwhile.
	if time.Since(cached.fetchTime) < leaderHintLifetime || !s.leaderHint.CompareAndSwap(cached, &cachedURL{cached.url, time.Now()}) {
		return cached.url
	}
	refreshed := &cachedURL{fetchTime: time.Now()}
	status := s.node.GetStatus()
	if leader := findMember(&status, status.Leader); leader.NodeID != status.NodeID {
		refreshed.url = s.formatURL(leader.HTTPAddress)
	}
	s.leaderHint.Store(refreshed)
	return refreshed.url
}

// formatURL assumes that all members use TLS or none does.
func (s *Server) formatURL(address string) string {
	switch {
	case address == "":
		return ""
	case s.options.TLSConfig != nil:
		return "https://" + address
	default:
		return "http://" + address
	}
}
