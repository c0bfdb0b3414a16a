package transport

import (
	"fmt"
	"net"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
)

// A connection outlives the name lookup or the proxy's route that chose its remote process. That process
// drops the messages for other incarnations without closing the connection, so the outbox must notice.

// routeCheckInterval separates the additional dials of an outbox while its messages name another incarnation.
const routeCheckInterval = time.Second

// recipientTracker compares the recipients of an outbox's messages with the process that it reaches.
type recipientTracker struct {
	// known has the recent incarnations that the outbox has reached or has had a message for.
	known []membership.Incarnation
	// hasMismatch says that a message was for another incarnation than the remote one, and hasNewMismatch
	// that known lacked that incarnation.
	hasMismatch, hasNewMismatch bool
	routeCheckTime              time.Time
}

func (r *recipientTracker) observeRecipient(recipient membership.Incarnation, remote *membership.Process) {
	if recipient != remote.Incarnation() && recipient != (membership.Incarnation{}) {
		r.hasMismatch, r.hasNewMismatch = true, r.addIncarnation(recipient) || r.hasNewMismatch
	}
}

func (r *recipientTracker) addIncarnation(incarnation membership.Incarnation) (isNew bool) {
	if slices.Contains(r.known, incarnation) {
		return false
	}
	r.known = append(r.known[max(0, len(r.known)-membership.MaxMemberCount):], incarnation)
	return true
}

func (r *recipientTracker) clearMismatches() { r.hasMismatch, r.hasNewMismatch = false, false }

// isMisdirectedLocked reports whether a new dial may reach a more suitable process than o.conn does. Messages
// for a predecessor at the same address close it at most once, because the remote process needs the connection too.
func (o *outbox) isMisdirectedLocked() bool {
	isAdvertised := o.conn.remote.Addresses.Peer == o.address
	switch {
	case isAdvertised && !o.recipients.hasMismatch:
		return false
	case o.recipients.hasNewMismatch, o.conn.hasOutdatedRoute.Load(), !isAdvertised && (o.recipients.hasMismatch || o.leadsToMemberLocked()):
		return true
	}
	o.startRouteCheckIfDue()
	host, _, _ := net.SplitHostPort(o.address) // The dial has validated the address.
	return o.transport.resolver.hasMoved(host, o.conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr())
}

// startRouteCheckIfDue finds out with a second connection whether a proxy now leads to another process than o.conn does.
func (o *outbox) startRouteCheckIfDue() {
	if time.Since(o.recipients.routeCheckTime) < routeCheckInterval {
		return
	}
	o.recipients.routeCheckTime = time.Now()
	current := o.conn
	o.transport.goroutines.Go(func() {
		if dialed, err := o.transport.dialMessageConn(o.outboxKey); err == nil {
			current.hasOutdatedRoute.Store(dialed.remote.Incarnation() != current.remote.Incarnation())
			dialed.closeWithNotice()
		}
	})
}

// verifyMemberAddress is VerifyAddress for the outbox of a member. A join address may be an alias.
func (o *outbox) verifyMemberAddress() error {
	o.transport.mutex.Lock()
	defer o.transport.mutex.Unlock()
	if !o.leadsToMemberLocked() {
		return nil
	}
	return VerifyAddress(o.conn.remote, o.address)
}

// VerifyAddress returns an error unless remote, which answered a dial of address, advertises that address.
func VerifyAddress(remote *membership.Process, address string) error {
	if remote.Addresses.Peer != address {
		return fmt.Errorf("address %s leads to node %s, which advertises %s", address, remote.NodeID, remote.Addresses.Peer)
	}
	return nil
}
