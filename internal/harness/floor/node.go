// Package floor sends the messages and makes the syncs of the freight workload without a database. Its
// latency is what the machines and their network allow any design that confirms each read with a quorum.
//
// The first node leads. A read waits for a batch that a quorum has answered, and a write for one that a
// quorum has synced. Nothing is checked, stored or repaired: a node stops at its first error.
package floor

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"quorate/internal/platform/inflight"
)

// The sizes are about those of the freight workload.
const (
	requestBytes, readResponseBytes, writeResponseBytes = 96, 400, 48
	logBytesPerWrite                                    = 238
	// logFileBytes is written before the first request, so that a sync changes no metadata.
	logFileBytes = 64 << 20
)

// A message is its kind, its sender's index, a number and the length of a payload of zeros. A client's request starts in the same way.
const (
	kindRead byte = iota
	kindWrite
	kindConfirm
	kindAppend
	kindForward
	kindAnswer
	headerBytes = 14
)

// batch ends when missingCount more answers have arrived.
type batch struct {
	missingCount int
	callbacks    []func()
}

type node struct {
	index                int
	outboxes             []*outbox
	reads, writes, syncs *batcher

	mutex      sync.Mutex
	lastNumber uint64
	batches    map[uint64]*batch
	// unsyncedBytes is the size of the appends since the last sync began.
	unsyncedBytes int
}

// RunNode serves on listener as element index of addresses, until ctx ends. It syncs a temporary file in directory.
func RunNode(ctx context.Context, listener net.Listener, addresses []string, index int, directory string) error {
	defer listener.Close()
	if index < 0 || index >= len(addresses) || len(addresses) < 3 {
		return fmt.Errorf("node index %d is not one of %d addresses, of which there must be at least 3", index, len(addresses))
	}
	logFile, err := os.CreateTemp(directory, "floor-*.log")
	if err != nil {
		return err
	}
	defer os.Remove(logFile.Name())
	defer logFile.Close()
	zeros := make([]byte, logFileBytes)
	if _, err := logFile.Write(zeros); err != nil {
		return err
	}
	if err := logFile.Sync(); err != nil {
		return err
	}
	n := &node{index: index, reads: newBatcher(), writes: newBatcher(), syncs: newBatcher(), batches: map[uint64]*batch{}}
	parent := ctx
	group, ctx := errgroup.WithContext(ctx)
	for peer, address := range addresses {
		target := &outbox{signal: make(chan struct{}, 1)}
		if n.outboxes = append(n.outboxes, target); peer != index {
			group.Go(func() error { return target.run(ctx, address) })
		}
	}
	group.Go(func() error { return n.reads.run(ctx, inflight.MinSpacing, n.confirmReads) })
	group.Go(func() error { return n.writes.run(ctx, inflight.MinSpacing, n.appendWrites) })
	offset := 0
	group.Go(func() error {
		return n.syncs.run(ctx, 0, func(callbacks []func()) error { return n.syncLog(logFile, zeros, &offset, callbacks) })
	})
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	group.Go(func() error {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return err
			}
			go n.serveConnection(ctx, connection)
		}
	})
	if err := group.Wait(); parent.Err() == nil {
		return err
	}
	return nil
}

func appendMessage(buffer []byte, kind byte, sender int, number uint64, payloadBytes int) []byte {
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(append(buffer, kind, byte(sender)), number), uint32(payloadBytes))
	return append(buffer, make([]byte, payloadBytes)...)
}

func (n *node) send(peer int, kind byte, number uint64, payloadBytes int) {
	if peer == n.index {
		n.countAnswer(number)
		return
	}
	target := n.outboxes[peer]
	target.mutex.Lock()
	target.queued = appendMessage(target.queued, kind, n.index, number, payloadBytes)
	target.mutex.Unlock()
	notify(target.signal)
}

func (n *node) openBatch(answerCount int, callbacks ...func()) uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.lastNumber++
	n.batches[n.lastNumber] = &batch{answerCount, callbacks}
	return n.lastNumber
}

func (n *node) countAnswer(number uint64) {
	var callbacks []func()
	n.mutex.Lock()
	if answered := n.batches[number]; answered != nil {
		if answered.missingCount--; answered.missingCount == 0 {
			callbacks = answered.callbacks
			delete(n.batches, number)
		}
	}
	n.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// confirmReads asks all followers on the leader. A follower asks the leader and as many others as a quorum needs.
func (n *node) confirmReads(callbacks []func()) error {
	followerCount, answerCount := len(n.outboxes)-1, len(n.outboxes)/2
	number, askedCount := n.openBatch(answerCount, callbacks...), followerCount
	if n.index != 0 {
		n.send(0, kindConfirm, number, 0)
		askedCount = answerCount - 1
	}
	for step := range askedCount {
		n.send(1+(n.index+step)%followerCount, kindConfirm, number, 0)
	}
	return nil
}

func (n *node) appendWrites(callbacks []func()) error {
	number, payloadBytes := n.openBatch(len(n.outboxes)/2+1, callbacks...), logBytesPerWrite*len(callbacks)
	for peer := 1; peer < len(n.outboxes); peer++ {
		n.send(peer, kindAppend, number, payloadBytes)
	}
	n.storeAppend(number, payloadBytes)
	return nil
}

func (n *node) storeAppend(number uint64, payloadBytes int) {
	n.mutex.Lock()
	n.unsyncedBytes += payloadBytes
	n.mutex.Unlock()
	n.syncs.add(func() { n.send(0, kindAnswer, number, 0) })
}

func (n *node) syncLog(logFile *os.File, zeros []byte, offset *int, callbacks []func()) error {
	n.mutex.Lock()
	byteCount := min(max(n.unsyncedBytes, 1), len(zeros))
	n.unsyncedBytes = 0
	n.mutex.Unlock()
	if *offset+byteCount > len(zeros) {
		*offset = 0
	}
	if _, err := logFile.WriteAt(zeros[:byteCount], int64(*offset)); err != nil {
		return err
	}
	if err := unix.Fdatasync(int(logFile.Fd())); err != nil {
		return err
	}
	*offset += byteCount
	for _, callback := range callbacks {
		callback()
	}
	return nil
}

// serveConnection serves a peer or a client until it closes the connection.
func (n *node) serveConnection(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	reader, response, done := bufio.NewReader(connection), make([]byte, readResponseBytes), make(chan struct{}, 1)
	finishRequest := func() { notify(done) }
	for header := make([]byte, headerBytes); ; {
		if _, err := io.ReadFull(reader, header); err != nil {
			return
		}
		sender, number, payloadBytes := int(header[1]), binary.LittleEndian.Uint64(header[2:]), int(binary.LittleEndian.Uint32(header[10:]))
		if _, err := reader.Discard(payloadBytes); err != nil || sender >= len(n.outboxes) {
			return
		}
		responseBytes := n.handleMessage(header[0], sender, number, payloadBytes, finishRequest)
		if responseBytes == 0 {
			continue
		}
		select {
		case <-ctx.Done():
			return
		case <-done:
		}
		if _, err := connection.Write(response[:responseBytes]); err != nil {
			return
		}
	}
}

// handleMessage returns 0 for a peer's message. For a client's it returns the size of the response, which is due at finishRequest.
func (n *node) handleMessage(kind byte, sender int, number uint64, payloadBytes int, finishRequest func()) (responseBytes int) {
	switch kind {
	case kindRead:
		n.reads.add(finishRequest)
		return readResponseBytes
	case kindWrite:
		if n.index == 0 {
			n.writes.add(finishRequest)
		} else {
			n.send(0, kindForward, n.openBatch(1, finishRequest), requestBytes)
		}
		return writeResponseBytes
	case kindConfirm:
		n.send(sender, kindAnswer, number, 0)
	case kindAppend:
		n.storeAppend(number, payloadBytes)
	case kindForward:
		n.writes.add(func() { n.send(sender, kindAnswer, number, writeResponseBytes) })
	case kindAnswer:
		n.countAnswer(number)
	}
	return 0
}
