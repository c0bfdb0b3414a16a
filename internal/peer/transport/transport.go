// Package transport connects peers. Every connection starts with a handshake that names the
// process at each end, so a message is credited to the process that sent it, never to an address.
//
// Consensus messages travel one way, on connections that their sender dials. It has a control and a
// bulk outbox for each address. An outbox keeps the order of its messages and may lose any of them.
package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/scheduler"
)

// StreamKind is the purpose of a connection. The constants are part of the wire format.
type StreamKind uint64

// The stream kinds.
const (
	StreamControl StreamKind = iota
	StreamBulk
	StreamForward
	StreamSnapshot
)

func (k StreamKind) carriesMessages() bool { return k <= StreamBulk }

// StreamHandler serves one accepted stream, which is closed when it returns. Transport.Close ends
// ctx and closes conn.
type StreamHandler func(ctx context.Context, conn net.Conn, remote *membership.Process)

// Options configure a Transport. Only TLS, VerifyPeer, CheckEarlierRelease and Handlers may be nil.
type Options struct {
	ClusterName string
	Process     *membership.Process
	// TLS is used both to dial and to accept.
	TLS    *tls.Config
	Logger *slog.Logger
	// VerifyPeer is called on both sides once the remote hello has arrived. An error refuses the peer.
	VerifyPeer func(net.Conn) error
	// CheckEarlierRelease is called for a peer that runs a release from 0.3.0 to 0.5.0. An error refuses the peer.
	CheckEarlierRelease func() error
	// OnMessage runs in the task of the message's connection. It may retain the message. A Flush follows.
	OnMessage func(raft.Message)
	// OnDisconnect reports a connection that the remote process reset or closed without notice, which
	// usually means that the process has ended. It runs once for each connection, after that
	// connection's last message.
	OnDisconnect func(*membership.Process)
	Handlers     map[StreamKind]StreamHandler
}

// Statistics are totals since New. The byte counts cover consensus messages.
type Statistics struct {
	SentBytes, ReceivedBytes, DroppedMessages, RefusedConnections, DialFailures uint64
}

// Transport is the peer endpoint of one process. It is safe for concurrent use.
type Transport struct {
	outdatedPeerSeen chan struct{}
	outdatedPeerOnce sync.Once

	options     Options
	listener    net.Listener
	idleTimeout time.Duration // An outbox that is unused for this long is closed, unless it leads to a member.
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup
	resolver    *resolver

	messageStallTimeout time.Duration

	sentBytes, receivedBytes, droppedMessages, refusedConnections, dialFailures atomic.Uint64

	// flushSignal lets an idle worker share the writes of a Flush.
	flushSignal   scheduler.Signal
	hasIdleWorker func() bool

	// mutex guards the fields below and the queue of every outbox. It is never held during I/O.
	mutex           scheduler.Mutex
	outboxes        map[outboxKey]*outbox
	memberAddresses []string
	// unflushed lists, for each kind of outbox, those with a Send since their last Flush.
	unflushed [StreamBulk + 1][]*outbox
}

// New returns a Transport that owns listener. It accepts no connection before Start.
func New(listener net.Listener, options Options) *Transport {
	ctx, cancel := context.WithCancel(context.Background())
	return &Transport{
		outdatedPeerSeen: make(chan struct{}), options: options, listener: listener, idleTimeout: time.Minute, ctx: ctx, cancel: cancel, outboxes: make(map[outboxKey]*outbox),
		resolver: newResolver(ctx), mutex: scheduler.NewMutex(), messageStallTimeout: messageStallTimeout, hasIdleWorker: scheduler.HasIdleWorker,
	}
}

// Start begins to accept connections.
func (t *Transport) Start() {
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(func() { scheduler.Run(scheduler.PriorityPeer, t.assistFlushes) })
}

// assistFlushes writes the outboxes that a caller of Flush has not reached. A write wakes the peer's thread or the
// network device, which is when a hypervisor most often deschedules the caller, and a quorum needs the other writes.
func (t *Transport) assistFlushes() {
	for t.flushSignal.Wait(t.ctx) == nil {
		t.Flush()
	}
}

// Close closes the listener, the outboxes and the accepted streams, and waits for the callbacks and
// handlers. Peers see it as the end of the process.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.listener.Close()
	t.goroutines.Wait()
}

// SetMembers keeps both outboxes to each of addresses open, even without messages, so that neither a write
// after an idle period nor an election needs a name server or a valid certificate.
func (t *Transport) SetMembers(addresses []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.memberAddresses = addresses
	for _, address := range addresses {
		t.getOutboxLocked(outboxKey{address, StreamControl})
		t.getOutboxLocked(outboxKey{address, StreamBulk})
	}
}

// getOutboxLocked creates a missing outbox, or returns nil if t is closed.
func (t *Transport) getOutboxLocked(key outboxKey) *outbox {
	found := t.outboxes[key]
	if found == nil && t.ctx.Err() == nil {
		found = &outbox{outboxKey: key, transport: t, wake: make(chan struct{}, 1)}
		t.outboxes[key] = found
		t.goroutines.Go(found.run)
	}
	return found
}

// Send queues message for address until the next Flush. It drops the message if the queue is full.
func (t *Transport) Send(address string, message raft.Message) {
	key := outboxKey{address, StreamControl}
	if message.IsBulk() {
		key.kind = StreamBulk
	}
	messageBytes := estimateMessageBytes(&message)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := t.getOutboxLocked(key)
	if target == nil || target.queuedBytes >= maxQueuedBytes[key.kind] {
		t.droppedMessages.Add(1)
		return
	}
	target.queue = append(target.queue, message)
	target.queuedBytes += messageBytes
	target.wasUsed = true
	if !target.isUnflushed {
		target.isUnflushed = true
		t.unflushed[key.kind] = append(t.unflushed[key.kind], target)
	}
}

// Flush sends the queued messages, control outboxes first, and never waits for a peer. The calling
// goroutine writes small messages itself, which saves a thread wake-up on each round trip. Dialing,
// large messages and full sockets are left to the outbox's goroutine.
func (t *Transport) Flush() {
	for next, hasMore := t.claimUnflushedOutbox(); next != nil; next, hasMore = t.claimUnflushedOutbox() {
		if hasMore && t.hasIdleWorker() {
			t.flushSignal.Notify()
		}
		next.flushInline()
	}
}

// claimUnflushedOutbox returns nil if there is none. A caller that loses its processor thus delays only one peer.
func (t *Transport) claimUnflushedOutbox() (_ *outbox, hasMore bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for kind := range t.unflushed {
		for len(t.unflushed[kind]) > 0 {
			next := t.unflushed[kind][0]
			t.unflushed[kind], next.isUnflushed = slices.Delete(t.unflushed[kind], 0, 1), false
			if !next.isClaimed && len(next.queue) > 0 {
				next.isClaimed = true
				next.takeBatchLocked()
				return next, len(t.unflushed[StreamControl])+len(t.unflushed[StreamBulk]) > 0
			}
		}
	}
	return nil, false
}

// GetDialError returns why the latest attempt to connect to address failed, or nil.
func (t *Transport) GetDialError(address string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for kind := range StreamBulk + 1 {
		if found := t.outboxes[outboxKey{address, kind}]; found != nil && found.dialErr != nil {
			return found.dialErr
		}
	}
	return nil
}

// GetStatistics returns the current totals.
func (t *Transport) GetStatistics() Statistics {
	return Statistics{
		t.sentBytes.Load(), t.receivedBytes.Load(), t.droppedMessages.Load(), t.refusedConnections.Load(), t.dialFailures.Load(),
	}
}
