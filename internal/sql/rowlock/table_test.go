package rowlock

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

// startAcquire returns once the request has finished or is waiting.
func startAcquire(ctx context.Context, table *Table, owner *Owner, mode Mode, keys ...Key) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := table.Acquire(ctx, owner, keys, mode)
		result <- err
	}()
	synctest.Wait()
	return result
}

func TestQueueThatAdvancesKeepsItsOrderAndNeverTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, owners := NewTable(DefaultTimeout, memory.Requests), make([]Owner, 5)
		var results []<-chan error
		for index := range owners {
			results = append(results, startAcquire(t.Context(), table, &owners[index], ModeExclusive, 1))
		}
		for index, result := range results {
			require.NoError(t, <-result)
			time.Sleep(DefaultTimeout - time.Millisecond)
			if slices.ContainsFunc(results, func(other <-chan error) bool { return len(other) > 0 }) {
				t.Fatalf("another request finished while owner %d held the lock", index)
			}
			table.Release(&owners[index], 0)
		}
	})
}

func TestWaitForIdleHolderEnds(t *testing.T) {
	for _, test := range []struct {
		held, requested Mode
		expectedWait    time.Duration
		expectsFailure  bool
		expectsTransfer bool
	}{
		{ModeExclusive, ModeExclusive, DefaultTimeout, true, false},
		{ModeExclusive, ModeWrite, DefaultTimeout, true, false},
		{ModeExclusive, ModeNoWait, 0, true, false},
		{ModeExclusive, ModeAdvisory, LeaseDuration, false, false},
		{ModeAdvisory, ModeWrite, LeaseDuration, false, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			table, startTime := NewTable(DefaultTimeout, memory.Requests), time.Now()
			var holder, requester Owner
			require.NoError(t, <-startAcquire(t.Context(), table, &holder, test.held, 1))
			err := <-startAcquire(t.Context(), table, &requester, test.requested, 1)
			isTransferred := table.AdmitChanges(&requester, &ChangeSet{Keys: []Key{1}}, 0)
			if wait := time.Since(startTime); wait != test.expectedWait || (err != nil) != test.expectsFailure || isTransferred != test.expectsTransfer {
				t.Errorf("%+v: wait = %v, error = %v, isTransferred = %t", test, wait, err, isTransferred)
			}
		})
	}
}

func TestDeadlockRevokesALockIfItCanAndOtherwiseFailsTheRequest(t *testing.T) {
	for mode, expected := range map[Mode]error{ModeExclusive: ErrDeadlock, ModeAdvisory: nil} {
		synctest.Test(t, func(t *testing.T) {
			table, owners, startTime := NewTable(DefaultTimeout, memory.Requests), make([]Owner, 3), time.Now()
			startAcquire(t.Context(), table, &owners[0], mode, 0)
			startAcquire(t.Context(), table, &owners[2], ModeExclusive, 2)
			startAcquire(t.Context(), table, &owners[1], ModeExclusive, 1)
			startAcquire(t.Context(), table, &owners[1], ModeExclusive, 2)
			startAcquire(t.Context(), table, &owners[0], ModeExclusive, 1)
			if err := <-startAcquire(t.Context(), table, &owners[2], ModeExclusive, 0); !errors.Is(err, expected) || time.Since(startTime) > 0 {
				t.Errorf("mode %d: error = %v after %v, expected %v at once", mode, err, time.Since(startTime), expected)
			}
		})
	}
}

func TestCancellationAndResetEndAWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, owners := NewTable(DefaultTimeout, memory.Requests), make([]Owner, 4)
		ctx, cancel := context.WithCancel(t.Context())
		startAcquire(ctx, table, &owners[0], ModeExclusive, 1)
		canceled := startAcquire(ctx, table, &owners[1], ModeExclusive, 1)
		granted := startAcquire(t.Context(), table, &owners[2], ModeExclusive, 1)
		failed := startAcquire(t.Context(), table, &owners[3], ModeExclusive, 1)
		cancel()
		if err := <-canceled; !errors.Is(err, context.Canceled) {
			t.Errorf("error = %v, expected context.Canceled", err)
		}
		table.Release(&owners[0], 0)
		require.NoError(t, <-granted)
		table.Reset()
		if err := <-failed; query.GetClass(err) != query.ClassUnavailable {
			t.Errorf("error = %v, expected query.ClassUnavailable", err)
		}
		require.NoError(t, <-startAcquire(t.Context(), table, &owners[0], ModeNoWait, 1))
	})
}

func TestRandomRequestsNeverTimeOutAndLeaveNoLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(LeaseDuration/2, memory.Requests) // Only an undetected deadlock lasts this long.
		var clients sync.WaitGroup
		for seed := range uint64(8) {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				var owner Owner
				for range 2000 {
					_, err := table.Acquire(t.Context(), &owner, []Key{Key(random.IntN(6))}, Mode(random.IntN(int(ModeNoWait))))
					if err != nil && !errors.Is(err, ErrDeadlock) {
						t.Errorf("seed %d: %v", seed, err)
					}
					time.Sleep(time.Duration(random.IntN(100)) * time.Microsecond)
					if err != nil || random.IntN(3) == 0 {
						table.Release(&owner, 0)
					}
				}
				table.Release(&owner, 0)
			})
		}
		clients.Wait()
		if len(table.locks) > 0 {
			t.Errorf("%d locks remain", len(table.locks))
		}
	})
}

func TestRequestsThatLockInOneOrderOrAtOnceNeverDeadlock(t *testing.T) {
	const keyCount = 6
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(DefaultTimeout, memory.Requests)
		var clients sync.WaitGroup
		for seed := range uint64(8) {
			clients.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 500 {
					var owner Owner
					var keys []Key
					for key := Key(keyCount); key > 0; key-- { // Acquire sorts in the opposite order.
						if random.IntN(2) == 0 {
							keys = append(keys, key)
						}
					}
					for chunk := range slices.Chunk(keys, []int{1, keyCount}[seed%2]) {
						if _, err := table.Acquire(t.Context(), &owner, chunk, ModeExclusive); err != nil {
							t.Errorf("seed %d: %v", seed, err)
						}
						time.Sleep(time.Duration(random.IntN(100)) * time.Microsecond)
					}
					table.mutex.Lock()
					if slices.ContainsFunc(keys, func(key Key) bool { return table.locks[key] == nil || table.locks[key].holder != &owner }) {
						t.Errorf("seed %d: the owner lacks one of the locks %v", seed, keys)
					}
					table.mutex.Unlock()
					table.Release(&owner, 0)
				}
			})
		}
		clients.Wait()
	})
}
