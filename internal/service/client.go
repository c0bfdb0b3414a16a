package service

import (
	"context"

	"github.com/zeebo/xxh3"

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
	// VerifierDigest is ComputeVerifierDigest of the verifier that authenticated User, or AnonymousDigest.
	// It is 0 for the node's own requests.
	VerifierDigest uint64
	// LockHolderID, if not 0, identifies a LockHolder. A write or commit fails unless that still has its locks.
	LockHolderID uint64
	// Cancel, if set, ends the context of the current call. It spares each call a context of its own.
	Cancel context.CancelFunc
}

// AnonymousDigest is the Client.VerifierDigest of a client that needed no credentials.
const AnonymousDigest = 1

// ComputeVerifierDigest returns a hash of verifier that exceeds AnonymousDigest.
func ComputeVerifierDigest(verifier string) uint64 {
	return max(xxh3.HashString(verifier), AnonymousDigest+1)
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
