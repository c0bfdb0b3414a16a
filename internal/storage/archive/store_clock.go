package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"
)

// The clock of the store outlives every leader, rollback and recovery. It is only ever a reason to refuse a time.

const clockProbeName = "clock-probe"

func (a *Archive) readModificationTime(ctx context.Context, name string) (time.Time, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	storeTime, err := a.store.GetModificationTime(ctx, name)
	if err != nil {
		return storeTime, fmt.Errorf("read the time of %s: %w", name, err)
	}
	return storeTime, nil
}

// ClockLag bounds how far a clock is behind that of the store.
type ClockLag struct{ Min, Max time.Duration }

// MeasureClockLag compares readClock with the time that the store gives a new object of history id.
func (a *Archive) MeasureClockLag(ctx context.Context, id HistoryID, readClock func() time.Time) (ClockLag, error) {
	name, startTime := (&History{ID: id}).joinName(clockProbeName), readClock()
	if err := a.putObject(ctx, name, nil); err != nil {
		return ClockLag{}, err
	}
	endTime := readClock()
	storeTime, err := a.readModificationTime(ctx, name)
	return ClockLag{Min: storeTime.Sub(endTime), Max: storeTime.Add(time.Second).Sub(startTime)}, err // S3 truncates its times to seconds.
}

// HasClockStepped reports whether a clock with lag is ahead of the one that ended h. The interval after that end is then no mere outage.
func (h *History) HasClockStepped(ctx context.Context, lag ClockLag) (bool, error) {
	if h.HeadError != nil {
		return false, nil
	}
	storeTime, err := h.archive.readModificationTime(ctx, h.joinName(headDirectory, h.headNames[len(h.headNames)-1]))
	if errors.Is(err, fs.ErrNotExist) { // A running cluster has replaced the head, so no interval follows it.
		return false, nil
	}
	return storeTime.Sub(h.Head.EndTime)-lag.Max > maxClockStep, err
}
