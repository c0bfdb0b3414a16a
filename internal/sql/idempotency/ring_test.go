package idempotency

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strconv"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func reopenRing(t testing.TB, previous *ring) *ring {
	flushError := previous.pages.flush()
	ring, err := openRing(previous.pages.writer, previous.region, previous.extent)
	require.NoError(t, errors.Join(flushError, err))
	return ring
}

func newTestRing(t testing.TB, region Region) *ring {
	ring, err := openRing(pagestoretest.OpenStore(t, pagestore.Options{}).Writer(), region, Extent{})
	require.NoError(t, err)
	return ring
}

func TestRingRetainsExactlyTheNewestRecordsThatFit(t *testing.T) {
	const seed = 1
	random := rand.New(rand.NewPCG(seed, 0))
	region := Region{KeyCount: 16, Bytes: 3 * pagestore.PageSize}
	ring := newTestRing(t, region)
	// Few distinct low halves make the keys collide in the index, around the end of its table.
	makeKey := func(index int) Key { return Key{Lo: uint64(28 + index*index%7), Hi: uint64(index)} }
	var results [][]byte
	for index := range 2000 {
		results = append(results, bytes.Repeat([]byte{byte(index)}, random.IntN(1<<random.IntN(14))))
		require.NoError(t, ring.addRecord(makeKey(index), Record{RequestHash: uint64(index), Results: results[index]}))
		if random.IntN(20) == 0 {
			ring = reopenRing(t, ring)
		}
		usedBytes := 0
		for older := index; older >= max(index-20, 0); older-- {
			usedBytes += headerBytes + len(results[older])
			isExpected := index-older < int(region.KeyCount) && usedBytes <= int(region.Bytes)
			record, err := ring.findRecord(makeKey(older))
			require.NoError(t, err)
			if (record != nil) != isExpected ||
				isExpected && (record.RequestHash != uint64(older) || !bytes.Equal(record.Results, results[older])) {
				t.Fatalf("seed %d: after record %d, record %d is %.40v, expected presence %t", seed, index, older, record, isExpected)
			}
		}
	}
}

func BenchmarkFullRing(b *testing.B) {
	ring := newTestRing(b, Region{KeyCount: 1 << 21, Bytes: 128 << 20})
	record, keyCount := Record{Results: make([]byte, 11)}, 0
	addKey := func() {
		keyCount++
		key := NewKey(strconv.Itoa(keyCount))
		if _, err := ring.findRecord(key); err != nil || ring.addRecord(key, record) != nil {
			b.Fatalf("key %d was not added", keyCount)
		}
	}
	for range 1 << 22 {
		addKey()
	}
	b.Run("FindAndAdd", func(b *testing.B) {
		for b.Loop() {
			addKey()
		}
	})
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			ring = reopenRing(b, ring)
		}
	})
}
