package snapshot

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/storage/pagestore"
)

// ServeOptions configures Serve. The zero value of a field selects its default.
type ServeOptions struct {
	// ForceCheckpoint is called if the last checkpoint is below minimumIndex. It should return once a
	// checkpoint of at least that index exists, or ctx is done. By default such a request is refused.
	ForceCheckpoint func(ctx context.Context, minimumIndex uint64) error
	// OnStart is called with the checkpoint that is about to be sent.
	OnStart func(description pagestore.Description)
	// BytesPerSecond limits the rate of this transfer, and thereby the receiver's disk writes.
	BytesPerSecond int64
	// Pacer lowers that rate. One Pacer can serve many transfers.
	Pacer       *Pacer
	IdleTimeout time.Duration
}

// sender is the source's side of one transfer.
type sender struct {
	pipeline
	stream      *stream
	store       *pagestore.Store
	options     ServeOptions
	export      *pagestore.Export
	readPermits chan struct{} // It holds one element for each running readGroup.
	refusal     error         // It takes precedence over the connection errors that follow from it.
}

// groupRequest is a group and the receiver's hashes of its pages.
type groupRequest struct {
	group  pagestore.Group
	hashes []pagestore.Hash
}

// groupReply is the message with the pages of a group, or the reason to refuse it.
type groupReply struct {
	message *message
	err     error
}

// Serve answers one Fetch from the last checkpoint of store and closes connection. Several calls can
// run at once, and none blocks the store's writer or checkpoints.
func Serve(ctx context.Context, connection net.Conn, store *pagestore.Store, options ServeOptions) error {
	defer connection.Close()
	bytesPerSecond := rate.Limit(cmp.Or(options.BytesPerSecond, chooseDefaultRate(store)))
	if bytesPerSecond < 0 {
		return fmt.Errorf("serve snapshot: BytesPerSecond %d is negative", options.BytesPerSecond)
	}
	options.Pacer = cmp.Or(options.Pacer, new(Pacer))
	options.Pacer.addTransfers(1)
	defer options.Pacer.addTransfers(-1)
	s := &sender{
		pipeline:    newPipeline(ctx, connection),
		stream:      newStream(connection, cmp.Or(options.IdleTimeout, DefaultIdleTimeout), bytesPerSecond),
		store:       store,
		options:     options,
		readPermits: make(chan struct{}, sourceWorkerCount),
	}
	s.Go(s.answerRequest)
	err := s.Wait()
	if s.export != nil {
		s.export.Close()
	}
	if err != nil {
		return fmt.Errorf("serve snapshot: %w", cmp.Or(ctx.Err(), s.refusal, err))
	}
	return nil
}

func chooseDefaultRate(store *pagestore.Store) (bytesPerSecond int64) {
	if store.LastCheckpoint().PageCounts.IsLarge() {
		return largeStoreBytesPerSecond
	}
	return defaultBytesPerSecond
}

func (s *sender) answerRequest() error {
	received, err := receiveValue(s.stream, kindRequest, decodeRequest)
	if err == nil {
		err = s.openExport(received.minimumIndex)
	}
	if err != nil {
		return s.sendRefusal(err)
	}
	if received.stripe.count > 0 {
		return s.sendGroups(received.stripe)
	}
	description := s.export.Description()
	if s.options.OnStart != nil {
		s.options.OnStart(description)
	}
	reply := newMessage(kindDescription)
	reply.content = pagestore.AppendDescription(reply.content, description)
	if err := s.stream.sendMessage(s.ctx, reply); err != nil {
		return err
	}
	return s.sendGroups(stripe{count: 1, pageCounts: description.PageCounts})
}

func (s *sender) openExport(minimumIndex uint64) error {
	if s.store.LastCheckpoint().Index < minimumIndex && s.options.ForceCheckpoint != nil {
		if err := s.waitForCheckpoint(minimumIndex); err != nil {
			return fmt.Errorf("force checkpoint of index %d: %w", minimumIndex, err)
		}
	}
	s.export = s.store.OpenExport()
	return verifyIndex(s.export.Description(), minimumIndex)
}

func verifyIndex(description pagestore.Description, minimumIndex uint64) error {
	if description.Index < minimumIndex {
		return fmt.Errorf("checkpoint has index %d, expected at least %d", description.Index, minimumIndex)
	}
	return nil
}

// waitForCheckpoint runs ForceCheckpoint and meanwhile keeps the receiver from timing out.
func (s *sender) waitForCheckpoint(minimumIndex uint64) error {
	result := make(chan error, 1)
	s.Go(func() error {
		result <- s.options.ForceCheckpoint(s.ctx, minimumIndex)
		return nil
	})
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(s.stream.idleTimeout / 10):
			if err := s.stream.sendMessage(s.ctx, newMessage(kindKeepalive)); err != nil {
				return err
			}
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

// sendGroups sends a stripe at its share of the rate. The receiver takes groups in order, so that limits
// the whole transfer.
func (s *sender) sendGroups(selected stripe) error {
	maxRate := s.stream.limiter.Limit() / rate.Limit(selected.count)
	requests := startSerialStage(s.pipeline, startGroupStage(s.pipeline, selected), windowGroupCount, s.receiveHashes)
	for reply := range startParallelStage(s.pipeline, requests, sourceLookaheadCount, s.readGroup) {
		if reply.err != nil {
			return s.sendRefusal(reply.err)
		}
		s.stream.limiter.SetLimit(maxRate * rate.Limit(s.options.Pacer.getRateFraction()))
		if err := s.stream.sendMessage(s.ctx, reply.message); err != nil {
			return err
		}
	}
	return nil
}

func (s *sender) receiveHashes(group pagestore.Group) (groupRequest, error) {
	hashes, err := receiveValue(s.stream, kindHashes, func(payload []byte) ([]pagestore.Hash, error) {
		return decodeHashes(payload, group)
	})
	return groupRequest{group, hashes}, err
}

func (s *sender) readGroup(request groupRequest) (groupReply, error) {
	s.readPermits <- struct{}{}
	defer func() { <-s.readPermits }()
	reply := newMessage(kindPages)
	reply.content = appendGroup(reply.content, request.group)
	err := s.export.ReadGroup(request.group, request.hashes, func(page pagestore.StoredPage) {
		reply.content = appendPage(reply.content, page)
	})
	return groupReply{reply, err}, nil
}
