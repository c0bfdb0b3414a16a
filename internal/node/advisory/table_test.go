package advisory

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// checkTable verifies mutual exclusion, and that each waiter has a blocker and is in no cycle.
func checkTable(t *testing.T, seed uint64, locks *table) {
	t.Helper()
	for lock, state := range locks.locks {
		for index := range state.grants {
			if blockers := state.listBlockers(&state.grants[index], nil); len(blockers) > 0 {
				t.Fatalf("seed %d: lock %v has the conflicting grants %v", seed, lock, state.grants)
			}
		}
		for index, queued := range state.waiters {
			blockers := state.listBlockers(&queued.grant, state.waiters[:index])
			if len(blockers) == 0 || locks.isWaitingFor(blockers, queued.holderID, nil) {
				t.Fatalf("seed %d: holder %d waits for %v behind %v", seed, queued.holderID, queued.lock, blockers)
			}
		}
	}
	decoded, err := decodeTable(locks.encodeGrants())
	if err != nil || !reflect.DeepEqual(decoded.heldLocks, locks.heldLocks) {
		t.Fatalf("seed %d: decoded the grants %v with error %v, expected %v", seed, decoded.heldLocks, err, locks.heldLocks)
	}
}

func TestRandomRequestsKeepExclusionAndProgress(t *testing.T) {
	const holderCount = 6
	deadlockCount := 0
	for seed := range uint64(300) {
		random, locks := rand.New(rand.NewPCG(seed, 1)), newTable()
		for version := range uint64(200) {
			holderID := 1 + random.Uint64N(holderCount)
			lock := service.AdvisoryLock{Database: "billing", Key: random.Int64N(3), IsShared: random.IntN(2) == 0}
			switch queued := locks.waiting[holderID]; {
			case queued != nil && random.IntN(4) == 0:
				locks.removeWaiter(queued)
			case queued != nil:
			case random.IntN(3) == 0:
				locks.revokeGrants(holderID, func(held *grant) bool { return held.lock.Key == lock.Key })
			default:
				if _, _, err := locks.acquire(grant{lock: lock, holderID: holderID, version: version}, random.IntN(4) > 0); err != nil {
					deadlockCount++
				}
			}
			checkTable(t, seed, locks)
		}
		// Without a deadlock, the holders that do not wait let all others proceed.
		for range holderCount + 1 {
			for holderID := range uint64(holderCount + 1) {
				if locks.waiting[holderID] == nil {
					locks.revokeGrants(holderID, func(*grant) bool { return true })
				}
			}
		}
		if len(locks.locks)+len(locks.waiting)+len(locks.heldLocks)+locks.grantCount > 0 {
			t.Fatalf("seed %d: the table keeps %+v", seed, locks)
		}
	}
	if deadlockCount == 0 {
		t.Error("no request has met a deadlock")
	}
}

var testLock = service.AdvisoryLock{Database: "billing", Key: 7}

func sendLocks(t *testing.T, term *termState, holderID, version uint64, requested *service.AdvisoryLock, locks ...service.AdvisoryLock) reply {
	answer, _, err := term.applyMessage(&message{
		ProcessID: holderID, Version: version, Locks: map[uint64][]service.AdvisoryLock{holderID: locks}, Requested: requested,
	})
	require.NoError(t, err)
	return answer
}

func TestDelayedReleaseKeepsALaterGrant(t *testing.T) {
	term := newTermState(1, newTable())
	sendLocks(t, term, 1, 3, &testLock, testLock)
	if sendLocks(t, term, 1, 2, nil); sendLocks(t, term, 2, 1, &testLock, testLock).IsGranted {
		t.Fatal("a release of version 2 has undone the grant of version 3")
	}
	if sendLocks(t, term, 1, 4, nil); !sendLocks(t, term, 2, 2, &testLock, testLock).IsGranted {
		t.Fatal("the released lock is not granted")
	}
}

func TestExpiryWaitsForAWriteAndRefusesLaterOnes(t *testing.T) {
	term := newTermState(1, newTable())
	sendLocks(t, term, 1, 1, &testLock, testLock)
	endWrite, err := term.beginWrite(1)
	require.NoError(t, err)
	const futureTime = 1 << 62
	if term.revokeExpiredGrants(futureTime); sendLocks(t, term, 2, 1, &testLock, testLock).IsGranted {
		t.Fatal("the lock was revoked during a write of its holder")
	}
	endWrite()
	term.revokeExpiredGrants(futureTime)
	if _, err := term.beginWrite(1); query.ConvertError(err) != errLocksLost {
		t.Fatalf("a write after the expiry has the error %v", err)
	}
	other := service.AdvisoryLock{Database: "billing", Key: 8}
	if answer := sendLocks(t, term, 1, 2, &other, testLock, other); answer.IsGranted || len(answer.Missing[1]) != 1 {
		t.Fatalf("a further lock after the expiry has the reply %+v, and would admit writes again", answer)
	}
}
