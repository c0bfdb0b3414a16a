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

func requireWaiting(t *testing.T, results ...<-chan error) {
	t.Helper()
	synctest.Wait()
	for index, result := range results {
		if len(result) > 0 {
			t.Fatalf("request %d ended with %v, expected it to wait", index, <-result)
		}
	}
}

func TestOnlyEqualSharedModesAreCompatible(t *testing.T) {
	modes := []Mode{ModeShared, ModeCommutative, ModeExclusive}
	for _, held := range modes {
		for _, requested := range modes {
			table, holder, requester := NewTable(DefaultTimeout, memory.Requests), new(Owner), new(Owner)
			_, err := table.Acquire(t.Context(), holder, []Key{1}, held)
			require.NoError(t, err)
			isAdmitted := table.AdmitChanges(requester, &ChangeSet{Others: []Request{{1, requested}}}, 0)
			isUpdateAdmitted := table.AdmitChanges(requester, &ChangeSet{Keys: []Key{1}}, 0)
			_, isGranted, err := table.TryAcquire(requester, []Request{{2, ModeExclusive}, {1, requested}})
			require.NoError(t, err)
			expected := held == requested && held != ModeExclusive
			if isGranted != expected || isAdmitted != expected || isUpdateAdmitted != (held == ModeCommutative) || table.IsLocked(holder, 2, ModeShared) != expected {
				t.Errorf("mode %d after mode %d: granted = %t, admitted = %t, update admitted = %t", requested, held, isGranted, isAdmitted, isUpdateAdmitted)
			}
			table.Reset()
		}
	}
}

func TestUpgradePrecedesTheQueueAndASecondOneIsADeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, first, second, third := NewTable(DefaultTimeout, memory.Requests), new(Owner), new(Owner), new(Owner)
		require.NoError(t, <-startAcquire(t.Context(), table, first, ModeShared, 1))
		queued := startAcquire(t.Context(), table, third, ModeExclusive, 1)
		require.NoError(t, <-startAcquire(t.Context(), table, second, ModeShared, 1))
		upgrade := startAcquire(t.Context(), table, first, ModeExclusive, 1)
		if err := <-startAcquire(t.Context(), table, second, ModeExclusive, 1); !errors.Is(err, ErrDeadlock) {
			t.Fatalf("the second upgrade returned %v, expected a deadlock", err)
		}
		requireWaiting(t, upgrade, queued)
		table.Release(second, 0)
		require.NoError(t, <-upgrade)
		requireWaiting(t, queued)
		table.Release(first, 0)
		require.NoError(t, <-queued)
		table.Release(third, 0)
	})
}

func TestIncrementQueuesUnlessThatWouldBeADeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, first, second, exclusive := NewTable(DefaultTimeout, memory.Requests), new(Owner), new(Owner), new(Owner)
		require.NoError(t, <-startAcquire(t.Context(), table, first, ModeCommutative, 1))
		require.NoError(t, <-startAcquire(t.Context(), table, second, ModeExclusive, 2))
		queued, increment := startAcquire(t.Context(), table, exclusive, ModeExclusive, 1), startAcquire(t.Context(), table, second, ModeCommutative, 1)
		requireWaiting(t, queued, increment)
		blocked := startAcquire(t.Context(), table, first, ModeExclusive, 2)
		require.NoError(t, <-increment)
		table.Release(second, 0)
		require.NoError(t, <-blocked)
		table.Release(first, 0)
		require.NoError(t, <-queued)
		table.Release(exclusive, 0)
	})
}

func TestGrantReportsTheWritesThatItsModeDependsOn(t *testing.T) {
	table := NewTable(DefaultTimeout, memory.Requests)
	const changed, referenced, sameSlot = 1, 2, 1 + changeSlotCount
	table.AdmitChanges(nil, &ChangeSet{Keys: []Key{changed}, Others: []Request{{referenced, ModeShared}}}, 7)
	for request, expected := range map[Request]uint64{
		{changed, ModeExclusive}: 7, {changed, ModeShared}: 7, {changed, ModeCommutative}: 0,
		{referenced, ModeExclusive}: 7, {referenced, ModeShared}: 0, {sameSlot, ModeExclusive}: 0,
	} {
		var owner Owner
		grant, _, err := table.TryAcquire(&owner, []Request{request})
		require.NoError(t, err)
		if table.Release(&owner, 0); grant.OutdatedSequence != expected {
			t.Errorf("%+v: OutdatedSequence = %d, expected %d", request, grant.OutdatedSequence, expected)
		}
	}
}

func TestWriteTakesALockAgainThatItHasLostAtADeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, transaction, write := NewTable(DefaultTimeout, memory.Requests), new(Owner), new(Owner)
		require.NoError(t, <-startAcquire(t.Context(), table, transaction, ModeExclusive, 2))
		result := startAcquire(t.Context(), table, write, ModeWrite, 1, 2)
		require.NoError(t, <-startAcquire(t.Context(), table, transaction, ModeExclusive, 1))
		table.Release(transaction, 0)
		require.NoError(t, <-result)
		if !table.IsLocked(transaction, 1, ModeExclusive) {
			t.Error("the write lacks the lock of key 1")
		}
		table.Release(write, 0)
	})
}

func TestQueueOfOneRowCountsAsOneCongestedWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, owners := NewTable(DefaultTimeout, memory.Requests), make([]Owner, 6)
		defer table.Reset()
		requireCount := func(delay time.Duration, expected int) {
			t.Helper()
			time.Sleep(delay)
			if actual, _ := table.CountCongestedWaits(); actual != expected {
				t.Errorf("%d waits are congested, expected %d", actual, expected)
			}
		}
		for index := range owners[:5] {
			startAcquire(t.Context(), table, &owners[index], ModeExclusive, 1)
		}
		requireCount(0, 0)
		requireCount(minLongWaitAge, 1)
		startAcquire(t.Context(), table, &owners[5], ModeExclusive, 2)
		startAcquire(t.Context(), table, &owners[0], ModeExclusive, 2)
		requireCount(ContentionInterval, 4)
		requireCount(maxWaitAge, 0)
	})
}

func TestCommutativeLockIsOutdatedOnlyByAChangedDefinition(t *testing.T) {
	for changesDefinition, expected := range map[bool]uint64{false: 0, true: 7} {
		table := NewTable(DefaultTimeout, memory.Requests)
		table.AdmitChanges(&Owner{}, &ChangeSet{Others: []Request{{1, ModeExclusive}}, ChangesDefinition: changesDefinition}, 7)
		if grant, _, err := table.TryAcquire(&Owner{}, []Request{{1, ModeCommutative}}); err != nil || grant.OutdatedSequence != expected {
			t.Errorf("ChangesDefinition = %t: OutdatedSequence = %d with the error %v, expected %d", changesDefinition, grant.OutdatedSequence, err, expected)
		}
	}
}

func TestCompactChangeSetConflictsWithTheSameLocks(t *testing.T) {
	const changedKey, usedKey Key = 0x1d8e4e27c47d124f, 0x2545f4914f6cdd1d
	for _, test := range []struct {
		held             Request
		expectsAdmission bool
	}{{Request{changedKey, ModeShared}, false}, {Request{usedKey, ModeShared}, true}, {Request{usedKey, ModeExclusive}, false}, {Request{0x3c6ef372fe94f82b, ModeExclusive}, true}} {
		table, changes := NewTable(DefaultTimeout, memory.Requests), ChangeSet{Keys: []Key{changedKey}, Others: []Request{{usedKey, ModeShared}}}
		for index := range Key(maxCompactKeyCount) {
			changes.AddKey(index * 0x9e3779b97f4a7c15)
		}
		changes.Compact()
		if _, isGranted, err := table.TryAcquire(new(Owner), []Request{test.held}); !isGranted || len(changes.Keys) > 0 {
			t.Fatalf("isGranted = %t, error = %v, %d exact keys", isGranted, err, len(changes.Keys))
		}
		if actual := table.AdmitChanges(new(Owner), &changes, 1); actual != test.expectsAdmission {
			t.Errorf("with the lock %+v, admitted = %t, expected %t", test.held, actual, test.expectsAdmission)
		}
	}
}
