package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

const (
	// Each worker of a source may have a group's reads in the device's queue, ahead of the log's writes.
	sourceWorkerCount = 4
	// sourceLookaheadCount keeps those workers busy while earlier groups wait to be sent.
	sourceLookaheadCount = 12
)

// ServeOptions configures Serve. The zero value of a field selects its default.
type ServeOptions struct {
	// AcquireVersion pins the latest version. It should wait briefly for one with at least minimumIndex. By default
	// it does not wait.
	AcquireVersion func(ctx context.Context, minimumIndex uint64) (*pagestore.Version, error)
	// ForceCheckpoint is called if a receiver of release 0.5.0 needs a later checkpoint than the last. It should return
	// once one with at least minimumIndex exists, or ctx is done. By default such a request is refused.
	ForceCheckpoint func(ctx context.Context, minimumIndex uint64) error
	// BytesPerSecond limits the rate at which a receiver takes pages from all its sources together.
	BytesPerSecond int64
	// ShouldCompress reports whether to spend processor time on the next group to send fewer bytes. By default
	// it never does.
	ShouldCompress func() bool
	// Pacer supplies the latency that clients had before the transfer.
	Pacer       *Pacer
	IdleTimeout time.Duration
}

// sender is the source's side of one transfer.
type sender struct {
	pipeline
	stream  *stream
	store   *pagestore.Store
	options ServeOptions
	// export answers the groups that are requested next.
	export             *sharedExport
	readPermits        chan struct{} // It holds one element for each running readGroup.
	compressionPermits chan struct{} // It is nil without compression.
	refusal            error         // It takes precedence over the connection errors that follow from it.
}

// sharedExport is an export and its unfinished reads.
type sharedExport struct {
	*pagestore.Export
	reads sync.WaitGroup
}

// answer is a message for the receiver, or the reason to refuse its request.
type answer struct {
	message *message
	err     error
}

// Serve answers one Fetch or FetchHotPages from store and closes connection. Several calls can run at once, and none blocks the
// store's writer or checkpoints.
func Serve(ctx context.Context, connection net.Conn, store *pagestore.Store, options ServeOptions) error {
	defer connection.Close()
	if options.BytesPerSecond < 0 {
		return fmt.Errorf("serve snapshot: BytesPerSecond %d is negative", options.BytesPerSecond)
	}
	if options.AcquireVersion == nil {
		options.AcquireVersion = func(context.Context, uint64) (*pagestore.Version, error) { return store.Acquire(), nil }
	}
	options.Pacer = cmp.Or(options.Pacer, new(Pacer))
	options.Pacer.addTransfers(1)
	defer options.Pacer.addTransfers(-1)
	s := &sender{
		pipeline: newPipeline(ctx, connection), stream: newStream(connection, cmp.Or(options.IdleTimeout, DefaultIdleTimeout)),
		store: store, options: options, readPermits: make(chan struct{}, sourceWorkerCount),
	}
	s.Go(s.answerRequest)
	err := s.Wait()
	if s.export != nil {
		s.export.Close()
	}
	if err = cmp.Or(s.refusal, err); err != nil && !errors.Is(err, errReceiverLeft) {
		return fmt.Errorf("serve snapshot: %w", cmp.Or(ctx.Err(), err))
	}
	return nil
}

// errReceiverLeft is the normal end of a transfer of pullVersion.
var errReceiverLeft = errors.New("the receiver closed the connection")

func classifyConnectionError(err error) error {
	for _, closure := range [...]error{io.EOF, io.ErrUnexpectedEOF, io.ErrClosedPipe, syscall.ECONNRESET, syscall.EPIPE} {
		if errors.Is(err, closure) {
			return errReceiverLeft
		}
	}
	return err
}

func (s *sender) answerRequest() error {
	received, err := receiveValue(s.stream, kindRequest, decodeRequest)
	switch {
	case errors.Is(classifyConnectionError(err), errReceiverLeft):
		return errReceiverLeft
	case err != nil:
		return s.sendRefusal(err)
	case received.version == hotPagesVersion:
		return s.sendHotPages()
	case received.version != pullVersion:
		return s.sendCheckpoint(received)
	}
	if s.options.BytesPerSecond > 0 {
		s.stream.limitWrites(float64(s.options.BytesPerSecond))
	}
	if s.options.ShouldCompress != nil {
		s.compressionPermits = newCompressionPermits()
	}
	answers := make(chan chan answer, sourceLookaheadCount)
	s.Go(func() error { return s.receiveRequests(received.minimumIndex, answers) })
	return classifyConnectionError(s.sendAnswers(answers))
}

// receiveRequests starts to answer each request, and passes the future answers to answers in order.
func (s *sender) receiveRequests(minimumIndex uint64, answers chan<- chan answer) error {
	for future := s.replaceExport(minimumIndex); ; {
		if err := sendValue(s.ctx, answers, future); err != nil || s.export == nil {
			return err
		}
		received, err := s.stream.receiveMessage(kindHashes, kindUnverifiedHashes, kindRefresh)
		if err != nil {
			return classifyConnectionError(err)
		}
		future, err = s.startAnswer(received)
		received.release()
		if err != nil {
			return err
		}
	}
}

func (s *sender) startAnswer(received *message) (chan answer, error) {
	reader := codec.NewReader(received.payload())
	if received.kind() == kindRefresh {
		minimumIndex := reader.ReadUint()
		if err := reader.Finish(); err != nil {
			return nil, err
		}
		return s.replaceExport(minimumIndex), nil
	}
	group, hashes, err := decodeHashes(received.payload())
	if err != nil {
		return nil, err
	}
	return s.startRead(group, hashes, received.kind() == kindHashes), nil
}

// replaceExport pins the latest version for the requests that follow, and returns its offer.
func (s *sender) replaceExport(minimumIndex uint64) chan answer {
	if previous := s.export; previous != nil {
		s.export = nil
		s.Go(func() error {
			previous.reads.Wait()
			previous.Close()
			return nil
		})
	}
	future := make(chan answer, 1)
	version, err := s.options.AcquireVersion(s.ctx, minimumIndex)
	if err == nil {
		defer version.Release()
		err = verifyIndex(version.Description(), minimumIndex)
	}
	if err != nil {
		future <- answer{err: err}
		return future
	}
	s.export = &sharedExport{Export: version.OpenExport()}
	s.export.ListsUnreadablePages = true
	reply := newMessage(kindOffer)
	reply.content = appendOffer(reply.content, offer{s.export.Description(), s.options.BytesPerSecond, s.options.Pacer.getThresholds()})
	future <- answer{message: reply}
	return future
}

// startRead reads the pages of group that differ from receiverHashes in the background.
func (s *sender) startRead(group pagestore.Group, receiverHashes []pagestore.Hash, verifiesRecords bool) chan answer {
	future, export := make(chan answer, 1), s.export
	readGroup := export.ReadUnverifiedGroup
	if verifiesRecords {
		readGroup = export.ReadGroup
	}
	export.reads.Add(1)
	s.readPermits <- struct{}{}
	s.Go(func() error {
		reply := newMessage(kindPages)
		reply.content = appendGroup(reply.content, group)
		err := readGroup(group, receiverHashes, func(page pagestore.StoredPage) { reply.content = appendPage(reply.content, page) })
		<-s.readPermits
		export.reads.Done()
		if s.compressionPermits != nil && s.options.ShouldCompress() {
			reply = compressPages(reply, s.compressionPermits)
		}
		future <- answer{reply, err}
		return nil
	})
	return future
}

// sendAnswers returns once answers is closed, or after a refusal.
func (s *sender) sendAnswers(answers <-chan chan answer) error {
	for {
		future, err := waitForInput(s.ctx, s.stream, answers)
		if err != nil || future == nil {
			return cmp.Or(err, s.stream.flushBatch(s.ctx))
		}
		next, err := waitForInput(s.ctx, s.stream, future)
		if err != nil {
			return err
		}
		if next.err != nil {
			return s.sendRefusal(next.err)
		}
		if err := s.stream.queueMessage(s.ctx, next.message); err != nil {
			return err
		}
	}
}

// sendRefusal tells the receiver the reason, if the connection still works, and returns it.
func (s *sender) sendRefusal(reason error) error {
	refusal := newMessage(kindRefusal)
	refusal.content = append(refusal.content, reason.Error()...)
	s.refusal = reason
	_ = s.stream.sendMessage(s.ctx, refusal)
	return reason
}

func verifyIndex(description pagestore.Description, minimumIndex uint64) error {
	if description.Index < minimumIndex {
		return fmt.Errorf("the source has index %d, expected at least %d", description.Index, minimumIndex)
	}
	return nil
}
