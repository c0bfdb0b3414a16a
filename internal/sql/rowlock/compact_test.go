package rowlock

import (
	"math/rand/v2"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
)

// newFilledOwner returns an owner whose further locks are compact. It holds keys from firstKey on.
func newFilledOwner(t *testing.T, table *Table, firstKey Key) *Owner {
	owner, keys := new(Owner), make([]Key, minCompactKeyIndex)
	for index := range keys {
		keys[index] = firstKey + Key(index)
	}
	_, err := table.Acquire(t.Context(), owner, keys, ModeExclusive)
	require.NoError(t, err)
	return owner
}

func TestCompactLocksBehaveLikeOrdinaryOnes(t *testing.T) {
	const ownerCount, keyCount, stepCount = 3, 200, 20000
	budget := memory.NewBudget(1 << 30)
	tables := [2]*Table{NewTable(DefaultTimeout, budget), NewTable(DefaultTimeout, budget)}
	var owners [2][ownerCount]*Owner
	var savepoints [2][ownerCount]int
	for index := range ownerCount {
		owners[0][index], owners[1][index] = new(Owner), newFilledOwner(t, tables[1], Key(index+1)<<32)
		savepoints[1][index] = minCompactKeyIndex
	}
	random, compactStepCount := rand.New(rand.NewPCG(1, 0)), 0
	for step := range stepCount {
		index, action := random.IntN(ownerCount), random.IntN(20)
		request := Request{Key(1 + random.IntN(keyCount)), [...]Mode{ModeExclusive, ModeShared}[random.IntN(2)]}
		var results [2]bool
		for variant, table := range tables {
			switch owner, savepoint := owners[variant][index], &savepoints[variant][index]; action {
			case 0:
				table.ReleaseLaterGrants(owner, *savepoint)
			case 1:
				*savepoint = variant * minCompactKeyIndex
				table.ReleaseLaterGrants(owner, *savepoint)
			case 2:
				*savepoint = table.CountGrants(owner)
			case 3:
				table.ReleaseUnusedGrants(owner, *savepoint, []Key{request.Key})
			case 4, 5:
				results[variant] = table.IsLocked(owner, request.Key, request.Mode)
			case 6, 7:
				results[variant] = table.AdmitChanges(owner, &ChangeSet{Others: []Request{request}}, 0)
			case 8:
				results[variant] = table.AdmitChanges(owner, &ChangeSet{Keys: []Key{request.Key}}, 0)
			default:
				_, results[variant], _ = table.TryAcquire(owner, []Request{request})
			}
		}
		if compactStepCount += min(len(tables[1].compact.locks), 1); results[0] != results[1] {
			t.Fatalf("step %d: action %d of owner %d for %v returned %t, expected %t", step, action, index, request, results[1], results[0])
		}
	}
	for variant, table := range tables {
		for _, owner := range owners[variant] {
			table.Release(owner, 0)
		}
	}
	if budget.UsedBytes() != 0 || compactStepCount < stepCount/2 {
		t.Errorf("%d bytes remain, and %d steps had compact locks; expected 0 and at least %d", budget.UsedBytes(), compactStepCount, stepCount/2)
	}
}

func TestApproximateChangeSetWaitsForACompactLock(t *testing.T) {
	table, changes := NewTable(DefaultTimeout, memory.Requests), ChangeSet{}
	holder := newFilledOwner(t, table, 1<<20)
	_, err := table.Acquire(t.Context(), holder, []Key{7}, ModeExclusive)
	require.NoError(t, err)
	for key := range Key(2 * maxCompactKeyCount) {
		changes.AddKey(key)
	}
	changes.Compact()
	if table.AdmitChanges(new(Owner), &changes, 0) || len(changes.Keys) != 1 || changes.Keys[0] != 7 {
		t.Errorf("the write waits for %v, expected key 7", changes.Keys)
	}
}

func TestChangesAreExactWhileAnOwnerHasCompactLocks(t *testing.T) {
	const changedKey, unchangedKey, sequence = Key(5), Key(5 + 9*changeSlotCount), 40
	table := NewTable(DefaultTimeout, memory.Requests)
	holder := newFilledOwner(t, table, 1<<40)
	_, err := table.Acquire(t.Context(), holder, []Key{1}, ModeExclusive)
	require.NoError(t, err)
	table.AdmitChanges(nil, &ChangeSet{Keys: []Key{changedKey, changedKey + changeSlotCount, changedKey + 2*changeSlotCount}}, sequence)
	changed, unchanged := table.changes.findSequence(changedKey), table.changes.findSequence(unchangedKey)
	table.Release(holder, 0)
	if afterRelease := table.changes.findSequence(changedKey); changed != sequence || unchanged != 0 || afterRelease != sequence {
		t.Errorf("sequences = %d, %d and %d after the release, expected %d, 0 and %[4]d", changed, unchanged, afterRelease, sequence)
	}
}
