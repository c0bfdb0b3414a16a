package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"quorate/api"
)

// clusterIdentity names the cluster that a Client uses. An address identifies no cluster, because a node of
// another one can reuse it.
type clusterIdentity struct{ id, name string }

// recordCluster binds c to the first cluster that answers. It fails if actual is another one.
func (c *Client) recordCluster(actual clusterIdentity) error {
	if err := c.checkClusterName(actual.name); err != nil || actual.id == "" {
		return err
	}
	c.cluster.CompareAndSwap(nil, &actual)
	if expected := c.cluster.Load(); expected.id != actual.id {
		return fmt.Errorf("the node has the cluster ID %q, expected %q", actual.id, expected.id)
	}
	return nil
}

// recordClusterHeaders is recordCluster for a response, which may name no cluster.
func (c *Client) recordClusterHeaders(header http.Header) error {
	id := header.Get(api.ClusterIDHeader)
	name, err := url.QueryUnescape(header.Get(api.ClusterNameHeader))
	if id == "" || err != nil {
		return err
	}
	return c.recordCluster(clusterIdentity{id: id, name: name})
}

func (c *Client) checkClusterName(actual string) error {
	expected := c.options.ClusterName
	if known := c.cluster.Load(); known != nil {
		expected = known.name
	}
	if expected != "" && actual != expected {
		return fmt.Errorf("the node has the cluster name %q, expected %q", actual, expected)
	}
	return nil
}

// newStatusCall reads the status of any node with the expected cluster name, also of an empty one.
func (c *Client) newStatusCall(status *api.Status) *call {
	return &call{method: http.MethodGet, path: "/status", isLocal: true, omitsClusterID: true, readResponse: func(response *http.Response) error {
		*status = api.Status{}
		if err := newDocumentReader(status)(response); err != nil {
			return err
		}
		return c.checkClusterName(status.ClusterName)
	}}
}

// sendAttempt sends call to node, and runs it at most once, in the cluster of c only.
func (c *Client) sendAttempt(ctx context.Context, node *endpoint, call *call) *Error {
	if c.options.ClusterName != "" && c.cluster.Load() == nil {
		if failure := c.adoptCluster(ctx, node, nil); failure != nil {
			return failure
		}
	}
	known := c.cluster.Load()
	failure := c.sendWatchedRequest(ctx, node, call)
	if failure == nil || !node.isListed || failure.Reason != api.ReasonWrongCluster {
		return failure
	}
	// quorate recover and a new bootstrap change the ID and keep the name.
	if c.cluster.Load() == known {
		_ = c.adoptCluster(ctx, node, known) // After an error c.cluster is unchanged, and failure stands.
	}
	// A retrySinceIndex is an index of the former cluster, so Client.send must choose it again.
	if c.cluster.Load() == known || call.isConsumed.Load() || call.retrySinceIndex > 0 {
		return failure
	}
	return c.sendWatchedRequest(ctx, node, call)
}

// adoptCluster replaces previous by the cluster of node, if that has the expected name and previous has ended.
func (c *Client) adoptCluster(ctx context.Context, node *endpoint, previous *clusterIdentity) *Error {
	var status api.Status
	failure := c.sendWatchedRequest(ctx, node, c.newStatusCall(&status))
	if failure != nil || status.ClusterID == "" {
		return failure
	}
	if previous != nil {
		// After a recovery, members of the previous cluster may still run, but they cannot serve.
		probePath := "/livez"
		if api.IsLaterGeneration(status.ClusterID, previous.id) {
			probePath = "/readyz"
		}
		if c.reachesKnownCluster(ctx, probePath) {
			return nil
		}
	}
	if c.cluster.CompareAndSwap(previous, &clusterIdentity{id: status.ClusterID, name: status.ClusterName}) {
		c.lastCommit.Store(&observedCommit{})
	}
	return nil
}

// reachesKnownCluster reports whether probePath succeeds with the cluster ID at any known address. It returns true if ctx ends.
func (c *Client) reachesKnownCluster(ctx context.Context, probePath string) bool {
	candidates := c.router.getCandidates()
	probeErrors := make(chan error, len(candidates))
	for _, candidate := range candidates {
		go func() { probeErrors <- c.sendProbe(candidate, probePath, discardBody) }()
	}
	for range candidates {
		select {
		case <-ctx.Done():
			return true
		case err := <-probeErrors:
			if err == nil {
				return true
			}
		}
	}
	return false
}
