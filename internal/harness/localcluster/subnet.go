package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
)

// All ports are below the ephemeral range, so an outgoing connection never occupies one.
const (
	reservationPort = "4000"
	httpPort        = "4001"
	peerPort        = "4002"
	postgresPort    = "4003"
)

const (
	// hostCount is the number of host addresses in a subnet. Higher addresses are free for proxies.
	hostCount               = 200
	reservationAttemptCount = 20
)

// subnet hands out the addresses of one /24.
type subnet struct {
	prefix string
	// reservation excludes other clusters. The kernel releases it when this process exits.
	reservation net.Listener

	mutex          sync.Mutex
	lastOctet      int
	allocatedHosts map[string]bool
}

// reserveSubnet reserves the subnet with the given prefix, or a random one if prefix is empty.
func reserveSubnet(prefix string) (reserved *subnet, err error) {
	if prefix == "" {
		for attempt := 0; attempt < reservationAttemptCount && reserved == nil; attempt++ {
			reserved, err = reserveSubnet(fmt.Sprintf("127.%d.%d", 1+rand.IntN(254), rand.IntN(256)))
		}
		return reserved, err
	}
	reservation, err := net.Listen("tcp", net.JoinHostPort(prefix+".254", reservationPort))
	if err != nil {
		return nil, fmt.Errorf("reserve subnet %s.0/24, which another local cluster may be using: %w", prefix, err)
	}
	return &subnet{prefix: prefix, reservation: reservation, allocatedHosts: map[string]bool{}}, nil
}

// allocateHost returns the next free address in cyclic order, so released addresses are reused.
func (s *subnet) allocateHost() (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range hostCount {
		s.lastOctet = s.lastOctet%hostCount + 1
		if host := fmt.Sprintf("%s.%d", s.prefix, s.lastOctet); !s.allocatedHosts[host] {
			s.allocatedHosts[host] = true
			return host, checkPortsAreFree(host)
		}
	}
	return "", fmt.Errorf("all %d addresses of subnet %s.0/24 are in use", hostCount, s.prefix)
}

// checkPortsAreFree keeps an unrelated server on host from being taken for one of the nodes.
func checkPortsAreFree(host string) error {
	// A concurrent fork would keep the listener open in the child until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	for _, port := range []string{httpPort, peerPort, postgresPort} {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, port))
		if err != nil {
			return fmt.Errorf("host %s is not free; stop the server on it or choose another subnet: %w", host, err)
		}
		listener.Close()
	}
	return nil
}

func (s *subnet) releaseHost(host string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.allocatedHosts, host)
}

func (s *subnet) release() { s.reservation.Close() }
