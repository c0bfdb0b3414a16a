package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"quorate/internal/platform/codec"
)

const periodDirectory = "periods"

// maxClockStep is the largest difference between consecutive times of one period, apart from time that is known to have passed.
// It exceeds a leader change, and the delay between the time of a change and its commit.
const maxClockStep = 5 * time.Second

// period is a stretch of a history in which the cluster's clock ran without a step. An outage or a step of the clock lies
// between two periods, and no change does.
type period struct {
	// The period begins with the state at firstIndex, and has the changes up to lastIndex.
	firstIndex, lastIndex uint64
	firstTime, lastTime   time.Time
	// followsStep says that the clock was set forward, so the time since the previous period is no mere outage.
	followsStep bool
}

func newPeriod(firstIndex, lastIndex uint64, instant time.Time) period {
	instant = time.UnixMilli(instant.UnixMilli())
	return period{firstIndex: firstIndex, lastIndex: lastIndex, firstTime: instant, lastTime: instant}
}

func newChangePeriod(change Change) period {
	return newPeriod(change.Index-1, change.Index, change.Time)
}

func (p *period) extend(next period) {
	p.lastIndex = max(p.lastIndex, next.lastIndex)
	if next.firstTime.Before(p.firstTime) {
		p.firstTime = next.firstTime
	}
	if next.lastTime.After(p.lastTime) {
		p.lastTime = next.lastTime
	}
}

// periodList is in the order of the log.
type periodList []period

// isContinuedBy reports whether next belongs to the last period, given that up to elapsed has passed.
func (l periodList) isContinuedBy(next period, elapsed time.Duration) bool {
	if len(l) == 0 {
		return false
	}
	step := next.firstTime.Sub(l[len(l)-1].lastTime)
	return step >= -maxClockStep && (step <= maxClockStep || step-maxClockStep <= elapsed)
}

// add may modify the last period of l.
func (l periodList) add(next period, elapsed time.Duration) periodList {
	if !l.isContinuedBy(next, elapsed) {
		return append(l, next)
	}
	l[len(l)-1].extend(next)
	return l
}

// PeriodTable records the periods of a history. Its writer stores it only when a period begins; the head extends the last one.
// It is not safe for concurrent use.
type PeriodTable struct {
	history *History
	periods periodList
	// hasEarlierPart says that the history began without the table.
	hasEarlierPart bool
	// isChanged is set if the stored table and a later head do not give periods.
	isChanged bool
	// storedCount is the number of periods in the stored table.
	storedCount int
}

// BeginPeriodTable returns a table that starts at head, the stored one, and ends with the stored log.
func (h *History) BeginPeriodTable(ctx context.Context, head Head) (*PeriodTable, error) {
	table := &PeriodTable{
		history: h, periods: periodList{newPeriod(head.LastIndex, head.LastIndex, head.EndTime)}, isChanged: true,
		hasEarlierPart: head.LastIndex > head.StartIndex || !head.EndTime.Equal(head.StartTime),
	}
	return table, table.observeStoredLog(ctx, head.LastIndex)
}

// ObserveEntries takes the next entries that the history has stored. elapsed is the time since the start of the previous upload
// by a monotonic clock, or 0 if another session made that one.
func (t *PeriodTable) ObserveEntries(entries []Entry, elapsed time.Duration) {
	for _, entry := range entries {
		if changeTime, found := entry.getChangeTime(); found && entry.Index > t.getLast().lastIndex {
			t.observe(newChangePeriod(Change{Index: entry.Index, Time: changeTime}), elapsed)
		}
	}
}

// ObserveEnd is ObserveEntries for the end of the next head.
func (t *PeriodTable) ObserveEnd(lastIndex uint64, endTime time.Time, elapsed time.Duration) {
	t.observe(newPeriod(lastIndex, lastIndex, endTime), elapsed)
}

func (t *PeriodTable) observe(next period, elapsed time.Duration) {
	previousCount, previousStart := len(t.periods), t.getLast().firstTime
	next.followsStep = elapsed > 0
	t.periods = t.periods.add(next, elapsed)
	t.isChanged = t.isChanged || len(t.periods) > previousCount || !t.getLast().firstTime.Equal(previousStart)
}

func (t *PeriodTable) getLast() *period { return &t.periods[len(t.periods)-1] }

// MarkSteps records that a step of the clock may precede each period that is not stored yet.
func (t *PeriodTable) MarkSteps() {
	for offset := max(t.storedCount, 1); offset < len(t.periods); offset++ {
		t.periods[offset].followsStep = true
	}
}

// DropBefore forgets the periods that end before index.
func (t *PeriodTable) DropBefore(index uint64) {
	for len(t.periods) > 1 && t.periods[1].firstIndex < index {
		t.periods, t.storedCount = t.periods[1:], max(t.storedCount-1, 0)
	}
	t.hasEarlierPart = t.hasEarlierPart && t.periods[0].firstIndex >= index
}

// PutIfChanged precedes the upload of the next head. storedEnd is the EndTime of the present one. The name starts with term,
// so that the late write of a former leader does not count.
func (t *PeriodTable) PutIfChanged(ctx context.Context, term uint64, storedEnd time.Time) error {
	if !t.isChanged {
		return nil
	}
	content := codec.AppendInt(codec.AppendBool(nil, t.hasEarlierPart), storedEnd.UnixMilli())
	for _, stored := range t.periods {
		content = codec.AppendInt(appendUints(content, stored.firstIndex, stored.lastIndex), stored.firstTime.UnixMilli())
		content = codec.AppendBool(codec.AppendInt(content, stored.lastTime.UnixMilli()), stored.followsStep)
	}
	earlierNames, err := t.history.archive.listObjects(ctx, t.history.joinName(periodDirectory), "")
	if err != nil {
		return err
	}
	number := uint64(1)
	for _, name := range earlierNames {
		if fields := parseNumbers(name, 2); fields != nil {
			number = max(number, fields[1]+1)
		}
	}
	if err := t.history.archive.putObject(ctx, t.history.joinName(periodDirectory, formatIndex(term)+"-"+formatIndex(number)), content); err != nil {
		return err
	}
	t.isChanged, t.storedCount = false, len(t.periods)
	ownPrefix := formatIndex(term + 1)
	return t.history.deleteObjects(ctx, periodDirectory, slices.DeleteFunc(earlierNames, func(name string) bool { return name > ownPrefix }))
}

// ReadPeriodTable returns the periods up to the end of the stored log, or nil if the table or the head is missing or damaged.
func (h *History) ReadPeriodTable(ctx context.Context) (*PeriodTable, error) {
	table, storedEnd, err := h.readNewestPeriodTable(ctx)
	if table == nil || h.HeadError != nil {
		return nil, err
	}
	last := table.getLast()
	tableIndex := last.lastIndex
	if h.Head.LastIndex >= tableIndex && h.Head.EndTime.UnixMilli() != storedEnd.UnixMilli() {
		last.lastIndex, last.lastTime = h.Head.LastIndex, slices.MaxFunc([]time.Time{last.lastTime, h.Head.EndTime}, time.Time.Compare)
	}
	return table, table.observeStoredLog(ctx, tableIndex)
}

// observeStoredLog adds the segments that follow the head. t has the times of the changes up to tableIndex.
func (t *PeriodTable) observeStoredLog(ctx context.Context, tableIndex uint64) error {
	segments, err := t.history.ListSegments(ctx, max(t.getLast().lastIndex, tableIndex+1))
	if err != nil {
		return err
	}
	return fetchInOrder(ctx, segments, t.history.readChangeTimes, func(_ Segment, changes []Change) error {
		for _, change := range changes {
			if last := t.getLast(); change.Index > last.lastIndex {
				t.observe(newChangePeriod(change), 0)
			} else if change.Index > tableIndex && change.Time.After(last.lastTime) { // It committed while its leader confirmed the head.
				last.lastTime = change.Time
			}
		}
		return nil
	})
}

// readNewestPeriodTable starts again if a writer has replaced the table meanwhile.
func (h *History) readNewestPeriodTable(ctx context.Context) (_ *PeriodTable, storedEnd time.Time, _ error) {
	directory := h.joinName(periodDirectory)
	for previousName := ""; ; {
		names, err := h.archive.listObjects(ctx, directory, "")
		if err != nil || len(names) == 0 || names[len(names)-1] == previousName {
			return nil, storedEnd, err
		}
		table := &PeriodTable{history: h}
		previousName = names[len(names)-1]
		err = h.archive.readObject(ctx, path.Join(directory, previousName), func(reader *codec.Reader) {
			table.hasEarlierPart, storedEnd = reader.ReadBool(), time.UnixMilli(reader.ReadInt())
			for len(table.periods) == 0 || reader.Len() > 0 && reader.Err() == nil {
				table.periods = append(table.periods, period{
					reader.ReadUint(), reader.ReadUint(), time.UnixMilli(reader.ReadInt()), time.UnixMilli(reader.ReadInt()), reader.ReadBool(),
				})
			}
		})
		if table.storedCount = len(table.periods); err == nil {
			return table, storedEnd, nil
		} else if !errors.Is(err, ErrDamaged) {
			return nil, storedEnd, err
		}
	}
}
