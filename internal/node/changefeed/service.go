// Package changefeed implements service.Changes.
//
// Slots are replicated records (slots.go). While any exists, a node decodes each changeset that it applies into its local log
// (capture.go). A node misses changesets while it is down, fetches a snapshot or leads, and copies those ranges from its peers
// (gaps.go). It is ready only after that (backlog.go), so the changes outlive any sequence of replacements.
// A stream reads the local log (stream.go).
//
// A batch has the index of its changeset, and is the same on every node. A consumer is never moved past an index that no member
// covers: it gets query.ReasonPositionLost.
package changefeed

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/router"
	"quorate/internal/node/statemachine"
	"quorate/internal/peer/forward"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query/change"
	"quorate/internal/service"
	"quorate/internal/storage/feedlog"
	"quorate/internal/storage/filesystem"
)

const (
	maintenanceInterval, delegationInterval = time.Second, 100 * time.Millisecond
	// minRetainedBytes lets a nearly full volume still serve a consumer that keeps up.
	minRetainedBytes = 16 << 20
)

// Config configures Open.
type Config struct {
	Self       membership.Incarnation
	Directory  string
	Replicator *replicator.Replicator
	Machine    *statemachine.Machine
	Router     *router.Router
	// MaxRetainedBytes limits the local log. GetHeadroomBytes returns the free space of its volume above the reserve.
	MaxRetainedBytes int64
	GetHeadroomBytes func() int64
	GetPeerClient    func(member membership.Member) *forward.Client
	// WaitForLeaderState returns once the local database has every write that had committed before the call.
	WaitForLeaderState func(ctx context.Context) error
	Logger             *slog.Logger
}

// Service is the change feed of one node.
type Service struct {
	config  Config
	log     *feedlog.Log
	capture capture
	// streamCount counts the local streams and creations of slots.
	streamCount atomic.Int32
	// copying is held while a gap is filled.
	copying sync.Mutex
	// restoredIndex is the value of capture.catchUpIndex up to which the local log has all that it can get.
	restoredIndex atomic.Uint64
	stopped       chan struct{}
	calls         struct {
		changeSlot   router.LeaderCall[slotChange, change.Slot]
		listCoverage router.PeerCall[struct{}, coverage]
		readSegment  router.PeerCall[segmentRange, forward.RawResponse]
	}
}

var _ service.Changes = (*Service)(nil)

// Open loads the local log, and must precede Machine.Run.
func Open(config Config) (_ *Service, err error) {
	s := &Service{config: config, stopped: make(chan struct{})}
	if s.log, err = feedlog.Open(filesystem.OS{}, config.Directory); err != nil {
		return nil, err
	}
	if config.Machine.Store.LastCheckpoint().Index == 0 { // The log may be that of a database that was set aside.
		if err := s.log.RemoveSegments(func(feedlog.Segment) bool { return true }); err != nil {
			return nil, err
		}
	}
	s.capture = capture{service: s, recorder: newRecorder(s.log, config.Machine, s.GetRetentionLimit, config.Logger), hasWork: make(chan struct{}, 1)}
	s.calls.changeSlot = router.RegisterLeaderMethod(config.Router, "change-slot-v1", router.Idempotent, s.applySlotChange)
	s.calls.listCoverage = router.RegisterPeerMethod(config.Router, "feed-coverage-v1", s.answerCoverage)
	s.calls.readSegment = router.RegisterPeerMethod(config.Router, "feed-segment-v1", s.answerSegmentRange)
	config.Machine.SetObserver(&s.capture)
	return s, nil
}

// Run decodes, copies and discards changes until ctx ends. No failure of the feed stops the node.
func (s *Service) Run(ctx context.Context) error {
	defer close(s.stopped)
	var group errgroup.Group
	group.Go(func() error { s.capture.run(ctx); return nil })
	group.Go(func() error { s.copyMissingRanges(ctx); return nil })
	group.Go(func() error {
		for timeutil.Sleep(ctx, delegationInterval) {
			if s.config.Replicator.State().IsLeader && hasSlots(s.getRecords()) {
				s.capture.delegatedTerm.Store(getDelegatedTerm(new(s.config.Replicator.GetStatus())))
			} else {
				s.capture.delegatedTerm.Store(0)
			}
		}
		return nil
	})
	for timeutil.Sleep(ctx, maintenanceInterval) {
		if floorIndex, isKnown := s.getFloorIndex(); isKnown {
			if err := s.log.Trim(floorIndex, s.GetRetentionLimit()); err != nil {
				s.config.Logger.Warn("discarding old changes of the feed failed", "error", err)
			}
		}
	}
	return group.Wait()
}

// GetRetainedBytes returns the size of the local log.
func (s *Service) GetRetainedBytes() (totalBytes int64) {
	for _, segment := range s.log.ListSegments() {
		totalBytes += segment.SizeBytes
	}
	return totalBytes
}

// GetRetentionLimit leaves at least half of the available space to the database.
func (s *Service) GetRetentionLimit() int64 {
	return min(s.config.MaxRetainedBytes, max((s.GetRetainedBytes()+s.config.GetHeadroomBytes())/2, minRetainedBytes))
}

func (s *Service) getView() *membership.View { return s.config.Replicator.State().CommittedView }

// isUsable rejects a segment from a history that a cold start or a recovery has abandoned.
func (s *Service) isUsable(segment feedlog.Segment) bool {
	return s.getView().IncludesIndex(segment.Timeline, segment.Last)
}

// GetPosition implements service.Changes.
func (s *Service) GetPosition(slot *change.Slot, index uint64) change.Position {
	return change.Position{SlotID: slot.ID, Timeline: s.getView().FindTimelineID(index), Index: index}
}
