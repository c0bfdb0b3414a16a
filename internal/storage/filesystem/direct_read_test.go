package filesystem

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"quorate/internal/harness/require"
)

func TestReadDirectReturnsExactlyTheRangesWithinTheFile(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	content, random := make([]byte, 1_000_003), rand.New(source)
	_, _ = source.Read(content)
	file, err := OS{}.Open(filepath.Join(t.TempDir(), "file"), CreateEmpty)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0) // Direct reads must see it without a sync.
	require.NoError(t, err)
	size := int64(len(content))
	ranges := []Range{{file, 0, 1}, {file, 1, 1 + MaxRangeBytes}, {file, size - 1, size}, {file, size - 1, size + 1}, {file, 2 * size, 2*size + 1}}
	for range 3 * readQueueDepth {
		start := random.Int64N(size)
		ranges = append(ranges, Range{file, start, start + 1 + random.Int64N(MaxRangeBytes>>random.IntN(16))})
	}
	actual := make([][]byte, len(ranges))
	if ReadDirect(ranges, func(index int, read []byte) { actual[index] = bytes.Clone(read) }) == 0 {
		t.Skip("the temporary directory or the kernel does not support direct reads")
	}
	for index, requested := range ranges {
		var expected []byte
		if requested.End <= size {
			expected = content[requested.Start:requested.End]
		}
		if !bytes.Equal(actual[index], expected) {
			t.Errorf("the range from %d to %d returned %d bytes, expected the %d that were written", requested.Start, requested.End, len(actual[index]), len(expected))
		}
	}
	require.NoError(t, file.Close())
	if attemptedCount := ReadDirect(ranges, nil); attemptedCount != 0 {
		t.Errorf("attempted %d reads of a closed file, expected 0", attemptedCount)
	}
}
