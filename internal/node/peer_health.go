package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/peer/transport"
	"quorate/internal/platform/timeutil"
	"quorate/internal/security"
)

const (
	certificateWarningPeriod = 14 * 24 * time.Hour
	certificateCheckInterval = 10 * time.Minute
)

// addDialErrors adds a sentence to explanation for each member to which this node cannot connect. Without
// a leader it covers the join addresses too, and puts a refused handshake or a failed name server first.
func (n *Node) addDialErrors(explanation string, state *raft.State) string {
	addresses := n.listPeerAddresses(state.LatestView)
	if state.Leader == nil {
		addresses = append(addresses, n.config.Join...)
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		err := n.transport.GetDialError(address)
		lookupErr, isLookupErr := errors.AsType[*net.DNSError](err)
		if state.Leader == nil && (errors.Is(err, transport.ErrRefused) || isLookupErr && !lookupErr.IsNotFound) {
			return fmt.Sprintf("Correct this first: peer %s: %v. %s", address, err, explanation)
		}
		if err != nil {
			explanation += fmt.Sprintf(" Peer %s: %v.", address, err)
		}
	}
	return explanation
}

// getPeerCertificateValidity covers the CAs of the certificate too. It returns zero times if peers do not use TLS.
func (n *Node) getPeerCertificateValidity() (notBefore, notAfter time.Time) {
	if n.config.PeerTLS != nil {
		if certificate, err := n.config.PeerTLS.GetCertificate(nil); err == nil {
			expiring := security.FindExpiringCertificate(certificate, n.config.PeerCAFile)
			return expiring.NotBefore, expiring.NotAfter
		}
	}
	return time.Time{}, time.Time{}
}

// monitorPeerCertificate warns during the last certificateWarningPeriod of the peer certificate, or
// during the last quarter of a short-lived one.
func (n *Node) monitorPeerCertificate(ctx context.Context) {
	for isRunning := n.config.PeerTLS != nil; isRunning; isRunning = timeutil.Sleep(ctx, certificateCheckInterval) {
		notBefore, notAfter := n.getPeerCertificateValidity()
		if time.Until(notAfter) < min(certificateWarningPeriod, notAfter.Sub(notBefore)/4) {
			n.config.Logger.Warn("renew --peer-cert-file or its CA: no peer connection can be opened after it expires", "expires_at", notAfter)
		}
	}
}
