package sorter

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
)

func TestMergedRunsEqualOneComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	order := btree.Order{btree.NewField("NOCASE", true), btree.NewField("BINARY", false)}
	for runCount := range 12 {
		var expected, actual [][]byte
		var runs []Run
		buffer := &Buffer{Order: order}
		for range runCount {
			for range random.IntN(3) * random.IntN(2000) {
				values := []query.Value{query.NewInteger(random.Int64N(1 << random.IntN(62))), query.NewInteger(int64(len(expected)))}
				if random.IntN(2) == 0 {
					values[0] = query.NewText(strings.Repeat("Aa"[random.IntN(2):], random.IntN(20)))
				}
				buffer.Add(values)
				expected = append(expected, btree.AppendRecord(nil, values))
			}
			runs = append(runs, NewMemoryRun(buffer.Sort()))
		}
		merger, err := NewMerger(order, runs)
		require.NoError(t, err)
		for entry, err := merger.Next(); entry != nil || err != nil; entry, err = merger.Next() {
			require.NoError(t, err)
			actual = append(actual, entry)
		}
		if slices.SortFunc(expected, order.Compare); !slices.EqualFunc(actual, expected, bytes.Equal) {
			t.Errorf("the merge of %d runs has %d entries, expected the %d sorted ones", runCount, len(actual), len(expected))
		}
	}
}
