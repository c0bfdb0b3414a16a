package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

// Change describes one changeset: the transactions that committed together.
type Change struct {
	// Index is the log index at which the change took effect.
	Index     uint64    `json:"index"`
	Time      time.Time `json:"time"`
	PageCount uint64    `json:"pages"`

	pageKinds PageKind
}

// PageKind is a set of the pages that reveal schema changes and long operations.
type PageKind uint8

// The kinds of pages.
const (
	// PageState changes with the schema, and with any PageRecord.
	PageState PageKind = 1 << iota
	// PageRecord holds users, members, slots and advisory locks, which some applications change all the time.
	PageRecord
	PageJob
)

func (c Change) isOperation() bool { return c.pageKinds&PageJob != 0 || c.pageKinds == PageState }

// ChangeMeter measures the changes in consecutive entries. The zero value is ready for use.
type ChangeMeter struct {
	// ClassifyPage, if set, returns 0 for the pages that ordinary writes change.
	ClassifyPage func(space pagestore.Space, number uint32) PageKind

	current Change
}

// measureChanges returns the changes that end in entries.
func (m *ChangeMeter) measureChanges(entries []Entry) ([]Change, error) {
	var changes []Change
	for _, entry := range entries {
		if len(entry.Data) == 0 {
			continue
		}
		header, body, err := changeset.SplitEntry(entry.Data)
		if header.Part == 0 {
			m.current = Change{}
		}
		if err == nil {
			err = changeset.VisitOperations(body, m.countOperation)
		}
		if err != nil {
			return nil, fmt.Errorf("entry %d: %w", entry.Index, err)
		}
		if header.IsFinal {
			m.current.Index, m.current.Time = entry.Index, time.UnixMilli(header.UnixMilliseconds)
			changes = append(changes, m.current)
		}
	}
	return changes, nil
}

func (m *ChangeMeter) countOperation(target changeset.Target, _ []byte) {
	if !target.IsResize && target.Space < SpaceCount {
		m.current.PageCount++
		if m.ClassifyPage != nil {
			m.current.pageKinds |= m.ClassifyPage(target.Space, target.Number)
		}
	}
}

// ListChanges returns the changes from since to until, in log order. Without readsAll it returns only
// the largest change of each segment, which needs no download.
// segments is a result of ListSegments.
func (h *History) ListChanges(ctx context.Context, segments []Segment, since, until time.Time, readsAll bool) ([]Change, error) {
	segments = removeContainedSegments(segments)
	if end := slices.IndexFunc(segments, func(segment Segment) bool { return segment.LatestTime.After(until) }); end >= 0 {
		segments = segments[:end+1]
	}
	start := slices.IndexFunc(segments, func(segment Segment) bool { return !segment.LatestTime.Before(since) })
	if start < 0 {
		return nil, nil
	}
	var changes []Change
	addChange := func(change Change) {
		isRepeated := len(changes) > 0 && change.Index <= changes[len(changes)-1].Index
		if change.PageCount > 0 && !isRepeated && !change.Time.Before(since) && !change.Time.After(until) {
			changes = append(changes, change)
		}
	}
	if !readsAll {
		for _, segment := range segments[start:] {
			addChange(segment.Largest)
		}
		return changes, nil
	}
	var meter ChangeMeter
	err := fetchInOrder(ctx, segments[start:], h.ReadSegment, func(segment Segment, entries []Entry) error {
		measured, err := meter.measureChanges(entries)
		for _, change := range measured {
			if change.Index == segment.Largest.Index { // Its first parts can precede the segments that are read.
				change = segment.Largest
			}
			addChange(change)
		}
		return err
	})
	return changes, err
}
