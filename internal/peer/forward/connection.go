package forward

import (
	"bufio"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"quorate/internal/platform/codec"
	"quorate/internal/platform/scheduler"
)

// reply is a received frameRecords or frameResponse.
type reply struct {
	kind    frameKind
	payload []byte
}

var replyPool = sync.Pool{New: func() any { return new(reply) }}

func (r *reply) release() {
	r.payload = recycleBuffer(r.payload, ioBufferBytes)
	replyPool.Put(r)
}

// connection is the client's end of one stream. It is never reused after a failure.
type connection struct {
	// dialed is set once either writer or failure is set.
	dialed scheduler.Event
	writer *frameWriter
	// failure is set once, under mutex, after writer has been closed.
	failure atomic.Pointer[error]
	client  *Client
	// ctx ends with the connection or its client.
	ctx    context.Context
	cancel context.CancelFunc

	mutex      sync.Mutex
	lastCallID uint64
	// calls holds the unanswered calls. Only run sends on or closes their reply channels.
	calls map[uint64]*call
}

func newConnection(client *Client) *connection {
	ctx, cancel := context.WithCancel(client.ctx)
	return &connection{client: client, ctx: ctx, cancel: cancel, calls: make(map[uint64]*call)}
}

// run dials and then delivers replies, until the stream breaks or ctx ends.
func (c *connection) run(ctx context.Context, dial DialFunc) {
	c.client.dialCount.Add(1)
	conn, err := dial(ctx)
	c.client.dialCount.Add(-1)
	if err != nil {
		c.failCalls(err)
		c.dialed.Set()
		return
	}
	c.writer = newFrameWriter(conn)
	c.dialed.Set()
	go c.writer.run()
	defer context.AfterFunc(ctx, c.writer.close)()
	runTask(scheduler.PriorityPeer, func() { err = c.deliverReplies(newStreamReader(conn)) })
	c.writer.close()
	c.failCalls(err)
}

// deliverReplies never waits for a caller: flow control keeps room in every reply channel.
func (c *connection) deliverReplies(reader *bufio.Reader) error {
	for {
		next := replyPool.Get().(*reply)
		header, payload, err := readFrame(reader, next.payload)
		if err != nil {
			return err
		}
		if header.kind == frameHeartbeat {
			next.release()
			continue
		}
		if header.kind != frameRecords && header.kind != frameResponse {
			return fmt.Errorf("%w: frame kind %d is not a reply", codec.ErrMalformed, header.kind)
		}
		next.kind, next.payload = header.kind, payload
		c.mutex.Lock()
		pending := c.calls[header.callID]
		if header.kind == frameResponse {
			delete(c.calls, header.callID)
		}
		c.mutex.Unlock()
		switch {
		case pending == nil:
			next.release()
		case len(pending.replies) == cap(pending.replies):
			return fmt.Errorf("call %d received more than its window of %d bytes", header.callID, windowBytes)
		default:
			signal := pending.replySignal // The caller may reset pending as soon as it has the response.
			pending.replies <- next
			signal.Notify()
		}
	}
}

func (c *connection) failCalls(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failure.Store(&err)
	for _, pending := range c.calls {
		close(pending.replies)
		pending.replySignal.Notify()
	}
	c.calls = nil
	c.cancel()
}

// registerCall waits for the dial and returns the ID of a new call.
func (c *connection) registerCall(ctx context.Context, pending *call) (uint64, error) {
	_ = c.dialed.Wait(ctx) // Its error is that of ctx.
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if failure := c.failure.Load(); failure != nil {
		return 0, *failure
	}
	c.lastCallID++
	c.calls[c.lastCallID] = pending
	return c.lastCallID, nil
}

func (c *connection) unregisterCall(callID uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.calls, callID)
}
