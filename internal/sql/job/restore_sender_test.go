package job

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/s2"

	"quorate/internal/harness/require"
)

// The leader of this test has no RestoreSequencer, like one of release 0.5.0.
func TestRestoreStepsThatOvertakeOthersAreRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := make([]byte, 9*restoreChunkBytes+4096)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		var mutex sync.Mutex
		var staged, finished []byte
		sender := RestoreSender{WindowSize: 4, Send: func(step RestoreStep) error {
			time.Sleep(time.Duration(3-step.Offset/restoreChunkBytes%4) * time.Millisecond)
			mutex.Lock()
			defer mutex.Unlock()
			if step.Offset != int64(len(staged)) {
				return errors.New("the step is early")
			}
			if staged = append(staged, step.Pages...); step.Action == RestoreFinish {
				finished = staged
			}
			return nil
		}}
		require.NoError(t, sender.SendFile(bytes.NewReader(expected), int64(len(expected))))
		if !bytes.Equal(finished, expected) {
			t.Fatalf("the restore finished with %d bytes, which differ from the %d of its file", len(finished), len(expected))
		}
	})
}

func TestLongCheckKeepsTheRestoreFromTimingOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lastStepTime := time.Now()
		sender := RestoreSender{
			Send: func(step RestoreStep) error {
				if time.Since(lastStepTime) >= restoreIdleTimeout {
					return ErrRestoreSuperseded
				}
				lastStepTime = time.Now()
				return nil
			},
			CheckStaged: func(uint64) error {
				time.Sleep(3 * restoreIdleTimeout)
				return nil
			},
		}
		require.NoError(t, sender.SendFile(bytes.NewReader(make([]byte, 4096)), 4096))
	})
}

func TestRestoreStepHasTheEncodingOfRelease050(t *testing.T) {
	type releasedStep struct{ CompressedPages []byte }
	expected := bytes.Repeat([]byte("page"), 1024)
	var step RestoreStep
	var released releasedStep
	for _, encoded := range []releasedStep{{}, {s2.Encode(nil, expected)}} {
		text, err := json.Marshal(encoded)
		require.NoError(t, errors.Join(err, json.Unmarshal(text, &step)))
	}
	text, err := json.Marshal(step)
	require.NoError(t, errors.Join(err, json.Unmarshal(text, &released)))
	if actual, err := s2.Decode(nil, released.CompressedPages); err != nil || !bytes.Equal(actual, expected) || !bytes.Equal(step.Pages, expected) {
		t.Fatalf("decoded %d and %d bytes with error %v, expected %d", len(step.Pages), len(actual), err, len(expected))
	}
}
