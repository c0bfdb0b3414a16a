package transport

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/timeutil"
)

const (
	// maxInlineBytes limits what Flush encodes, encrypts and writes for one outbox.
	maxInlineBytes = 64 << 10
	// maxInlineWriteCount limits the batches that one Flush writes to one outbox.
	maxInlineWriteCount = 8
	// maxWriteBytes is the amount of encoded messages that ends one write.
	maxWriteBytes = 1 << 20
	// redialDelay follows a failed dial, and refusalDelay a refused one, which costs both sides more.
	redialDelay  = 10 * time.Millisecond
	refusalDelay = 100 * time.Millisecond
	// reconnectInterval separates the dials of an outbox to a member while it has no message, and the
	// checks that a connection leads to the right process.
	reconnectInterval = 500 * time.Millisecond
	// dialWarningInterval separates the warnings about one outbox while its dials fail.
	dialWarningInterval = time.Minute
)

// maxQueuedBytes is the size at which a queue accepts no further message.
var maxQueuedBytes = [...]int{StreamControl: 1 << 20, StreamBulk: 32 << 20}

type outboxKey struct {
	address string
	kind    StreamKind
}

// outbox is an ordered queue of messages for one address.
type outbox struct {
	outboxKey
	transport *Transport
	// wake passes the claim from Flush to the outbox's goroutine.
	wake     chan struct{}
	segments segmentSource

	// transport.mutex guards these fields.
	queue       []raft.Message
	queuedBytes int
	isUnflushed bool // The outbox is in transport.unflushed.
	isClaimed   bool // One goroutine owns the fields below, and sends until queue is empty.
	wasUsed     bool // There was a Send since the last idle check.
	dialErr     error

	batch      []raft.Message
	batchBytes int
	encoded    []byte
	conn       *messageConn
	recipients recipientTracker
	warnedAt   time.Time // The time of the last warning, or zero after a successful dial.
}

func estimateMessageBytes(message *raft.Message) int {
	const messageOverheadBytes, entryOverheadBytes = 128, 8
	byteCount := messageOverheadBytes
	for index := range message.Entries {
		byteCount += entryOverheadBytes + len(message.Entries[index].Data)
	}
	return byteCount
}

func (o *outbox) takeBatchLocked() {
	o.batch, o.queue = o.queue, o.batch
	o.batchBytes, o.queuedBytes = o.queuedBytes, 0
}

// renewClaim takes the next batch. If there is none, it releases the claim and returns false.
func (o *outbox) renewClaim() bool {
	o.transport.mutex.Lock()
	defer o.transport.mutex.Unlock()
	o.takeBatchLocked()
	o.isClaimed = len(o.batch) > 0
	return o.isClaimed
}

func (o *outbox) isConnected() bool { return o.conn != nil && o.conn.cause.Load() == nil }

// flushInline also writes what others queue meanwhile, because they would otherwise wait for a thread to wake.
func (o *outbox) flushInline() {
	for count := 0; count < maxInlineWriteCount && o.isConnected() && o.batchBytes <= maxInlineBytes; count++ {
		o.conn.socket.isNonblocking.Store(true)
		o.writeBatch()
		o.conn.socket.isNonblocking.Store(false)
		if o.conn.socket.hasBacklog() {
			break
		}
		if !o.renewClaim() {
			return
		}
	}
	o.wake <- struct{}{}
}

// run does the work that can block, until the outbox is idle or the transport is closed.
func (o *outbox) run() {
	idleChecks := time.NewTicker(o.transport.idleTimeout)
	defer idleChecks.Stop()
	reconnections := time.NewTicker(reconnectInterval)
	defer reconnections.Stop()
	for {
		select {
		case <-o.wake:
			o.sendBatches()
		case <-reconnections.C:
			if o.claimForReconnection() {
				if o.isConnected() {
					o.conn.closeWithNotice()
				}
				o.connect()
				o.sendBatches()
			}
		case <-idleChecks.C:
			if o.removeIfIdle() {
				if o.isConnected() {
					o.conn.closeWithNotice()
				}
				return
			}
		case <-o.transport.ctx.Done():
			return
		}
	}
}

func (o *outbox) leadsToMemberLocked() bool {
	return slices.Contains(o.transport.memberAddresses, o.address)
}

// claimForReconnection claims an unclaimed outbox whose connection is misdirected, or that leads to a
// member and has none.
func (o *outbox) claimForReconnection() bool {
	o.transport.mutex.Lock()
	defer o.transport.mutex.Unlock()
	switch {
	case o.isClaimed:
		return false
	case o.isConnected():
		o.isClaimed = o.isMisdirectedLocked()
	default:
		o.isClaimed = o.leadsToMemberLocked()
	}
	o.recipients.clearMismatches()
	return o.isClaimed
}

func (o *outbox) removeIfIdle() bool {
	o.transport.mutex.Lock()
	defer o.transport.mutex.Unlock()
	isIdle := !o.wasUsed && !o.isClaimed && !o.isUnflushed && !o.leadsToMemberLocked()
	o.wasUsed = false
	if isIdle {
		delete(o.transport.outboxes, o.outboxKey)
	}
	return isIdle
}

func (o *outbox) sendBatches() {
	if o.isConnected() {
		o.conn.closeOnError(o.conn.socket.writeBacklog())
	}
	for isClaimed := true; isClaimed && o.transport.ctx.Err() == nil; isClaimed = o.renewClaim() {
		if !o.isConnected() && len(o.batch) > 0 {
			o.connect()
		}
		o.writeBatch()
	}
}

// connect dials. After a failure it drops the batch and waits; later messages queue meanwhile.
func (o *outbox) connect() {
	t := o.transport
	var err error
	o.conn, err = t.dialMessageConn(o.outboxKey)
	if err == nil {
		o.segments.socket.Store(o.conn.socket)
		o.recipients.addIncarnation(o.conn.remote.Incarnation())
		o.recipients.clearMismatches()
		o.recordDialResult(o.verifyMemberAddress())
		return
	}
	o.recordDialResult(err)
	t.droppedMessages.Add(uint64(len(o.batch)))
	o.clearBatch()
	delay := redialDelay
	if errors.Is(err, ErrRefused) {
		delay = refusalDelay
	}
	timeutil.Sleep(t.ctx, delay)
}

func (o *outbox) recordDialResult(err error) {
	t := o.transport
	t.mutex.Lock()
	previousErr := o.dialErr
	o.dialErr = err
	t.mutex.Unlock()
	switch {
	case t.ctx.Err() != nil:
	case err != nil:
		t.dialFailures.Add(1)
		if time.Since(o.warnedAt) > dialWarningInterval || errors.Is(err, ErrRefused) && !errors.Is(previousErr, ErrRefused) {
			o.warnedAt = time.Now()
			t.options.Logger.Warn("cannot connect to peer", "address", o.address, "bulk", o.kind == StreamBulk, "error", err)
		}
	case previousErr != nil:
		o.warnedAt = time.Time{}
		t.options.Logger.Info("connected to peer", "address", o.address, "bulk", o.kind == StreamBulk)
	}
}

// writeBatch loses the rest of the batch if the connection fails.
func (o *outbox) writeBatch() {
	for index := 0; index < len(o.batch) && o.isConnected(); index++ {
		o.recipients.observeRecipient(o.batch[index].To, o.conn.remote)
		o.encoded = appendMessageFrame(o.encoded, &o.batch[index])
		if len(o.encoded) >= maxWriteBytes || index == len(o.batch)-1 {
			byteCount, err := o.conn.Write(o.encoded)
			o.transport.sentBytes.Add(uint64(byteCount))
			o.conn.closeOnError(err)
			o.encoded = o.encoded[:0]
		}
	}
	if o.encoded = o.encoded[:0]; cap(o.encoded) > 4*maxWriteBytes {
		o.encoded = nil
	}
	o.clearBatch()
}

func (o *outbox) clearBatch() {
	clear(o.batch)
	o.batch = o.batch[:0]
}
