package statemachine

import (
	"context"
	"errors"
	"testing"

	"quorate/internal/storage/changeset"
)

// A digest beside an error would look like that of a diverged replica.
func TestFailedVerificationHasNoDigest(t *testing.T) {
	log := newLog(t, newView(1, "a", "b", "c"), 2, "value", "")
	header, _, _ := changeset.SplitEntry(log[2].Data)
	header.Format = changeset.Format060
	log[2].Data = changeset.AppendHeader(nil, header)
	m := openMachine(t, newOptions(t), log)
	version := m.Store.Acquire()
	defer version.Release()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if digest, err := m.hashVersion(ctx, version); digest != "" || !errors.Is(err, context.Canceled) {
		t.Errorf("digest = %q with error %v, expected none and a cancellation", digest, err)
	}
}
