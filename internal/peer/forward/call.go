package forward

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
)

const cancellationTimeout = time.Second

// call is the client's state of one request. It belongs to the calling goroutine.
type call struct {
	frameHeader
	pool *sync.Pool
	// buffer holds the request payload, and after the response the return value.
	buffer []byte
	// replies has room for a full window of records and the response.
	replies     chan *reply
	replySignal *scheduler.Signal
	connection  *connection
	batch       uint64 // The batch of connection.writer that holds the request; 0 until it is queued.
	isAnswered  bool
	// hasDeliveryFailed is set once the caller's ResultWriter has returned an error.
	hasDeliveryFailed bool
}

func newCall(pool *sync.Pool, kind frameKind) *call {
	c, found := pool.Get().(*call)
	if !found {
		c = &call{replies: make(chan *reply, windowBytes/chunkBytes+1), replySignal: new(scheduler.Signal)}
	}
	c.kind, c.pool = kind, pool
	return c
}

// release cancels an unanswered call. Only an answered call is reused, because the connection may
// still send on or close the reply channel of any other.
func (c *call) release() {
	switch {
	case c.isAnswered:
		pool := c.pool
		*c = call{buffer: recycleBuffer(c.buffer, ioBufferBytes), replies: c.replies, replySignal: c.replySignal}
		pool.Put(c)
	case c.callID != 0:
		c.connection.unregisterCall(c.callID)
		c.sendCancel()
	}
}

// isPending reports whether the request has been queued and its response has not been read.
func (c *call) isPending() bool { return c.batch != 0 && !c.isAnswered }

func (c *call) sendCancel() {
	if c.isPending() {
		c.connection.writer.sendControlFrame(frameHeader{frameCancel, c.callID}, nil)
	}
}

// roundTrip sends the request and delivers its records to results.
func (c *call) roundTrip(ctx context.Context, connection *connection, results query.ResultWriter) (err error) {
	if len(c.buffer) > query.MaxEncodedRequestBytes {
		return query.NewError(query.ClassLimit, "request of %d bytes exceeds the limit of %d", len(c.buffer), query.MaxEncodedRequestBytes)
	}
	c.connection = connection
	if c.callID, err = connection.registerCall(ctx, c); err == nil {
		header := c.appendLogin(ctx)
		c.batch, err = connection.writer.sendFrame(ctx, header, c.buffer)
	}
	if err != nil {
		return query.NewError(c.kind.classifyFailure(false, ctx.Err() != nil), "request was not sent to the leader: %v", err)
	}
	err = c.receiveReplies(ctx, results)
	if c.kind != frameExecute || c.isAnswered || c.hasDeliveryFailed || ctx.Err() == nil {
		return err
	}
	// A client repeats a write whose outcome is unknown, so after a cancellation or timeout a write waits for the leader's answer.
	c.sendCancel()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancellationTimeout)
	defer cancel()
	return c.receiveReplies(ctx, results)
}

// receiveReplies runs until the response or the first error. It discards records if results is nil.
func (c *call) receiveReplies(ctx context.Context, results query.ResultWriter) (err error) {
	for !c.isAnswered && err == nil {
		next, isOpen, cause := scheduler.Receive(ctx, c.replies, c.replySignal)
		switch {
		case cause != nil:
			return query.NewError(c.kind.classifyFailure(true, true), "no response from the leader: %v", context.Cause(ctx))
		case !isOpen:
			return c.newConnectionError()
		case next.kind == frameRecords:
			err = c.consumeRecords(next.payload, results)
		default:
			err = c.consumeResponse(next.payload, results)
		}
		next.release()
	}
	return err
}

// UnansweredError is the error of a request that may have arrived before the server's process ended.
// It excludes a Client that was only closed, as after a handover.
type UnansweredError struct {
	error
	// Client sent the request.
	Client *Client
}

// Unwrap returns the *query.Error.
func (e UnansweredError) Unwrap() error { return e.error }

func (c *call) newConnectionError() error {
	mayHaveArrived := c.connection.writer.hasStarted(c.batch)
	err := query.NewError(c.kind.classifyFailure(mayHaveArrived, false),
		"connection to the leader ended before its response: %v", *c.connection.failure.Load())
	if mayHaveArrived && (!errors.Is(*c.connection.failure.Load(), net.ErrClosed) || c.connection.client.hasServerEnded.Load()) {
		return UnansweredError{err, c.connection.client}
	}
	return err
}

func (c *call) consumeRecords(records []byte, results query.ResultWriter) error {
	c.buffer = codec.AppendUint(c.buffer[:0], uint64(len(records)))
	c.connection.writer.sendControlFrame(frameHeader{frameCredit, c.callID}, c.buffer)
	return c.replayRecords(records, results)
}

func (c *call) consumeResponse(payload []byte, results query.ResultWriter) error {
	c.isAnswered = true
	reader := codec.NewReader(payload)
	failure := query.ReadError(&reader)
	c.buffer = append(c.buffer[:0], reader.ReadBytes()...)
	err := cmp.Or(reader.Err(), c.replayRecords(reader.ReadFixed(reader.Len()), results))
	if err == nil && failure != nil {
		return failure
	}
	return err
}

func (c *call) replayRecords(records []byte, results query.ResultWriter) error {
	if results == nil {
		return nil
	}
	err := query.Replay(records, results)
	c.hasDeliveryFailed = err != nil
	return err
}

func (c *call) decodeDescription() (*query.Description, error) {
	reader := codec.NewReader(c.buffer)
	description := query.ReadDescription(&reader)
	return description, reader.Finish()
}
