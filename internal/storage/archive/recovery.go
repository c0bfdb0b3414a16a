package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/platform/codec"
)

const recoveriesName = "recoveries"

// Recovery is a run of `quorate recover` at Time, on a survivor whose log ended at Index. The former cluster may
// have acknowledged later writes, so the state is unknown from the survivor's last change until Time.
type Recovery struct {
	Index uint64    `json:"index"`
	Time  time.Time `json:"time"`
}

// String describes the period whose state is unknown.
func (r Recovery) String() string {
	return fmt.Sprintf("the times between index %d and `quorate recover` at %s", r.Index, FormatTime(r.Time))
}

// PutRecoveries records the recoveries that led to the writer of history id. It precedes CreateHistory.
func (a *Archive) PutRecoveries(ctx context.Context, id HistoryID, recoveries []Recovery) error {
	var content []byte
	for _, recovery := range recoveries {
		content = codec.AppendInt(codec.AppendUint(content, recovery.Index), recovery.Time.UnixMilli())
	}
	return a.putObject(ctx, (&History{ID: id}).joinName(recoveriesName), content)
}

// loadRecoveries sets c.Recoveries to those in the bridge. It sets none if the object is missing or damaged.
func (c *Coverage) loadRecoveries(ctx context.Context) error {
	if !c.continuesOtherCluster() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := c.archive.readObject(ctx, c.joinName(recoveriesName), func(reader *codec.Reader) {
		for reader.Len() > 0 && reader.Err() == nil {
			if recovery := (Recovery{reader.ReadUint(), time.UnixMilli(reader.ReadInt())}); recovery.Index >= c.predecessor.LastIndex {
				c.Recoveries = append(c.Recoveries, recovery)
			}
		}
	})
	if errors.Is(err, ErrDamaged) {
		c.Recoveries, err = nil, nil
	}
	return err
}

func (c Coverage) continuesOtherCluster() bool {
	return c.predecessor != nil && c.predecessor.ID.ClusterID != c.ID.ClusterID
}

// checkLosses refuses a state for instant if the cluster may have lost writes that it had then.
func (r stateRange) checkLosses(ctx context.Context, instant time.Time) error {
	c := r.source.Coverage
	recoveries, err := r.listRecoveries(ctx)
	if err != nil {
		return err
	}
	for _, recovery := range recoveries {
		if recovery.Time.Before(r.lastChangeTime) || recovery.Time.Before(c.predecessor.Head.EndTime) {
			recovery.Time = c.Head.StartTime // The survivor's clock was behind.
		}
		if !instant.After(recovery.Time) && r.lowIndex <= recovery.Index && recovery.Index <= r.highIndex {
			return fmt.Errorf("the archive does not cover %s: `quorate recover` may have lost writes before that time; --index %d restores what remains",
				FormatTime(instant), recovery.Index)
		}
	}
	for current := &c; current != nil; current = current.predecessor {
		lag := current.Origin.ClockLag
		if lag > 0 && r.highIndex+1 >= current.Origin.Timeline.StartIndex && !instant.After(current.Head.StartTime.Add(lag)) {
			return fmt.Errorf("the archive does not cover %s: history %s may lack earlier writes, and its clock was up to %v behind that of the store; "+
				"--index %d restores the state at that time by that clock", FormatTime(instant), current.ID, lag, r.highIndex)
		}
	}
	return nil
}

// listRecoveries returns the recoveries of the bridge. Without a record, any new term within r may follow one.
func (r stateRange) listRecoveries(ctx context.Context) ([]Recovery, error) {
	c := r.source.Coverage
	if len(c.Recoveries) > 0 || !c.continuesOtherCluster() || r.lowIndex > c.Head.StartIndex {
		return c.Recoveries, nil
	}
	first, err := c.findOwner(r.lowIndex).readEntry(ctx, r.lowIndex)
	last, lastError := c.findOwner(r.highIndex).readEntry(ctx, r.highIndex)
	if err := errors.Join(err, lastError); err == nil && first.Term == last.Term || err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	return []Recovery{{r.lowIndex, c.Head.StartTime}}, nil
}
