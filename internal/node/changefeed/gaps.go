package changefeed

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/node/router"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/storage/feedlog"
)

const (
	coverageTimeout, rangeTimeout = time.Second, 30 * time.Second
	maxRangeBytes                 = 1 << 20
)

// coverage is what one member has. Peers exchange it as JSON.
type coverage struct {
	Segments []feedlog.Segment
	// PendingIndex is the result of capture.getPendingIndex. It is 0 for a member that has not answered.
	PendingIndex uint64
	client       *forward.Client
}

// segmentRange asks for bytes of a segment. Peers exchange it as JSON.
type segmentRange struct {
	Name           string
	Offset, Length int64
}

func (s *Service) getCoverage() coverage {
	pendingIndex := s.capture.getPendingIndex() // It comes first, so that no step is missing from both.
	return coverage{PendingIndex: pendingIndex, Segments: slices.DeleteFunc(s.log.ListSegments(), func(segment feedlog.Segment) bool { return !s.isUsable(segment) })}
}

func (s *Service) checkMember(origin *membership.Process) error {
	if !s.config.Replicator.State().LatestView.HasIncarnation(origin.Incarnation()) {
		return router.ErrNotMember
	}
	return nil
}

func (s *Service) answerCoverage(_ context.Context, origin *membership.Process, _ struct{}) (coverage, error) {
	return s.getCoverage(), s.checkMember(origin)
}

func (s *Service) answerSegmentRange(_ context.Context, origin *membership.Process, request segmentRange) (forward.RawResponse, error) {
	if err := s.checkMember(origin); err != nil {
		return nil, err
	}
	file, err := s.log.OpenSegment(request.Name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, request.Offset, min(request.Length, maxRangeBytes)))
}

// memberCoverage has one element for each of some members.
type memberCoverage []coverage

// collectCoverage asks the other members, in a random order.
func (s *Service) collectCoverage(ctx context.Context) memberCoverage {
	ctx, cancel := context.WithTimeout(ctx, coverageTimeout)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(s.config.Replicator.State().LatestView.Members), func(member membership.Member) bool { return member.Incarnation == s.config.Self })
	rand.Shuffle(len(peers), func(left, right int) { peers[left], peers[right] = peers[right], peers[left] })
	answers := make(memberCoverage, len(peers))
	var calls sync.WaitGroup
	for index, peer := range peers {
		calls.Go(func() {
			client := s.config.GetPeerClient(peer)
			if answer, err := s.calls.listCoverage(ctx, client, struct{}{}); err == nil {
				answers[index], answers[index].client = answer, client
			}
		})
	}
	calls.Wait()
	return answers
}

// findSource returns the segment that continues furthest from afterIndex, and its member. That is nil if there is none. At the end
// of a member's segment, the result is usually its next one.
func (m memberCoverage) findSource(afterIndex uint64) (source *coverage, found feedlog.Segment) {
	for index := range m {
		for _, segment := range m[index].Segments {
			if segment.After <= afterIndex && segment.Last > max(afterIndex, found.Last) {
				source, found = &m[index], segment
			}
		}
	}
	return source, found
}

// isLost takes an index for which findSource has no result.
func (m memberCoverage) isLost(afterIndex uint64) bool {
	return !slices.ContainsFunc(m, func(member coverage) bool { return member.PendingIndex <= afterIndex })
}

// findStart returns the lowest index, down to floorIndex, from which segments of about maxBytes reach endIndex.
func (m memberCoverage) findStart(floorIndex, endIndex uint64, maxBytes int64) uint64 {
	for endIndex > floorIndex {
		earliest := feedlog.Segment{After: endIndex}
		for _, member := range m {
			for _, segment := range member.Segments {
				if segment.After < earliest.After && segment.Last >= endIndex {
					earliest = segment
				}
			}
		}
		if maxBytes -= earliest.SizeBytes; earliest.After == endIndex || maxBytes < 0 {
			return endIndex
		}
		endIndex = earliest.After
	}
	return floorIndex
}

// skipCovered returns the first index from afterIndex on whose successor the local log lacks, and the end of that gap.
func (s *Service) skipCovered(afterIndex uint64) (gapStart, gapEnd uint64) {
	local := s.getCoverage()
	gapEnd = local.PendingIndex
	for _, segment := range local.Segments {
		if segment.After > afterIndex {
			return afterIndex, min(gapEnd, segment.After)
		}
		afterIndex = max(afterIndex, segment.Last)
	}
	return afterIndex, gapEnd
}

// fillGap copies the changes that follow afterIndex, unless another copy is in progress. It does nothing if a peer may yet get them.
func (s *Service) fillGap(ctx context.Context, afterIndex uint64) error {
	if !s.copying.TryLock() {
		return nil
	}
	defer s.copying.Unlock()
	peers := s.collectCoverage(ctx)
	source, segment := peers.findSource(afterIndex)
	if members := append(peers, s.getCoverage()); source == nil {
		if source, _ := members.findSource(afterIndex); source == nil && members.isLost(afterIndex) {
			return NewPositionError("no member has the changes after log index %d any more: they have exceeded the retention of the feed, or were on lost disks", afterIndex)
		}
		return nil
	}
	if _, err := s.copyRanges(ctx, peers, afterIndex, segment.Last); err != nil {
		return query.NewError(query.ClassUnavailable, "copy the changes after log index %d from a peer: %v", afterIndex, err)
	}
	return nil
}

// copyRanges fills the gaps between two indexes, as far as peers cover them without interruption.
func (s *Service) copyRanges(ctx context.Context, peers memberCoverage, afterIndex, endIndex uint64) (hasCopied bool, err error) {
	for err == nil {
		gapStart, gapEnd := s.skipCovered(afterIndex)
		writer := s.log.NewWriter(gapStart, s.getView().GetTimeline().ID)
		for gapEnd = min(gapEnd, endIndex); writer.LastIndex() < gapEnd && err == nil; {
			source, segment := peers.findSource(writer.LastIndex())
			if source == nil {
				break
			}
			err = s.copySegment(ctx, source.client, segment, writer, min(gapEnd, segment.Last))
		}
		if err = errors.Join(err, writer.Close()); writer.LastIndex() == gapStart {
			break
		}
		hasCopied, afterIndex = true, writer.LastIndex()
	}
	return hasCopied, err
}

var errRangeComplete = errors.New("the range is complete")

// copySegment extends the range of writer to endIndex.
func (s *Service) copySegment(ctx context.Context, client *forward.Client, segment feedlog.Segment, writer *feedlog.Writer, endIndex uint64) error {
	source := &remoteSegment{service: s, ctx: ctx, client: client, next: segmentRange{Name: segment.Name}}
	if segment.Last == endIndex && writer.CanImport(segment) {
		return writer.ImportSegment(segment, source)
	}
	err := feedlog.NewSegmentReader(source).ReadBatches(segment.SizeBytes, writer.LastIndex(), func(event *change.Event) error {
		if event.Index > endIndex {
			return errRangeComplete
		}
		return writer.WriteEvent(event)
	})
	if err != nil && !errors.Is(err, errRangeComplete) {
		return err
	}
	return writer.WriteEvent(&change.Event{Kind: change.KindProgress, Index: endIndex})
}

// remoteSegment reads a peer's segment from its start.
type remoteSegment struct {
	service *Service
	ctx     context.Context
	client  *forward.Client
	next    segmentRange
}

func (r *remoteSegment) Read(destination []byte) (int, error) {
	ctx, cancel := context.WithTimeout(r.ctx, rangeTimeout)
	defer cancel()
	r.next.Length = int64(len(destination))
	content, err := r.service.calls.readSegment(ctx, r.client, r.next)
	if err == nil && len(content) == 0 {
		err = io.EOF
	}
	byteCount := copy(destination, content)
	r.next.Offset += int64(byteCount)
	return byteCount, err
}
