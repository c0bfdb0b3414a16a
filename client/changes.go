package client

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"quorate/api"
)

const (
	// confirmationInterval is the time between the confirmations of FollowChanges.
	confirmationInterval = time.Second
	// feedSilenceTimeout is three of a stream's heartbeats.
	feedSilenceTimeout = 3 * time.Second
)

// CreateSlot makes the cluster retain the changes of slot from now on, and returns it with its position.
func (c *Client) CreateSlot(ctx context.Context, slot api.Slot) (api.Slot, error) {
	body, err := json.Marshal(slot)
	if err != nil {
		return slot, newError(ClassInvalid, "%w", err)
	}
	return fetchDocument[api.Slot](ctx, c, &call{method: http.MethodPost, path: "/changes/slots", body: body, changesState: true})
}

// DropSlot ends the streams of a slot, and frees its changes.
func (c *Client) DropSlot(ctx context.Context, name string) error {
	return c.sendChange(ctx, http.MethodDelete, "/changes/slots?name="+url.QueryEscape(name), struct{}{})
}

// ListSlots returns the slots of all databases, sorted by name.
func (c *Client) ListSlots(ctx context.Context) ([]api.Slot, error) {
	return fetchDocument[[]api.Slot](ctx, c, &call{method: http.MethodGet, path: "/changes/slots"})
}

// ConfirmSlot lets the cluster discard the changes up to position. No stream can start before it afterwards.
func (c *Client) ConfirmSlot(ctx context.Context, name, position string) error {
	return c.sendChange(ctx, http.MethodPost, "/changes/confirm", api.SlotConfirmation{Slot: name, Position: position})
}

// FeedOptions are the parameters of Client.FollowChanges.
type FeedOptions struct {
	Slot string
	// After is the position of the last batch that the consumer has stored. If it is empty, the stream starts with the current
	// rows if HasSnapshot is set, and otherwise at the slot's confirmed position.
	After       string
	HasSnapshot bool
	// DisableConfirmation leaves ConfirmSlot to the caller.
	DisableConfirmation bool
	// IsPlain writes Change.Line as the HTTP API does by default, and leaves the rows and the fills of a Change undecoded.
	IsPlain bool
}

// FollowChanges passes the changes of a slot to handle, in commit order, until ctx ends, handle fails or the cluster refuses the stream.
// An error with api.ReasonPositionLost means that the consumer must start again from a snapshot.
//
// It continues on another node after a failure. If that interrupts a batch, the batch begins again, and handle must discard what it
// has received of it. Once handle has returned from an api.ChangeCommit, the batch counts as stored: it is not repeated, and its
// position is confirmed within a second.
func (c *Client) FollowChanges(ctx context.Context, options FeedOptions, handle func(*Change) error) error {
	follower := &changeFollower{client: c, options: options, handle: handle}
	follower.position.Store(&options.After)
	if !options.DisableConfirmation {
		confirmationContext, stop := context.WithCancel(ctx)
		isStopped := make(chan struct{})
		go func() { defer close(isStopped); follower.confirmRegularly(confirmationContext) }()
		defer func() { stop(); <-isStopped }()
	}
	for failureTime := time.Now(); ; sleepWithJitter(ctx, 4*initialBackoff) {
		call := &call{method: http.MethodGet, path: follower.buildPath(), isSpread: !c.options.DisableReadSpreading, prefersFollower: true}
		call.readResponse = func(response *http.Response) error {
			call.isConsumed.Store(true)
			return follower.readLines(bufio.NewReaderSize(silenceWatcher{response.Body}, readBufferBytes), func() { failureTime = time.Now() })
		}
		err := c.send(ctx, call)
		if follower.handlerError != nil {
			return follower.handlerError
		}
		if failure, _ := errors.AsType[*Error](err); !failure.isTransient() || ctx.Err() != nil || c.options.DisableRetries || time.Since(failureTime) > c.options.RetryTimeout {
			return err
		}
	}
}

// silenceWatcher ends a read from a node that is paused or cut off.
type silenceWatcher struct{ body io.ReadCloser }

func (w silenceWatcher) Read(destination []byte) (int, error) {
	defer time.AfterFunc(feedSilenceTimeout, func() { w.body.Close() }).Stop()
	return w.body.Read(destination)
}

// changeFollower is the state of FollowChanges across connections.
type changeFollower struct {
	client       *Client
	options      FeedOptions
	handle       func(*Change) error
	handlerError error
	// position is that of the last stored batch.
	position atomic.Pointer[string]
}

func (f *changeFollower) buildPath() string {
	path := "/changes?slot=" + url.QueryEscape(f.options.Slot)
	if !f.options.IsPlain {
		path += "&exact"
	}
	if position := *f.position.Load(); position != "" {
		return path + "&after=" + url.QueryEscape(position)
	} else if f.options.HasSnapshot {
		return path + "&snapshot"
	}
	return path
}

// readLines never returns nil, because only a failure ends a stream.
func (f *changeFollower) readLines(source *bufio.Reader, reportProgress func()) error {
	decoder := &changeDecoder{skipsValues: f.options.IsPlain}
	for {
		received, err := decoder.readChange(source)
		if err != nil {
			return err
		}
		if reportProgress(); received.Type == api.ChangeHeartbeat {
			continue
		}
		if f.handlerError = f.handle(received); f.handlerError != nil {
			return newError(ClassCanceled, "handle a change: %w", f.handlerError)
		}
		if received.Type == api.ChangeCommit {
			f.position.Store(new(received.Position))
		}
	}
}

// confirmRegularly ignores a failure. The next confirmation covers it, and the stream reports one that lasts.
func (f *changeFollower) confirmRegularly(ctx context.Context) {
	for confirmed, isLast := "", false; !isLast; {
		sleep(ctx, confirmationInterval)
		attemptContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), confirmationInterval)
		isLast = ctx.Err() != nil
		if position := *f.position.Load(); position != confirmed && f.client.ConfirmSlot(attemptContext, f.options.Slot, position) == nil {
			confirmed = position
		}
		cancel()
	}
}
