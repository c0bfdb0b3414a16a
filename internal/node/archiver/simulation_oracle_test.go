package archiver

import (
	"bytes"
	"fmt"
	"slices"
	"time"
)

// clockSpan is a range of true time in which the cluster's clock was ahead by offset. Without a leader, two spans overlap.
type clockSpan struct {
	start, end time.Time
	offset     time.Duration
	// isUnwitnessed says that the archive may not have been reachable under this clock.
	isUnwitnessed bool
}

func (s *simulation) listLogs() []abandonedLog {
	return append(slices.Clip(s.abandoned), abandonedLog{entries: s.entries, keptCount: len(s.entries)})
}

// wasCurrentAt reports whether page was the database at moment, a true time. It may lack writes whose loss the archive cannot know.
func (s *simulation) wasCurrentAt(page []byte, moment time.Time) bool {
	current, currentKnown := &loggedEntry{}, &loggedEntry{}
	for _, log := range s.listLogs() {
		for _, entry := range log.entries {
			if entry.trueTime.Before(moment) && !entry.trueTime.Before(current.trueTime) {
				current = entry
			}
			isUnknown := slices.ContainsFunc(s.abandoned, func(former abandonedLog) bool {
				return slices.Contains(former.entries[former.keptCount+len(former.knownLosses):], entry)
			})
			if entry.trueTime.Before(moment) && !entry.trueTime.Before(currentKnown.trueTime) && !isUnknown {
				currentKnown = entry
			}
		}
	}
	return moment.Before(time.Now()) && (bytes.Equal(page, current.page) || bytes.Equal(page, currentKnown.page))
}

// isExactAt reports whether page has the writes of one log that are stamped before instant, and no others. That log must
// not have been abandoned by then, and must not lack an earlier write unless that had been lost by then.
func (s *simulation) isExactAt(page []byte, instant time.Time) bool {
	isEarlier := func(entry *loggedEntry) bool { return !entry.stamp.IsZero() && entry.stamp.Before(instant) }
	logs := s.listLogs()
	for offset, log := range logs {
		end, expected := len(log.entries), []byte(nil)
		for end > 0 && !isEarlier(log.entries[end-1]) {
			end--
		}
		if end > 0 {
			expected = log.entries[end-1].page
		}
		hasLaterWrite := slices.ContainsFunc(log.entries[:end], func(entry *loggedEntry) bool { return !entry.stamp.Before(instant) })
		lacksWrite := slices.ContainsFunc(logs[:offset], func(former abandonedLog) bool {
			return !instant.After(former.lostAt) && slices.ContainsFunc(former.knownLosses, isEarlier) && end <= former.keptCount
		})
		isOutdated := end > log.keptCount && slices.ContainsFunc(logs[offset+1:], func(later abandonedLog) bool {
			return slices.ContainsFunc(later.entries, func(entry *loggedEntry) bool { return isEarlier(entry) && !slices.Contains(log.entries, entry) })
		})
		if bytes.Equal(page, expected) && !hasLaterWrite && !lacksWrite && !isOutdated {
			return true
		}
	}
	return false
}

func (s *simulation) describePage(page []byte) string {
	for offset, log := range s.listLogs() {
		if index := slices.IndexFunc(log.entries, func(entry *loggedEntry) bool { return bytes.Equal(entry.page, page) }); index >= 0 {
			return fmt.Sprintf("the state at index %d of log %d", index+1, offset)
		}
	}
	return "a state that never existed"
}

// listMoments returns the true times at which the cluster's clock showed instant.
func (s *simulation) listMoments(instant time.Time) (moments []time.Time) {
	for _, span := range s.clockSpans {
		if moment := instant.Add(-span.offset); !moment.Before(span.start) && !moment.After(span.end) {
			moments = append(moments, moment)
		}
	}
	return moments
}

// omitsLostWrite reports whether page lacks a write that a recovery lost after instant, and that precedes instant by every clock.
func (s *simulation) omitsLostWrite(page []byte, instant time.Time) bool {
	return slices.ContainsFunc(s.abandoned, func(log abandonedLog) bool {
		offset := slices.IndexFunc(log.knownLosses, func(entry *loggedEntry) bool { return !entry.stamp.IsZero() })
		return offset >= 0 && instant.Before(log.recoveredAt) && log.knownLosses[offset].trueTime.Add(s.config.maxSkew).Before(instant) &&
			log.knownLosses[offset].stamp.Before(instant) &&
			!s.includesEntry(page, log.knownLosses[offset])
	})
}

// includesEntry reports whether page is a state at or after included, in any log.
func (s *simulation) includesEntry(page []byte, included *loggedEntry) bool {
	return slices.ContainsFunc(s.listLogs(), func(log abandonedLog) bool {
		offset := slices.Index(log.entries, included)
		return offset >= 0 && slices.ContainsFunc(log.entries[offset:], func(entry *loggedEntry) bool { return bytes.Equal(entry.page, page) })
	})
}

// isRightAt is the invariant for a restore of instant: page was current when the cluster's clock showed instant, or within maxSkew of
// instant. If a wrong clock had no witness, page may instead follow the stamps of the writes.
func (s *simulation) isRightAt(page []byte, instant time.Time) bool {
	lacksWitness := slices.ContainsFunc(s.clockSpans, func(span clockSpan) bool { return span.isUnwitnessed && span.offset != 0 })
	if lacksWitness && s.isExactAt(page, instant) {
		return true
	}
	moments := s.listMoments(instant)
	for offset, span := range s.clockSpans { // A clock that left no trace looks like the one before it.
		if moment := instant.Add(-s.clockSpans[max(offset-1, 0)].offset); span.isUnwitnessed && moment.After(span.start) && moment.Before(span.end) {
			moments = append(moments, moment)
		}
	}
	for _, log := range s.listLogs() {
		for _, entry := range log.entries {
			if entry.trueTime.Sub(instant).Abs() < s.config.maxSkew {
				moments = append(moments, entry.trueTime, entry.trueTime.Add(1))
			}
		}
	}
	wasCurrent := slices.ContainsFunc(moments, func(moment time.Time) bool { return s.wasCurrentAt(page, moment) })
	// The record of a recovery expires with its states.
	return wasCurrent && (lacksWitness || s.options.Retention < DefaultRetention || !s.omitsLostWrite(page, instant))
}

// isRightAtIndex is the invariant for a restore of index.
func (s *simulation) isRightAtIndex(page []byte, index uint64) bool {
	return slices.ContainsFunc(s.listLogs(), func(log abandonedLog) bool {
		return index <= uint64(len(log.entries)) && bytes.Equal(log.entries[index-1].page, page)
	})
}
