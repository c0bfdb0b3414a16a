package snapshot

import (
	"cmp"
	"fmt"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

// checkpointBytesPerSecond is the default rate of a checkpoint's transfer, whose receiver has no Pacer.
const checkpointBytesPerSecond = 128 << 20

// sendCheckpoint answers a receiver of release 0.5.0, which takes the groups in ascending order.
func (s *sender) sendCheckpoint(received request) error {
	if err := s.openCheckpoint(received.minimumIndex); err != nil {
		return s.sendRefusal(err)
	}
	selected := received.stripe
	if received.version == checkpointVersion {
		selected = stripe{count: 1, pageCounts: s.export.Description().PageCounts}
		reply := newMessage(kindDescription)
		reply.content = pagestore.AppendDescription(reply.content, s.export.Description())
		if err := s.stream.sendMessage(s.ctx, reply); err != nil {
			return err
		}
	}
	s.stream.limitWrites(float64(cmp.Or(s.options.BytesPerSecond, checkpointBytesPerSecond)) / float64(selected.count))
	groups := startGroupStage(s.pipeline, selected)
	return s.sendAnswers(startSerialStage(s.pipeline, groups, sourceLookaheadCount, s.startExpectedRead))
}

// startExpectedRead receives the hashes of expected and starts to answer them.
func (s *sender) startExpectedRead(expected pagestore.Group) (chan answer, error) {
	return receiveValue(s.stream, kindHashes, func(payload []byte) (chan answer, error) {
		group, hashes, err := decodeHashes(payload)
		if err == nil && group != expected {
			err = fmt.Errorf("%w: received the hashes of group %+v, expected %+v", codec.ErrMalformed, group, expected)
		}
		if err != nil {
			return nil, err
		}
		return s.startRead(group, hashes, true), nil
	})
}

func (s *sender) openCheckpoint(minimumIndex uint64) error {
	if s.store.LastCheckpoint().Index < minimumIndex && s.options.ForceCheckpoint != nil {
		if err := s.waitForCheckpoint(minimumIndex); err != nil {
			return fmt.Errorf("force checkpoint of index %d: %w", minimumIndex, err)
		}
	}
	s.export = &sharedExport{Export: s.store.OpenExport()}
	return verifyIndex(s.export.Description(), minimumIndex)
}

// waitForCheckpoint runs ForceCheckpoint and meanwhile keeps the receiver from timing out.
func (s *sender) waitForCheckpoint(minimumIndex uint64) error {
	result := make(chan error, 1)
	s.Go(func() error {
		result <- s.options.ForceCheckpoint(s.ctx, minimumIndex)
		return nil
	})
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(s.stream.idleTimeout / 10):
			if err := s.stream.sendMessage(s.ctx, newMessage(kindKeepalive)); err != nil {
				return err
			}
		}
	}
}
