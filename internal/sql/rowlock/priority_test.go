package rowlock

import (
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
)

func TestPriorityDelaysNoRequestBeyondItsOwnLimit(t *testing.T) {
	for _, test := range []struct {
		mode              Mode
		timeout, expected time.Duration
	}{{ModeExclusive, 0, LeaseDuration}, {ModeExclusive, time.Millisecond, time.Millisecond}, {ModeNoWait, 0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			table := NewTable(time.Minute, memory.Requests)
			defer table.PrioritizeOwner(&Owner{}, []Key{1})()
			start := time.Now()
			_, err := table.Acquire(t.Context(), &Owner{Timeout: test.timeout}, []Key{1}, test.mode)
			require.NoError(t, err)
			if actual := time.Since(start); actual != test.expected {
				t.Errorf("mode %v with timeout %s waited %s, expected %s", test.mode, test.timeout, actual, test.expected)
			}
		})
	}
}
