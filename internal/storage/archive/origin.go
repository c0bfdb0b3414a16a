package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/platform/codec"
)

const originName = "origin"

// maxLateHeadAdvance bounds how far a head that was in flight when its writer stopped can follow the previous head.
const maxLateHeadAdvance = time.Minute

// Timeline is a stretch of a cluster's log that began with a cold start or a recovery.
type Timeline struct{ ID, StartIndex uint64 }

// Origin holds the facts that order the histories of an archive. Releases before 0.6.0 wrote none.
type Origin struct {
	// Timeline is that of the log at the start of the history. It is valid only with HasTimeline, which needs cluster version 6.
	Timeline    Timeline
	HasTimeline bool
	// ClockLag, if positive, is how far the clock of a cluster that may have lost writes was behind that of the store.
	ClockLag time.Duration
	// FollowsStep is the result of HasClockStepped for the predecessor.
	FollowsStep bool

	// earlierEnds has Head.EndTime of each history that existed, by name.
	earlierEnds map[string]time.Time
}

// PutOrigin precedes CreateHistory. earlier is a result of ListHistories.
func (a *Archive) PutOrigin(ctx context.Context, id HistoryID, origin Origin, earlier []*History) error {
	content := codec.AppendBool(appendUints(nil, origin.Timeline.ID, origin.Timeline.StartIndex), origin.HasTimeline)
	content = codec.AppendBool(codec.AppendInt(content, origin.ClockLag.Milliseconds()), origin.FollowsStep)
	for _, history := range earlier {
		content = codec.AppendInt(codec.AppendString(content, history.ID.String()), history.Head.EndTime.UnixMilli())
	}
	return a.putObject(ctx, (&History{ID: id}).joinName(originName), content)
}

// loadOrigin leaves h.Origin zero if the object is missing or damaged. The clocks then order the history.
func (h *History) loadOrigin(ctx context.Context) error {
	if cached, found := h.archive.origins.Load(h.GetKey()); found {
		h.Origin = cached.(Origin)
		return nil
	}
	var origin Origin
	err := h.archive.readObject(ctx, h.joinName(originName), func(reader *codec.Reader) {
		origin = Origin{
			Timeline: Timeline{reader.ReadUint(), reader.ReadUint()}, HasTimeline: reader.ReadBool(),
			ClockLag: time.Duration(reader.ReadInt()) * time.Millisecond, FollowsStep: reader.ReadBool(), earlierEnds: map[string]time.Time{},
		}
		for reader.Len() > 0 && reader.Err() == nil {
			name := reader.ReadString()
			origin.earlierEnds[name] = time.UnixMilli(reader.ReadInt())
		}
	})
	if err == nil {
		h.Origin = origin
	} else if !errors.Is(err, ErrDamaged) {
		return err
	}
	if h.HeadError == nil {
		h.archive.origins.Store(h.GetKey(), h.Origin)
	}
	return nil
}

// findEarlierEnd returns the end that earlier had when h began, if it existed then.
func (h *History) findEarlierEnd(earlier *History) (endTime time.Time, found bool) {
	endTime, found = h.Origin.earlierEnds[earlier.ID.String()]
	return endTime, found && h.archive == earlier.archive && h.ID != earlier.ID
}

// HasEndedBefore reports whether h has had no writer since later began. Only without an origin does it depend on their clocks.
func (h *History) HasEndedBefore(later *History) bool {
	isEarlierByClocks := !h.Head.EndTime.After(later.Head.StartTime)
	if seenEnd, found := later.findEarlierEnd(h); found {
		advance := h.Head.EndTime.Sub(seenEnd).Abs()
		return h.HeadError != nil || advance < time.Millisecond || isEarlierByClocks && advance <= maxLateHeadAdvance
	}
	_, isLater := h.findEarlierEnd(later)
	return isEarlierByClocks && !isLater
}

// IsConcurrentWith reports whether two clusters wrote h and other at the same time.
func (h *History) IsConcurrentWith(other *History) bool {
	return h.ID != other.ID && !h.HasEndedBefore(other) && !other.HasEndedBefore(h)
}

// IsContinuedBy is false if h went on after successor began, as the original of a clone does.
func (h *History) IsContinuedBy(successor *History) bool {
	fork := successor.Origin.Timeline
	hasPassedFork := h.Origin.HasTimeline && successor.Origin.HasTimeline && fork.ID != h.Origin.Timeline.ID && h.Head.LastIndex >= fork.StartIndex
	return successor.Head.Predecessor == h.ID.String() && h.HeadError == nil && h.HasEndedBefore(successor) &&
		h.Head.LastIndex <= successor.Head.StartIndex && !hasPassedFork
}

// sortHistories puts each history after those that its origin names, and otherwise in the order of the start times.
func sortHistories(histories []*History) {
	slices.SortStableFunc(histories, compareStarts)
	for offset := range histories {
		rest := histories[offset:]
		next := slices.IndexFunc(rest, func(history *History) bool {
			return !slices.ContainsFunc(rest, func(other *History) bool { _, found := history.findEarlierEnd(other); return found })
		})
		if next > 0 {
			first := rest[next]
			copy(rest[1:], rest[:next])
			rest[0] = first
		}
	}
}
