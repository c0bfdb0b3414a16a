package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
)

func TestBackupWithADamagedTrailerIsRefused(t *testing.T) {
	const pageCount = 3
	database := bytes.Repeat([]byte{'x'}, pageCount*pagestore.PageSize)
	clear(database[:headerBytes])
	copy(database, "SQLite format 3\x00\x10\x00")
	binary.BigEndian.PutUint32(database[pageCountOffset:], pageCount)
	intact, err := io.ReadAll(AppendChecksum(bytes.NewReader(database), 0))
	require.NoError(t, err)
	padded, err := io.ReadAll(AppendChecksum(io.MultiReader(bytes.NewReader(database), bytes.NewReader(database)), 7))
	require.NoError(t, err)
	zeroed := slices.Clone(intact)
	clear(zeroed[len(zeroed)-2*pagestore.PageSize:])
	preallocated := slices.Clone(zeroed)
	binary.BigEndian.PutUint32(preallocated[changeCounterOffset:], 1)
	binary.BigEndian.PutUint32(preallocated[versionValidForOffset:], 1)
	for name, test := range map[string]struct {
		file          []byte
		expectedError error
	}{
		"intact":                       {intact, nil},
		"pages beyond the declared":    {padded, nil},
		"backup without a trailer":     {database, nil},
		"SQLite file with spare pages": {preallocated, nil},
		"zeros at the end":             {zeroed, ErrChecksumMismatch},
		"one byte less":                {intact[:len(intact)-1], ErrChecksumMismatch},
		"one byte more":                {append(slices.Clone(intact), '\n'), ErrChecksumMismatch},
	} {
		if _, err := VerifyChecksum(bytes.NewReader(test.file), int64(len(test.file))); !errors.Is(err, test.expectedError) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expectedError)
		}
		if declaredBytes := FindDeclaredBytes(test.file); declaredBytes > 0 {
			verifier := NewVerifier(bytes.NewReader(test.file))
			_, err := io.CopyN(io.Discard, verifier, declaredBytes)
			require.NoError(t, err)
			if _, hasTrailer, err := verifier.VerifyTrailer(); !errors.Is(err, test.expectedError) || err == nil && hasTrailer != (len(test.file) > len(database)) {
				t.Errorf("%s: streamed, hasTrailer = %t and error = %v, expected %v", name, hasTrailer, err, test.expectedError)
			}
		}
	}
}
