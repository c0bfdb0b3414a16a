package inflight

import (
	"testing"
	"time"
)

func TestWindowCoversRoundTripWithinLimits(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 100 * time.Microsecond, 2 * time.Millisecond, 20 * time.Millisecond, time.Second - 1} {
		window := NewWindow(roundTrip)
		if window.Size < MinSize || window.Size > MaxSize || window.Spacing < MinSpacing || time.Duration(window.Size-1)*window.Spacing < roundTrip {
			t.Errorf("round trip %s: window = %+v", roundTrip, window)
		}
	}
	if window := NewWindow(MinSpacing - 1); window.Size != MinSize {
		t.Errorf("window = %+v on a local network, expected size %d", window, MinSize)
	}
}
