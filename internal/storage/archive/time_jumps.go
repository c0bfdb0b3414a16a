package archive

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/platform/codec"
)

const timeJumpsName = "time-jumps"

// TimeJump is a step of Head.EndTime. An outage and a clock that is ahead look alike, so retention counts neither.
type TimeJump struct{ From, To time.Time }

// TimeJumps holds forward steps, oldest first.
type TimeJumps []TimeJump

// ComputeCutoff returns the time that precedes now by retention and the jumps in between. relevant holds those jumps,
// without any part after now.
func (j TimeJumps) ComputeCutoff(now time.Time, retention time.Duration) (cutoff time.Time, relevant TimeJumps) {
	cutoff = now.Add(-retention)
	for _, jump := range slices.Backward(j) {
		if jump.To.After(now) {
			jump.To = now
		}
		if jump.To.After(cutoff) && jump.To.After(jump.From) {
			cutoff, now, relevant = cutoff.Add(jump.From.Sub(jump.To)), jump.From, append(relevant, jump)
		}
	}
	slices.Reverse(relevant)
	return cutoff, relevant
}

// PutTimeJumps replaces the stored jumps. It precedes the PutHead that makes the last of them.
func (h *History) PutTimeJumps(ctx context.Context, jumps TimeJumps) error {
	var content []byte
	for _, jump := range jumps {
		content = codec.AppendInt(codec.AppendInt(content, jump.From.UnixMilli()), jump.To.UnixMilli())
	}
	return h.archive.putObject(ctx, h.joinName(timeJumpsName), content)
}

// ReadTimeJumps returns what PutTimeJumps has stored, or nothing if the object is missing or damaged.
func (h *History) ReadTimeJumps(ctx context.Context) (jumps TimeJumps, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := h.archive.readObject(ctx, h.joinName(timeJumpsName), func(reader *codec.Reader) {
		for reader.Len() > 0 && reader.Err() == nil {
			jumps = append(jumps, TimeJump{time.UnixMilli(reader.ReadInt()), time.UnixMilli(reader.ReadInt())})
		}
	})
	if errors.Is(err, ErrDamaged) {
		return nil, nil
	}
	return jumps, err
}
