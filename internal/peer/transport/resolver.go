package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// lookupTimeout lets the system's resolver try every name server, for 5 s each by default.
	lookupTimeout = time.Minute
	// refreshTimeout is how long a running lookup delays the dials of a host whose addresses are known.
	refreshTimeout = 50 * time.Millisecond
	// The interval between two lookups of a host doubles with each failure.
	minLookupInterval = 125 * time.Millisecond
	maxLookupInterval = 2 * time.Second
	// maxHostCount bounds the cache, which is emptied when it is full.
	maxHostCount = 4096
)

// resolver looks up host names independently of the dials that need them, and keeps the last answer
// for each. The handshake identifies the process at an outdated address, and the outbox then dials again.
type resolver struct {
	ctx        context.Context // Its end cancels the lookups.
	lookupHost func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mutex sync.Mutex // Guards hosts and its values.
	hosts map[string]*hostRecord
}

type hostRecord struct {
	// addresses is the result of the last successful lookup, and err that of the last finished one.
	addresses []netip.Addr
	err       error
	// done is nil unless a lookup, which began at startedAt, is running.
	done                    chan struct{}
	startedAt, nextLookupAt time.Time
	interval                time.Duration
}

func newResolver(ctx context.Context) *resolver {
	return &resolver{ctx: ctx, lookupHost: net.DefaultResolver.LookupNetIP, hosts: map[string]*hostRecord{}}
}

// resolveHost returns the last known addresses of host, also with the error of a later lookup.
func (r *resolver) resolveHost(ctx context.Context, host string) ([]netip.Addr, error) {
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}, nil
	}
	record := r.refreshRecord(host)
	if record.done == nil {
		return record.addresses, record.err
	}
	var refreshExpired <-chan time.Time
	if len(record.addresses) > 0 {
		refreshExpired = time.After(refreshTimeout - time.Since(record.startedAt))
	}
	select {
	case <-record.done:
		record = r.refreshRecord(host)
	case <-refreshExpired:
	case <-ctx.Done():
		record.err = fmt.Errorf("look up %s: no name server has answered: %w", host, ctx.Err())
	}
	return record.addresses, record.err
}

// hasMoved reports whether the last answer for host lacks ipAddress. It starts a lookup, but does not wait for it.
func (r *resolver) hasMoved(host string, ipAddress netip.Addr) bool {
	if _, err := netip.ParseAddr(host); err == nil {
		return false
	}
	addresses := r.refreshRecord(host).addresses
	return len(addresses) > 0 && !slices.ContainsFunc(addresses, func(listed netip.Addr) bool { return listed.Unmap() == ipAddress.Unmap() })
}

// refreshRecord starts a lookup of host if one is due, and returns a copy of its record.
func (r *resolver) refreshRecord(host string) hostRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.hosts[host]
	if record == nil {
		if len(r.hosts) >= maxHostCount {
			clear(r.hosts)
		}
		record = &hostRecord{}
		r.hosts[host] = record
	}
	if now := time.Now(); record.done == nil && !now.Before(record.nextLookupAt) {
		record.done, record.startedAt = make(chan struct{}), now
		go r.runLookup(host, record)
	}
	return *record
}

func (r *resolver) runLookup(host string, record *hostRecord) {
	ctx, cancel := context.WithTimeout(r.ctx, lookupTimeout)
	defer cancel()
	addresses, err := r.lookupHost(ctx, "ip", host)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		record.addresses, record.interval = addresses, 0
	}
	record.interval = min(max(2*record.interval, minLookupInterval), maxLookupInterval)
	close(record.done)
	record.err, record.done, record.nextLookupAt = err, nil, time.Now().Add(record.interval)
}
