package filesystem

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/require"
)

func TestRandomReadsReturnUncachedAndPartlyCachedRanges(t *testing.T) {
	content, actual := make([]byte, 100_000), make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	file, err := OS{}.Open(filepath.Join(t.TempDir(), "file"), CreateEmpty)
	require.NoError(t, err)
	defer file.Close()
	file.AdviseRandomReads()
	_, err = file.WriteAt(content, 0)
	require.NoError(t, errors.Join(err, file.SyncData(), unix.Fadvise(file.(*osFile).descriptor, 0, 0, unix.FADV_DONTNEED)))
	for offset := 0; offset < len(content); offset += len(actual) {
		expected := content[offset:min(offset+len(actual), len(content))]
		readCount, err := file.ReadAt(actual, int64(offset))
		if !bytes.Equal(actual[:readCount], expected) || errors.Is(err, io.EOF) != (len(expected) < len(actual)) {
			t.Fatalf("read at offset %d returned %d bytes and %v, expected the %d that were written", offset, readCount, err, len(expected))
		}
	}
}
