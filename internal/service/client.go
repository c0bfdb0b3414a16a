package service

import (
	"context"

	"quorate/api"
)

// Values of Client.Protocol.
const (
	ProtocolHTTP     = "http"
	ProtocolPostgres = "postgres"
	ProtocolHrana    = "libsql"
)

// Client identifies the sender of a request. An adapter attaches one to the context of every call,
// and may change its fields between calls. The strings must not alias a reused buffer.
type Client struct {
	Protocol, Address string
	// User is empty if the protocol named none. Role is empty if the node needs no credentials.
	User string
	Role api.Role
	// Cancel, if set, ends the context of the current call. It spares each call a context of its own.
	Cancel context.CancelFunc
}

type clientKey struct{}

// WithClient returns a context that carries client.
func WithClient(ctx context.Context, client *Client) context.Context {
	return context.WithValue(ctx, clientKey{}, client)
}

// GetClient returns a copy of the client of ctx, or the zero Client for the node's own requests.
func GetClient(ctx context.Context) Client {
	if client, found := ctx.Value(clientKey{}).(*Client); found {
		return *client
	}
	return Client{}
}
