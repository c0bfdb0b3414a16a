package audit

import (
	"net"
	"sync"
	"time"

	"quorate/internal/service"
)

// clientSet holds pairs of a user and a host, and empties itself after a minute. It is safe for concurrent use.
type clientSet struct {
	mutex     sync.Mutex
	startTime time.Time
	isMember  map[string]bool
}

func (s *clientSet) addClient(client service.Client) (isNew bool) {
	host, _, _ := net.SplitHostPort(client.Address) // All invalid addresses are one host.
	key := client.User + " " + host
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.startTime) >= time.Minute {
		s.startTime, s.isMember = time.Now(), map[string]bool{}
	}
	isNew, s.isMember[key] = !s.isMember[key], true
	return isNew
}
