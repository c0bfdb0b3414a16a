package transport

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/timeutil"
)

const (
	// maxInlineBytes limits what Flush encodes, encrypts and writes for one channel.
	maxInlineBytes = 64 << 10
	// maxInlineWriteCount limits the batches that one Flush writes to one channel.
	maxInlineWriteCount = 8
	// maxWriteBytes is the amount of encoded messages that ends one write.
	maxWriteBytes = 1 << 20
	// redialDelay follows a failed dial, and refusalDelay a refused one, which costs both sides more.
	redialDelay  = 10 * time.Millisecond
	refusalDelay = 100 * time.Millisecond
	// reconnectInterval separates the dials of a channel to a member while it has no message.
	reconnectInterval = 500 * time.Millisecond
	// dialWarningInterval separates the warnings about one channel while its dials fail.
	dialWarningInterval = time.Minute
)

// maxQueuedBytes is the size at which a queue accepts no further message.
var maxQueuedBytes = [...]int{StreamControlChannel: 1 << 20, StreamBulkChannel: 32 << 20}

type channelKey struct {
	address string
	kind    StreamKind
}

// channel is an ordered queue of messages for one address.
type channel struct {
	channelKey
	transport *Transport
	// wake passes the claim from Flush to the channel's goroutine.
	wake chan struct{}

	// transport.mutex guards these fields.
	queue       []raft.Message
	queuedBytes int
	isUnflushed bool // The channel is in transport.unflushed.
	isClaimed   bool // One goroutine owns the fields below, and sends until queue is empty.
	wasUsed     bool // There was a Send since the last idle check.
	dialErr     error

	batch      []raft.Message
	batchBytes int
	encoded    []byte
	conn       *channelConn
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

func (l *channel) takeBatchLocked() {
	l.batch, l.queue = l.queue, l.batch
	l.batchBytes, l.queuedBytes = l.queuedBytes, 0
}

// renewClaim takes the next batch. If there is none, it releases the claim and returns false.
func (l *channel) renewClaim() bool {
	l.transport.mutex.Lock()
	defer l.transport.mutex.Unlock()
	l.takeBatchLocked()
	l.isClaimed = len(l.batch) > 0
	return l.isClaimed
}

func (l *channel) isConnected() bool { return l.conn != nil && l.conn.cause.Load() == nil }

// flushInline also writes what others queue meanwhile, because they would otherwise wait for a thread to wake.
func (l *channel) flushInline() {
	for count := 0; count < maxInlineWriteCount && l.isConnected() && l.batchBytes <= maxInlineBytes; count++ {
		l.conn.socket.isNonblocking.Store(true)
		l.writeBatch()
		l.conn.socket.isNonblocking.Store(false)
		if l.conn.socket.hasBacklog() {
			break
		}
		if !l.renewClaim() {
			return
		}
	}
	l.wake <- struct{}{}
}

// run does the work that can block, until the channel is idle or the transport is closed.
func (l *channel) run() {
	idleChecks := time.NewTicker(l.transport.idleTimeout)
	defer idleChecks.Stop()
	reconnections := time.NewTicker(reconnectInterval)
	defer reconnections.Stop()
	for {
		select {
		case <-l.wake:
			l.sendBatches()
		case <-reconnections.C:
			if l.claimForReconnection() {
				l.connect()
				l.sendBatches()
			}
		case <-idleChecks.C:
			if l.removeIfIdle() {
				if l.isConnected() {
					l.conn.closeWithNotice()
				}
				return
			}
		case <-l.transport.ctx.Done():
			return
		}
	}
}

func (l *channel) leadsToMemberLocked() bool {
	return slices.Contains(l.transport.memberAddresses, l.address)
}

// claimForReconnection claims an unclaimed channel that leads to a member and has no connection.
func (l *channel) claimForReconnection() bool {
	l.transport.mutex.Lock()
	defer l.transport.mutex.Unlock()
	if l.isClaimed || l.isConnected() || !l.leadsToMemberLocked() {
		return false
	}
	l.isClaimed = true
	return true
}

func (l *channel) removeIfIdle() bool {
	l.transport.mutex.Lock()
	defer l.transport.mutex.Unlock()
	isIdle := !l.wasUsed && !l.isClaimed && !l.isUnflushed && !l.leadsToMemberLocked()
	l.wasUsed = false
	if isIdle {
		delete(l.transport.channels, l.channelKey)
	}
	return isIdle
}

func (l *channel) sendBatches() {
	if l.isConnected() {
		l.conn.closeOnError(l.conn.socket.writeBacklog())
	}
	for isClaimed := true; isClaimed && l.transport.ctx.Err() == nil; isClaimed = l.renewClaim() {
		if !l.isConnected() && len(l.batch) > 0 {
			l.connect()
		}
		l.writeBatch()
	}
}

// connect dials. After a failure it drops the batch and waits; later messages queue meanwhile.
func (l *channel) connect() {
	t := l.transport
	var err error
	l.conn, err = t.dialChannel(l.channelKey)
	l.recordDialResult(err)
	if err == nil {
		return
	}
	t.droppedMessages.Add(uint64(len(l.batch)))
	l.clearBatch()
	delay := redialDelay
	if errors.Is(err, ErrRefused) {
		delay = refusalDelay
	}
	timeutil.Sleep(t.ctx, delay)
}

func (l *channel) recordDialResult(err error) {
	t := l.transport
	t.mutex.Lock()
	previousErr := l.dialErr
	l.dialErr = err
	t.mutex.Unlock()
	switch {
	case t.ctx.Err() != nil:
	case err != nil:
		t.dialFailures.Add(1)
		if time.Since(l.warnedAt) > dialWarningInterval || errors.Is(err, ErrRefused) && !errors.Is(previousErr, ErrRefused) {
			l.warnedAt = time.Now()
			t.options.Logger.Warn("cannot connect to peer", "address", l.address, "bulk", l.kind == StreamBulkChannel, "error", err)
		}
	case previousErr != nil:
		l.warnedAt = time.Time{}
		t.options.Logger.Info("connected to peer", "address", l.address, "bulk", l.kind == StreamBulkChannel)
	}
}

// writeBatch loses the rest of the batch if the connection fails.
func (l *channel) writeBatch() {
	for index := 0; index < len(l.batch) && l.isConnected(); index++ {
		l.encoded = appendMessageFrame(l.encoded, &l.batch[index])
		if len(l.encoded) >= maxWriteBytes || index == len(l.batch)-1 {
			byteCount, err := l.conn.Write(l.encoded)
			l.transport.sentBytes.Add(uint64(byteCount))
			l.conn.closeOnError(err)
			l.encoded = l.encoded[:0]
		}
	}
	if l.encoded = l.encoded[:0]; cap(l.encoded) > 4*maxWriteBytes {
		l.encoded = nil
	}
	l.clearBatch()
}

func (l *channel) clearBatch() {
	clear(l.batch)
	l.batch = l.batch[:0]
}
