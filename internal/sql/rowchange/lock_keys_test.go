package rowchange

import (
	"testing"

	"github.com/zeebo/xxh3"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
)

// The change set of a long write is a Bloom filter, which would match about 20 of these locks.
func TestLongWriteIsAdmittedBesideTheUniqueValuesOfAnotherTable(t *testing.T) {
	const changeCount, lockCount = 1_000_000, 50_000
	listValueLocks := func(table string, count int64) (keys []rowlock.Key) {
		key := UniqueKey{Columns: []int{0}, collations: []string{"BINARY"}, seed: xxh3.HashString(table)}
		for value := range count {
			lockKey, _ := key.GetLockKey([]query.Value{query.NewInteger(value)})
			keys = append(keys, lockKey)
		}
		return keys
	}
	var changes rowlock.ChangeSet
	for _, key := range listValueLocks("events", changeCount) {
		changes.AddOther(rowlock.Request{Key: key, Mode: rowlock.ModeExclusive})
	}
	changes.Compact()
	locks := rowlock.NewTable(rowlock.DefaultTimeout, memory.NewBudget(1<<30))
	for _, table := range []string{"invoices", "events"} {
		if _, err := locks.Acquire(t.Context(), new(rowlock.Owner), listValueLocks(table, lockCount), rowlock.ModeExclusive); err != nil {
			t.Fatal(err)
		}
		if isAdmitted, expected := locks.AdmitChanges(new(rowlock.Owner), &changes, 1), table != "events"; isAdmitted != expected {
			t.Fatalf("beside locks in %s: AdmitChanges = %t, expected %t", table, isAdmitted, expected)
		}
	}
}
