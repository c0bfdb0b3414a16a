package client

import (
	"context"
	"net/http"
	"time"

	"quorate/api"
)

const (
	discoveryInterval      = 5 * time.Second
	readinessCheckInterval = 500 * time.Millisecond
)

// sendProbe sends one request that any running node answers at once. No caller's context limits it.
func (c *Client) sendProbe(node *endpoint, path string, readResponse func(*http.Response) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), maxSilenceTimeout)
	defer cancel()
	return c.exchangeMessages(ctx, node, &call{method: http.MethodGet, path: path, isProbe: true, readResponse: readResponse})
}

// startDiscoveryIfDue asks source for the addresses of the voters, in the background.
func (c *Client) startDiscoveryIfDue(source *endpoint) {
	if c.options.DisableLeaderTracking || c.options.DisableRetries || !c.discovery.claimIfDue(discoveryInterval) {
		return
	}
	go func() {
		var status api.Status
		if c.sendProbe(source, "/status", newDocumentReader(&status)) != nil || !status.Ready {
			return
		}
		var addresses []string
		for _, member := range status.Members {
			if member.Role == api.MemberVoter {
				addresses = append(addresses, member.HTTPAddress)
			}
		}
		if c.recordCluster(clusterIdentity{id: status.ClusterID, name: status.ClusterName}) == nil {
			c.router.setVoters(source, addresses)
		}
	}()
}

// startReadinessCheckIfDue clears suspect.isSuspect in the background if its node is ready.
func (c *Client) startReadinessCheckIfDue(suspect *endpoint) {
	if !suspect.readinessCheck.claimIfDue(readinessCheckInterval) {
		return
	}
	go func() {
		if c.sendProbe(suspect, "/readyz", discardBody) == nil {
			suspect.isSuspect.Store(false)
		}
	}()
}
