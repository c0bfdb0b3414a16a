package service

import (
	"context"
	"encoding/json"
	"errors"
)

// ErrUnknownIncarnation is the error of Relay.RelayCall for a process that is not a member.
var ErrUnknownIncarnation = errors.New("the incarnation is not in the membership view")

// RelayHandler answers a call that another member has relayed.
type RelayHandler func(ctx context.Context, request json.RawMessage) (response any, err error)

// Relay lets an adapter reach the state that its counterpart keeps on another member.
type Relay interface {
	// Incarnation identifies this process in RelayCall.
	Incarnation() string
	// SetRelayHandler sets the receiver of other members' calls.
	SetRelayHandler(handler RelayHandler)
	// RelayCall passes request as JSON to the handler of the member with the given incarnation, at
	// most once, and decodes the answer into response.
	RelayCall(ctx context.Context, incarnation string, request, response any) error
}

// CommitResolver decides the outcome of a Transaction.Commit whose answer was lost.
type CommitResolver interface {
	// ResolveCommit reports whether a commit under idempotencyKey has taken effect. If it has not, it
	// never will. sinceIndex is a log index that had committed before the commit was sent.
	ResolveCommit(ctx context.Context, idempotencyKey string, sinceIndex uint64) (hasCommitted bool, err error)
}
