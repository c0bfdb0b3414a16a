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

// checkRecoveries refuses a target time whose state is unknown. It follows the replay.
func (r *logReplay) checkRecoveries() error {
	c, recoveries := r.coverage, r.coverage.Recoveries
	if len(recoveries) == 0 && c.continuesOtherCluster() && r.termStartIndex > c.predecessor.LastIndex {
		recoveries = []Recovery{{r.termStartIndex - 1, c.Head.StartTime}} // Without a record, any term may follow a recovery.
	}
	for _, recovery := range recoveries {
		if recovery.Time.Before(r.position.LastChangeTime) || recovery.Time.Before(c.predecessor.Head.EndTime) {
			recovery.Time = c.Head.StartTime // The survivor's clock was behind.
		}
		if r.isAfterTarget(recovery.Time.UnixMilli()) && r.lastChangeIndex <= recovery.Index && recovery.Index <= r.position.Index {
			return fmt.Errorf("the archive does not cover %s: `quorate recover` may have lost writes before that time; --index %d restores what remains",
				r.target, recovery.Index)
		}
	}
	return nil
}
