package membership

import "slices"

// MaxTimelineCount bounds View.Timelines.
const MaxTimelineCount = 32

// Timeline is a stretch of the log that began with a cold start or a recovery. Two cold starts from copies of the same disks
// draw different IDs, so a timeline and an index identify an entry where a term and an index do not. The zero Timeline is the
// one that precedes all others.
type Timeline struct {
	ID uint64
	// StartIndex is the index of the view that began the timeline. The entries before it belong to its parent.
	StartIndex uint64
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
	return timeline != Timeline{} && !mayBeForgotten && !slices.Contains(v.Timelines, timeline)
}

// BeginTimeline makes v, which must not be in a log yet, the first view of a timeline. randomValue becomes its ID.
func (v *View) BeginTimeline(randomValue uint64) {
	kept := v.Timelines[max(0, len(v.Timelines)+1-MaxTimelineCount):]
	v.Timelines = append(slices.Clip(kept), Timeline{ID: randomValue, StartIndex: v.Index})
}
