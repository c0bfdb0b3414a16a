package pagestore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestDeltaBucketKeepsTheNewestRecordsThatFit(t *testing.T) {
	random, bucket := rand.New(rand.NewPCG(1, 0)), make(deltaBucket, PageSize)
	makeRecord := func(stored entry) []byte { return bytes.Repeat([]byte{byte(stored.offset())}, int(stored.length())) }
	var expected []entry
	freeBytes := PageSize - bucketCountSize
	for step := range int64(5000) {
		if index := random.IntN(3*len(expected) + 1); index < len(expected) {
			bucket.removeRecord(expected[index])
			freeBytes += locationSize + int(expected[index].length())
			expected = slices.Delete(expected, index, index+1)
		}
		added := makeEntry(1, 1, step, 1+random.IntN(1<<random.IntN(12)))
		bucket.addRecord(added, makeRecord(added))
		expected, freeBytes = append(expected, added), freeBytes-locationSize-int(added.length())
		for ; freeBytes < 0; expected = expected[1:] {
			freeBytes += locationSize + int(expected[0].length())
		}
		if actual := bucket.countFreeBytes(); actual != freeBytes {
			t.Fatalf("step %d: %d free bytes, expected %d", step, actual, freeBytes)
		}
		for _, stored := range expected {
			if _, start, found := bucket.findRecord(stored); !found || !bytes.HasPrefix(bucket[start:], makeRecord(stored)) {
				t.Fatalf("step %d: the record of step %d is missing or altered", step, stored.offset())
			}
		}
	}
}
