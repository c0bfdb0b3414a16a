package client

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"quorate/api"
)

// GetStatus returns the local status of the first node that answers. It needs no quorum. To ask a
// particular node, use a Client with that one URL and DisableLeaderTracking.
func (c *Client) GetStatus(ctx context.Context) (api.Status, error) {
	var status api.Status
	if err := c.send(ctx, c.newStatusCall(&status)); err != nil {
		return api.Status{}, err
	}
	return status, nil
}

// CheckReady returns nil if one of the client's nodes is a committed, caught-up voter in contact
// with a leader. It does not wait for a node to become ready.
func (c *Client) CheckReady(ctx context.Context) error {
	return c.send(ctx, &call{method: http.MethodGet, path: "/readyz", isLocal: true, readResponse: discardBody})
}

// CreateCluster forms a cluster from running, empty nodes. It changes nothing if the cluster exists.
func (c *Client) CreateCluster(ctx context.Context) error {
	return c.send(ctx, &call{
		method: http.MethodPost, path: "/cluster/init", body: []byte("{}"), changesState: true, omitsClusterID: true, readResponse: discardBody,
	})
}

// GetMembers returns the committed membership view, linearizably.
func (c *Client) GetMembers(ctx context.Context) (api.Members, error) {
	return fetchDocument[api.Members](ctx, c, &call{method: http.MethodGet, path: "/cluster/members"})
}

// GetHistory returns the committed membership changes.
func (c *Client) GetHistory(ctx context.Context) ([]api.MembershipEvent, error) {
	return fetchDocument[[]api.MembershipEvent](ctx, c, &call{method: http.MethodGet, path: "/cluster/history"})
}

// ChangeMembers returns once change has committed, or at once if the requested state already holds.
func (c *Client) ChangeMembers(ctx context.Context, change api.MemberChange) error {
	return c.sendChange(ctx, http.MethodPost, "/cluster/members", change)
}

// TransferLeadership makes nodeID the leader, or the most advanced other voter if nodeID is empty.
func (c *Client) TransferLeadership(ctx context.Context, nodeID string) error {
	return c.sendChange(ctx, http.MethodPost, "/cluster/leader", map[string]string{"node_id": nodeID})
}

// VerifyReplicas compares the content of all replicas at one log index.
func (c *Client) VerifyReplicas(ctx context.Context) (api.Verification, error) {
	return fetchDocument[api.Verification](ctx, c, &call{method: http.MethodPost, path: "/cluster/verify"})
}

// ListUsers returns all users.
func (c *Client) ListUsers(ctx context.Context) ([]api.User, error) {
	return fetchDocument[[]api.User](ctx, c, &call{method: http.MethodGet, path: "/cluster/users"})
}

// PutUser creates or updates user. An empty password keeps the current one.
func (c *Client) PutUser(ctx context.Context, user api.User, password string) error {
	return c.sendChange(ctx, http.MethodPut, "/cluster/users", map[string]any{"name": user.Name, "role": user.Role, "password": password})
}

// DeleteUser deletes the user called name.
func (c *Client) DeleteUser(ctx context.Context, name string) error {
	return c.sendChange(ctx, http.MethodDelete, "/cluster/users?name="+url.QueryEscape(name), struct{}{})
}

// sendChange needs no idempotency key, because each change names the state that it asks for.
func (c *Client) sendChange(ctx context.Context, method, path string, document any) error {
	body, err := json.Marshal(document)
	if err != nil {
		return newError(ClassInvalid, "encode request for %s: %w", path, err)
	}
	return c.send(ctx, &call{method: method, path: path, body: body, changesState: true, readResponse: discardBody})
}

func fetchDocument[Document any](ctx context.Context, c *Client, call *call) (Document, error) {
	var document Document
	call.readResponse = newDocumentReader(&document)
	err := c.send(ctx, call)
	return document, err
}

// newDocumentReader returns a call.readResponse that decodes JSON into document.
func newDocumentReader(document any) func(*http.Response) error {
	return func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		if err != nil {
			return err
		}
		return json.Unmarshal(body, document)
	}
}
