package backupfile

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"strings"
)

// ChecksumError is the error of a RequireChecksum reader.
type ChecksumError struct{ actual, expected string }

// Error names both checksums.
func (e ChecksumError) Error() string {
	return fmt.Sprintf("the input has checksum sha256:%s, expected sha256:%s", e.actual, e.expected)
}

// RequireChecksum returns a reader of source that ends with an error instead of io.EOF unless the
// SHA-256 of the content is expected, which is hexadecimal with an optional prefix "sha256:".
func RequireChecksum(source io.Reader, expected string) io.Reader {
	return &checksumReader{source: source, hasher: sha256.New(), expected: strings.TrimPrefix(strings.ToLower(expected), "sha256:")}
}

type checksumReader struct {
	source   io.Reader
	hasher   hash.Hash
	expected string
}

func (r *checksumReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.hasher.Write(buffer[:byteCount])
	if errors.Is(err, io.EOF) {
		if actual := hex.EncodeToString(r.hasher.Sum(nil)); actual != r.expected {
			return 0, ChecksumError{actual, r.expected}
		}
	}
	return byteCount, err
}
