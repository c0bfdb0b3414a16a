package membership

import "slices"

// MaxTimelineCount bounds View.Timelines.
const MaxTimelineCount = 32

// Timeline is a stretch of the log that began with a cold start or a recovery. Two cold starts from copies of the same disks
// draw different IDs, so a timeline and an index identify an entry where a term and an index do not. The zero Timeline is the
// one that precedes all others.
type Timeline struct {
	ID uint64
	// StartIndex is the index of the view that began the timeline, or the next one after a recovery. The entries before it belong to its parent.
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

// FindTimelineID returns the ID of the timeline that has index in a log with v. It is 0 before the listed timelines.
func (v *View) FindTimelineID(index uint64) (id uint64) {
	for _, timeline := range v.Timelines {
		if timeline.StartIndex <= index {
			id = timeline.ID
		}
	}
	return id
}

// IncludesIndex reports whether a log with v has the same entries up to index as a log that was in the timeline with timelineID
// at that index or later. Like LacksTimeline, it trusts a timeline that v may have forgotten.
func (v *View) IncludesIndex(timelineID, index uint64) bool {
	position := slices.IndexFunc(v.Timelines, func(timeline Timeline) bool { return timeline.ID == timelineID })
	if position < 0 && timelineID != 0 && len(v.Timelines) < MaxTimelineCount {
		return false
	}
	return position+1 == len(v.Timelines) || index < v.Timelines[position+1].StartIndex
}

// BeginTimeline makes v, which must not be in a log yet, the first view of a timeline. randomValue becomes its ID.
func (v *View) BeginTimeline(randomValue uint64) {
	kept := v.Timelines[max(0, len(v.Timelines)+1-MaxTimelineCount):]
	v.Timelines = append(slices.Clip(kept), Timeline{ID: randomValue, StartIndex: v.Index})
}
