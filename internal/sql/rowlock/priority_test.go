package rowlock

import (
	"errors"
	"sync"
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
	}{{ModeExclusive, 0, 4 * LeaseDuration}, {ModeAdvisory, 0, LeaseDuration}, {ModeExclusive, time.Millisecond, time.Millisecond / 2}, {ModeNoWait, 0, 0}} {
		synctest.Test(t, func(t *testing.T) {
			table := NewTable(time.Minute, memory.Requests)
			defer table.PrioritizeOwner(&Owner{}, []Key{1}, 4*LeaseDuration)()
			start := time.Now()
			_, err := table.Acquire(t.Context(), &Owner{Timeout: test.timeout}, []Key{1}, test.mode)
			require.NoError(t, err)
			if actual := time.Since(start); actual != test.expected {
				t.Errorf("mode %v with timeout %s waited %s, expected %s", test.mode, test.timeout, actual, test.expected)
			}
		})
	}
}

func TestPriorityDelaysAnAwaitedOwnerOnlyForALease(t *testing.T) {
	const otherTableKey = TableMask
	synctest.Test(t, func(t *testing.T) {
		table, owner := NewTable(time.Minute, memory.Requests), &Owner{}
		defer table.Reset()
		defer table.PrioritizeOwner(&Owner{}, []Key{1}, time.Minute)()
		_, err := table.Acquire(t.Context(), owner, []Key{otherTableKey}, ModeExclusive)
		require.NoError(t, err)
		go func() { _, _ = table.Acquire(t.Context(), &Owner{}, []Key{otherTableKey}, ModeExclusive) }()
		start := time.Now()
		if _, err = table.Acquire(t.Context(), owner, []Key{1}, ModeExclusive); err != nil || time.Since(start) != LeaseDuration {
			t.Errorf("error %v after %s, expected the lock after %s", err, time.Since(start), LeaseDuration)
		}
	})
}

func TestPriorityDelayCountsTowardsTheLockTimeout(t *testing.T) {
	for _, timeout := range []time.Duration{0, 3 * time.Second, 7 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			table, owner := NewTable(DefaultTimeout, memory.Requests), &Owner{Timeout: timeout}
			defer table.Reset()
			_, err := table.Acquire(t.Context(), &Owner{}, []Key{1}, ModeExclusive)
			require.NoError(t, err)
			defer table.PrioritizeOwner(&Owner{}, []Key{1}, 4*time.Second)()
			start, expected := time.Now(), table.GetTimeout(owner)
			if _, err = table.Acquire(t.Context(), owner, []Key{1}, ModeExclusive); err == nil || time.Since(start) != expected {
				t.Errorf("error %v after %s, expected a timeout after %s", err, time.Since(start), expected)
			}
		})
	}
}

func TestPriorityLeavesALockerTimeToWaitForItsRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(DefaultTimeout, memory.Requests)
		defer table.Reset()
		defer table.PrioritizeOwner(&Owner{}, []Key{1}, time.Minute)()
		var lockers sync.WaitGroup
		for range 4 {
			lockers.Go(func() {
				owner := &Owner{Timeout: time.Second}
				defer table.Release(owner, 0)
				if _, err := table.Acquire(t.Context(), owner, []Key{2}, ModeExclusive); err != nil {
					t.Errorf("error %v, expected the lock after holders of 20 ms", err)
				}
				time.Sleep(20 * time.Millisecond)
			})
		}
		lockers.Wait()
	})
}

func TestKnownBugLockerOvertakesAPriorityThatEndsWithinItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(DefaultTimeout, memory.Requests)
		defer table.Reset()
		endPriority := table.PrioritizeOwner(&Owner{}, []Key{1}, time.Minute)
		var locker sync.WaitGroup
		defer locker.Wait()
		locker.Go(func() { _, _ = table.Acquire(t.Context(), &Owner{}, []Key{2}, ModeExclusive) })
		time.Sleep(7 * time.Second)
		var violation error
		if isOvertaken := endPriority(); isOvertaken {
			violation = errors.New("a locker with the default timeout overtook a write that waited 7 s for its holders")
		}
		require.KnownBug(t, "final13-3", violation)
	})
}
