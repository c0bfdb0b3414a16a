package sqlite_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/sqlite"
)

// openUnlinkedFile opens the file that this process has created in directory.
func openUnlinkedFile(t *testing.T, directory string) *os.File {
	links, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, directory+"/") {
			file, err := os.OpenFile(link, os.O_RDWR, 0)
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, file.Close()) })
			return file
		}
	}
	t.Fatalf("no open file is in %s", directory)
	return nil
}

func TestTemporaryFileDetectsChangedByte(t *testing.T) {
	const damagedOffset = 10_000
	directory := t.TempDir()
	file := sqlite.NewTemporaryFile(directory)
	defer file.Reset()
	_, err := file.WriteAt(bytes.Repeat([]byte("1"), 1<<20), 0)
	require.NoError(t, err)
	_, err = openUnlinkedFile(t, directory).WriteAt([]byte("9"), damagedOffset)
	require.NoError(t, err)
	_, _ = file.WriteAt([]byte("2"), damagedOffset+1) // It must not make the damaged block valid.
	for offset, length := range map[int64]int{0: 1 << 20, 8192: 4096, damagedOffset: 1} {
		if _, err := file.ReadAt(make([]byte, length), offset); err == nil {
			t.Errorf("read of %d bytes at offset %d succeeded, expected a checksum error", length, offset)
		}
	}
}

func TestTemporaryFileMatchesByteSlice(t *testing.T) {
	file, source := sqlite.NewTemporaryFile(t.TempDir()), rand.NewChaCha8([32]byte{})
	defer file.Reset()
	random := rand.New(source)
	drawSize := func(blockCount int) int { return random.IntN(blockCount)*4096 + random.IntN(2)*random.IntN(4096) }
	var expected []byte
	for step := range 500 {
		offset, content := 240<<10+drawSize(12), make([]byte, max(drawSize(3), 1))
		_, _ = source.Read(content)
		expected = append(expected, make([]byte, max(offset+len(content)-len(expected), 0))...)
		if random.IntN(5) == 0 {
			expected = expected[:offset]
			require.NoError(t, file.Truncate(int64(offset)))
		} else {
			copy(expected[offset:], content)
			_, err := file.WriteAt(content, int64(offset))
			require.NoError(t, err)
		}
		start, actual := 200<<10+drawSize(8), make([]byte, drawSize(30))
		length, err := file.ReadAt(actual, int64(start))
		if !bytes.Equal(actual[:length], expected[start:min(start+len(actual), len(expected))]) || (err == nil) != (length == len(actual)) {
			t.Fatalf("step %d: read of %d bytes at offset %d differs from the model: %d bytes, error %v", step, len(actual), start, length, err)
		}
	}
}
