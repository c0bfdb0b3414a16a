package snapshot

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/platform/codec"
)

const (
	// The window of a source grows while its answers take at most targetQueueDelay longer than its fastest one, and
	// otherwise shrinks. A slow source therefore holds few groups.
	minWindow, maxWindow = sourceWorkerCount, 1024
	targetQueueDelay     = 30 * time.Millisecond
	// Only this many late answers shrink the window by one, because one pause of a host delays a whole window.
	lateAnswersPerDecrement = 3
	// maxRequestCount adds the two offers that can be pending.
	maxRequestCount = maxWindow + 2
)

// source is the receiver's connection to one Source, which answers requests in order.
type source struct {
	Source
	cancel context.CancelFunc
	// inFlight holds the unanswered requests, oldest first. unsent passes them to the connection.
	inFlight []sourceRequest
	unsent   chan sourceRequest

	offer             *offer // The version of the last answer, or nil before the first.
	pendingOfferCount int
	// window limits the length of inFlight. latency is that of the last answer.
	window              int
	lateAnswerCount     int
	latency, minLatency time.Duration
	receivedBytes       int64
	storedGroupCount    int // Since the last preliminary pass began.

	hasFailed, hasFailedFinalPass bool
}

// sourceRequest asks for the pages of task or, if that is nil, for an offer with at least minimumIndex.
type sourceRequest struct {
	task         *task
	history      groupHistory // That of task at sendTime.
	minimumIndex uint64
	sendTime     time.Time
}

func (r *receiver) startSource(listed Source) *source {
	s := &source{Source: listed, unsent: make(chan sourceRequest, maxRequestCount), window: minWindow}
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(r.ctx)
	s.requestOffer(r.minimumIndex)
	r.workers.Go(func() {
		err := r.exchangeMessages(ctx, s)
		r.sendEvent(func() error { r.removeSource(s, err); return r.ctx.Err() })
	})
	return s
}

func (s *source) requestOffer(minimumIndex uint64) {
	s.pendingOfferCount++
	s.addRequest(sourceRequest{minimumIndex: minimumIndex})
}

func (s *source) requestGroup(t *task) {
	t.holders, t.requestTime = append(t.holders, s), time.Now()
	s.addRequest(sourceRequest{task: t, history: t.history})
}

func (s *source) addRequest(added sourceRequest) {
	added.sendTime = time.Now()
	s.inFlight = append(s.inFlight, added)
	s.unsent <- added
}

// completeRequest removes the oldest request and adapts the window to its latency.
func (s *source) completeRequest() {
	answered := s.inFlight[0]
	s.latency = time.Since(answered.sendTime)
	if s.offer == nil || s.latency < s.minLatency {
		s.minLatency = s.latency
	}
	switch {
	case answered.task == nil:
	case s.latency > s.minLatency+targetQueueDelay:
		if s.lateAnswerCount++; s.lateAnswerCount%lateAnswersPerDecrement == 0 {
			s.window = max(s.window-1, minWindow)
		}
	case 2*len(s.inFlight) >= s.window:
		s.window = min(s.window+1, maxWindow)
	}
	s.inFlight = s.inFlight[1:]
}

// exchangeMessages connects to s, sends its requests and turns the answers into events, until an error. It uses only
// the immutable fields of s.
func (r *receiver) exchangeMessages(ctx context.Context, s *source) error {
	connection, err := r.options.Dial(ctx, s.Address)
	if err != nil {
		return err
	}
	defer connection.Close()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	peer, sent := newStream(connection, r.options.IdleTimeout), make(chan sourceRequest, maxRequestCount)
	peer.afterRead = func(byteCount int) error { return r.limiter.waitForBytes(ctx, byteCount) }
	group.Go(func() error {
		for isFirst := true; ; isFirst = false {
			next, err := waitForInput(ctx, peer, s.unsent)
			if err == nil {
				err = sendValue(ctx, sent, next)
			}
			if err != nil || peer.queueMessage(ctx, next.encode(isFirst)) != nil {
				return nil // The reader reports the cause, which may be a refusal.
			}
		}
	})
	group.Go(func() error {
		for {
			next, err := receiveChannelValue(ctx, sent)
			if err == nil {
				err = r.receiveAnswer(ctx, s, peer, next.task)
			}
			if err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

func (q sourceRequest) encode(isFirst bool) (encoded *message) {
	switch {
	case q.task != nil:
		return q.history.encodeRequest(q.task.IncomingGroup)
	case isFirst:
		encoded = newMessage(kindRequest)
		encoded.content = appendRequest(encoded.content, request{version: pullVersion, minimumIndex: q.minimumIndex})
	default:
		encoded = newMessage(kindRefresh)
		encoded.content = codec.AppendUint(encoded.content, q.minimumIndex)
	}
	return encoded
}

// receiveAnswer receives the pages of t or, if that is nil, an offer.
func (r *receiver) receiveAnswer(ctx context.Context, s *source, peer *stream, t *task) error {
	if t == nil {
		received, err := receiveValue(peer, kindOffer, decodeOffer)
		if err == nil {
			r.sendEvent(func() error { r.handleOffer(s, &received); return nil })
		}
		return err
	}
	reply, err := peer.receiveMessage(kindPages, kindCompressedPages)
	if err != nil {
		return err
	}
	if len(r.storeSlots) == cap(r.storeSlots) {
		r.limiter.reportBusyReceiver()
	}
	if err := sendValue(ctx, r.storeSlots, struct{}{}); err != nil {
		return err
	}
	r.sendEvent(func() error { r.handlePages(s, reply); return nil })
	return nil
}
