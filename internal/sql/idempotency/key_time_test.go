package idempotency

import (
	"math/rand/v2"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func TestWatermarkCoversEveryForgottenKeyAndNoRecentOne(t *testing.T) {
	const blockBytes, keyCount, maxSkew = pagestore.PageSize, 300, 50
	random, store := rand.New(rand.NewPCG(1, 0)), pagestoretest.OpenStore(t, pagestore.Options{})
	table, keyTimes := openTable(t, store, blockBytes, keyCount), map[Key]uint64{}
	for now := uint64(maxSkew + 1); now <= 3000; now++ {
		key, keyTime := Key{Lo: random.Uint64(), Hi: random.Uint64()}, now-random.Uint64N(maxSkew)
		if table.GetWatermark() > now-min(now, keyCount) {
			t.Fatalf("time %d: watermark %d is within the latest %d keys", now, table.GetWatermark(), keyCount)
		}
		if now > 500 { // The first blocks have no timed key.
			table.AdmitKeyTime(keyTime)
			keyTimes[key] = keyTime
		}
		require.NoError(t, table.Add(key, Record{Results: make([]byte, random.IntN(100))}, now))
		if now%97 != 0 {
			continue
		}
		require.NoError(t, table.Flush())
		require.NoError(t, store.Writer().Commit(now, nil))
		table = openTable(t, store, blockBytes, keyCount)
		for key, keyTime := range keyTimes {
			if record, err := table.Find(key); err != nil || record == nil && keyTime > table.GetWatermark() {
				t.Fatalf("time %d: the key of time %d is forgotten above watermark %d (error %v)", now, keyTime, table.GetWatermark(), err)
			}
		}
	}
	table.RemoveAll()
	for _, keyTime := range keyTimes {
		if keyTime > table.GetWatermark() {
			t.Fatalf("watermark %d after RemoveAll is below key time %d", table.GetWatermark(), keyTime)
		}
	}
}
