package backupfile

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"quorate/internal/harness/require"
	"quorate/internal/service/backup"
)

func TestCompressKeepsTheContent(t *testing.T) {
	for _, sizeBytes := range []int{0, 3, frameBytes, 5*frameBytes + 1} {
		expected := make([]byte, sizeBytes)
		for index := range expected {
			expected[index] = byte(index / 5000)
		}
		compressed, err := io.ReadAll(Compress(bytes.NewReader(expected)))
		require.NoError(t, err)
		if actual, err := io.ReadAll(backup.Decompress(bytes.NewReader(compressed), frameBytes)); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%d bytes returned as %d other bytes, with error %v", sizeBytes, len(actual), err)
		}
	}
}

func TestCompressReportsATruncatedSource(t *testing.T) {
	source := io.MultiReader(bytes.NewReader(make([]byte, frameBytes+1)), iotest.ErrReader(io.ErrUnexpectedEOF))
	if _, err := io.ReadAll(Compress(source)); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("error = %v, expected that of the source", err)
	}
}
