package idempotency

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func openTable(t testing.TB, store *pagestore.Store, blockBytes, keyCount uint64) *Table {
	table, err := NewTable(store.Writer(), Layout{Keys: Region{3, 0}, Results: Region{2, 7}, BlockBytes: blockBytes, KeyCount: keyCount})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, table.Close()) })
	require.NoError(t, table.Load(store.Writer().Head()))
	return table
}

func TestTableRetainsTheLatestCommittedKeys(t *testing.T) {
	const blockBytes, keyCount = 2 * pagestore.PageSize, 300
	type addedRecord struct {
		key      Key
		record   Record
		logIndex uint64
	}
	random, store := rand.New(rand.NewPCG(1, 0)), pagestoretest.OpenStore(t, pagestore.Options{})
	// The follower's index is too small, so that it overflows.
	leader, follower := openTable(t, store, blockBytes, 10*keyCount), openTable(t, store, blockBytes, 1)
	var committed, discarded []addedRecord
	for logIndex := uint64(1); logIndex <= 600; logIndex++ {
		if logIndex == 400 {
			leader, follower = openTable(t, store, blockBytes, keyCount), leader
		}
		var batch []addedRecord
		for range random.IntN(30) {
			results := bytes.Repeat([]byte{byte(logIndex)}, random.IntN(1<<random.IntN(12)))
			batch = append(batch, addedRecord{Key{Lo: random.Uint64(), Hi: random.Uint64()}, Record{RequestHash: logIndex, Results: results}, logIndex})
			require.NoError(t, leader.Add(batch[len(batch)-1].key, batch[len(batch)-1].record, logIndex-1))
		}
		require.NoError(t, leader.Flush())
		if random.IntN(5) == 0 {
			store.Writer().Seal()
			require.NoError(t, store.Writer().DiscardUnpublished())
			require.NoError(t, leader.Load(store.Writer().Head()))
			discarded = append(discarded, batch...)
			continue
		}
		require.NoError(t, store.Writer().Commit(logIndex, nil))
		committed = append(committed, batch...)
		if logIndex%10 != 0 {
			continue
		}
		require.NoError(t, follower.Load(store.Writer().Head()))
		for _, table := range []*Table{leader, follower} {
			for position, expected := range committed {
				actual, err := table.Find(expected.key)
				require.NoError(t, err)
				age := len(committed) - position
				mayLackResults := age > 60 && len(expected.record.Results) > maxInlineResultBytes || len(expected.record.Results) > blockBytes/minResultsPerBlock
				switch {
				case actual == nil && age > keyCount && !table.HoldsKeysSince(expected.logIndex):
				case actual != nil && actual.RequestHash == expected.logIndex && actual.LacksResults && mayLackResults:
				case actual != nil && actual.RequestHash == expected.logIndex && bytes.Equal(actual.Results, expected.record.Results):
				default:
					t.Fatalf("at index %d, the key of index %d and age %d has record %+v", logIndex, expected.logIndex, age, actual)
				}
			}
			for _, absent := range discarded {
				if actual, _ := table.Find(absent.key); actual != nil {
					t.Fatalf("at index %d, the discarded key of index %d has a record", logIndex, absent.logIndex)
				}
			}
		}
	}
	if leader.HoldsKeysSince(500) || !leader.HoldsKeysSince(595) {
		t.Fatalf("evictedLogIndex = %d, expected 500 to 594", leader.keys.evictedLogIndex)
	}
}

// BenchmarkFullTable measures 15 minutes of keys at 8,000 writes per second.
func BenchmarkFullTable(b *testing.B) {
	const keyCount = 7_200_000
	store := pagestoretest.OpenStore(b, pagestore.Options{CacheBytes: 2 << 30})
	table, results, addedCount := openTable(b, store, DefaultBlockBytes, keyCount), make([]byte, 14), 0
	addKey := func() {
		addedCount++
		key := NewKey(strconv.Itoa(addedCount))
		_, err := table.Find(key)
		require.NoError(b, err)
		require.NoError(b, table.Add(key, Record{Results: results}, 1))
	}
	for range keyCount * 3 / 2 {
		addKey()
	}
	b.Run("FindAndAdd", func(b *testing.B) {
		for b.Loop() {
			addKey()
		}
		b.ReportMetric(float64(len(table.index.overflow)), "overflowed-keys")
		b.ReportMetric(float64(len(table.index.mapping)>>20), "index-MiB")
		b.ReportMetric(float64(store.Writer().PageCount(3)>>8), "page-MiB")
	})
	require.NoError(b, table.Flush())
	store.Writer().Seal()
	b.Run("LoadAfterRestart", func(b *testing.B) {
		for b.Loop() {
			table.Unload()
			require.NoError(b, table.Load(store.Writer().Head()))
		}
	})
}
