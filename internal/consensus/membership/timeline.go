package membership

import (
	"math"
	"slices"
)

// MaxTimelineCount bounds View.Timelines.
const MaxTimelineCount = 32

// Timeline is a stretch of the log that began with a cold start or a recovery. Two cold starts from copies of the same disks
// draw different IDs, so a timeline and an index identify an entry where a term and an index do not. The zero Timeline is the
// one that precedes all others.
type Timeline struct {
	ID uint64
	// StartIndex is the index of the view that began the timeline, or the next one after a recovery. The entries before it belong to its parent.
	StartIndex uint64
	// ForkIndex is the first entry that the cold start or recovery wrote. Another copy of the parent can have a change there.
	// Invariant: ForkIndex <= StartIndex, and the entries from it up to StartIndex change no data.
	ForkIndex uint64
}

// GetTimeline returns the timeline to which v belongs.
func (v *View) GetTimeline() Timeline {
	if len(v.Timelines) == 0 {
		return Timeline{}
	}
	return v.Timelines[len(v.Timelines)-1]
}

// LacksTimeline reports whether a log with v certainly did not pass through timeline.
func (v *View) LacksTimeline(timeline Timeline) bool {
	mayBeForgotten := len(v.Timelines) == MaxTimelineCount && timeline.StartIndex < v.Timelines[0].StartIndex
	return timeline != Timeline{} && !mayBeForgotten && v.findTimeline(timeline.ID) < 0
}

// findTimeline returns an offset in v.Timelines, or -1.
func (v *View) findTimeline(timelineID uint64) int {
	return slices.IndexFunc(v.Timelines, func(timeline Timeline) bool { return timeline.ID == timelineID })
}

// FindTimelineID returns the ID of the timeline that has index in a log with v. It is 0 before the listed timelines.
func (v *View) FindTimelineID(index uint64) (id uint64) {
	for _, timeline := range v.Timelines {
		if timeline.ForkIndex <= index {
			id = timeline.ID
		}
	}
	return id
}

// IncludesIndex reports whether the entries up to index, which a member applied in the timeline with timelineID, are in a log with v.
// Like LacksTimeline, it trusts a timeline that v may have forgotten.
func (v *View) IncludesIndex(timelineID, index uint64) bool {
	return index < v.findSuccessor(timelineID).StartIndex
}

// IncludesPosition is IncludesIndex for a result of FindTimelineID, which can come from any copy of the cluster.
func (v *View) IncludesPosition(timelineID, index uint64) bool {
	return index < v.findSuccessor(timelineID).ForkIndex
}

// findSuccessor returns the timeline that ends the one with timelineID. Its indexes are 0 if v lacks that one, and the maximum if
// that is the last.
func (v *View) findSuccessor(timelineID uint64) Timeline {
	switch offset := v.findTimeline(timelineID); {
	case offset < 0 && timelineID != 0 && len(v.Timelines) < MaxTimelineCount:
		return Timeline{}
	case offset+1 == len(v.Timelines):
		return Timeline{StartIndex: math.MaxUint64, ForkIndex: math.MaxUint64}
	default:
		return v.Timelines[offset+1]
	}
}

// BeginTimeline makes v, which must not be in a log yet, the first view of timeline.
func (v *View) BeginTimeline(timeline Timeline) {
	kept := v.Timelines[max(0, len(v.Timelines)+1-MaxTimelineCount):]
	v.Timelines = append(slices.Clip(kept), timeline)
}
