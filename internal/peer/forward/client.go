package forward

import (
	"bytes"
	"context"
	"encoding/json"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/service"
)

// DialFunc opens a stream whose other end is passed to Serve. It must return once ctx ends.
type DialFunc func(ctx context.Context) (net.Conn, error)

// Client is the service.Database of one remote leader. It dials on demand and never repeats a request.
//
// When a connection fails, a write, commit or Call that may have been sent fails with
// query.ClassOutcomeUnknown. Any other call fails with query.ClassUnavailable, and its transaction is
// suspended. A read may have delivered rows by then.
type Client struct {
	dial   DialFunc
	ctx    context.Context
	cancel context.CancelFunc
	// connections[0] carries the large requests, so that they do not delay the others.
	connections    []atomic.Pointer[connection]
	callPool       sync.Pool
	hasServerEnded atomic.Bool
	dialCount      atomic.Int32

	// mutex orders the start of a connection with Close.
	mutex      sync.Mutex
	goroutines sync.WaitGroup
}

var _ service.Database = (*Client)(nil)

// NewClient returns a Client that spreads calls over connectionCount streams, which must be
// positive, and opens one more for large requests.
func NewClient(dial DialFunc, connectionCount int) *Client {
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{dial: dial, ctx: ctx, cancel: cancel, connections: make([]atomic.Pointer[connection], connectionCount+1)}
}

// ReportServerEnd states that the server's process has ended, which Close may otherwise hide from the calls.
func (c *Client) ReportServerEnd() { c.hasServerEnded.Store(true) }

// Close fails the calls in flight and all later ones as a broken connection does.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.goroutines.Wait()
}

// Connect starts to dial each stream for small requests that is not open, so that no call has to.
func (c *Client) Connect() {
	for index := 1; index < len(c.connections); index++ {
		c.getConnection(index)
	}
}

// IsDialing reports whether a call could have to wait for a dial that has already begun.
func (c *Client) IsDialing() bool { return c.dialCount.Load() > 0 }

func (c *Client) getConnection(index int) *connection {
	previous := c.connections[index].Load()
	if previous != nil && previous.failure.Load() == nil {
		return previous
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := c.connections[index].Load(); current != previous {
		return current
	}
	next := newConnection(c)
	if c.ctx.Err() == nil {
		c.goroutines.Go(func() { next.run(c.ctx, c.dial) })
	} else {
		next.failCalls(net.ErrClosed)
		next.dialed.Set()
	}
	c.connections[index].Store(next)
	return next
}

func (c *Client) roundTrip(ctx context.Context, call *call, results query.ResultWriter) error {
	return call.roundTrip(ctx, c.chooseConnection(call), results)
}

func (c *Client) chooseConnection(call *call) *connection {
	index := 0
	if len(call.buffer) <= ioBufferBytes {
		index = 1 + rand.IntN(len(c.connections)-1)
	}
	return c.getConnection(index)
}

// Query implements service.Database.
func (c *Client) Query(ctx context.Context, request *query.Request, results query.ResultWriter) (err error) {
	call := newCall(&c.callPool, frameQuery)
	defer call.release()
	call.buffer = query.AppendRequest(call.buffer, request)
	return c.roundTrip(ctx, call, results)
}

// Execute implements service.Database.
func (c *Client) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (_ uint64, err error) {
	call := newCall(&c.callPool, frameExecute)
	defer call.release()
	call.buffer = query.AppendRequest(call.buffer, request)
	if err := c.roundTrip(ctx, call, results); err != nil {
		return 0, err
	}
	reader := codec.NewReader(call.buffer)
	logIndex := reader.ReadUint()
	return logIndex, reader.Finish()
}

// Describe implements service.Database.
func (c *Client) Describe(ctx context.Context, statement *query.Statement) (*query.Description, error) {
	call := newCall(&c.callPool, frameDescribe)
	defer call.release()
	call.buffer = appendDescribed(call.buffer, statement)
	if err := c.roundTrip(ctx, call, nil); err != nil {
		return nil, err
	}
	return call.decodeDescription()
}

// Begin implements service.Database. The transaction ends with the connection that it began on.
func (c *Client) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	return c.BeginResumable(ctx, options)
}

// BeginResumable is Begin with the result's full interface.
func (c *Client) BeginResumable(ctx context.Context, options service.TransactionOptions) (service.ResumableTransaction, error) {
	call := newCall(&c.callPool, frameBegin)
	defer call.release()
	call.buffer = appendOptions(call.buffer, &options)
	err := c.roundTrip(ctx, call, nil)
	transaction := &remoteTransaction{client: c, connection: call.connection, transactionID: call.callID}
	if call.isPending() {
		transaction.Rollback()
	}
	if err != nil {
		return nil, err
	}
	transaction.log.addEntry(nil, call.buffer)
	return transaction, nil
}

// Call passes request as JSON to the server's CallHandler and decodes its result into response,
// which may be nil. A *query.Error from the handler keeps its class; any other error arrives with
// query.ClassOutcomeUnknown.
func (c *Client) Call(ctx context.Context, method string, request, response any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return query.NewError(query.ClassInvalid, "encode request of method %q: %v", method, err)
	}
	call := newCall(&c.callPool, frameCall)
	defer call.release()
	call.buffer = codec.AppendBytes(codec.AppendString(call.buffer, method), body)
	if err := c.roundTrip(ctx, call, nil); err != nil || response == nil {
		return err
	}
	if raw, isRaw := response.(*RawResponse); isRaw {
		*raw = bytes.Clone(call.buffer)
		return nil
	}
	return json.Unmarshal(call.buffer, response)
}
