// Package backup defines the checksum of a backup file. It is one page that follows the pages of the
// database, where SQLite ignores it: trailerMagic, the XXH3-128 of all earlier bytes, the greatest
// time of an idempotency key, and zeros. Unless that time is 0, the hash also covers it.
package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/zeebo/xxh3"

	"quorate/internal/storage/pagestore"
)

// TrailerBytes is the number of bytes that AppendChecksum adds.
const TrailerBytes = pagestore.PageSize

const trailerMagic = "Quorate backup checksum 1\x00"

const keyTimeOffset = len(trailerMagic) + 16

// headerPrefix is SQLite's signature and the page size of a backup.
const headerPrefix = "SQLite format 3\x00\x10\x00"

// Offsets in the header of a SQLite database.
const (
	changeCounterOffset   = 24
	pageCountOffset       = 28
	versionValidForOffset = 92
	headerBytes           = 100
)

// ErrChecksumMismatch means that a backup differs from what the node wrote.
var ErrChecksumMismatch = errors.New("the backup is damaged: its content does not match its checksum")

// Image is a backup file that is being read.
type Image struct {
	io.ReadCloser
	SizeBytes int64
	// LogIndex is the position of the log whose state the file holds.
	LogIndex uint64
}

// AppendChecksum returns the content of database, whose change counter is 0, followed by its trailer.
// maxKeyTime bounds the times of the timed keys whose writes it holds.
func AppendChecksum(database io.Reader, maxKeyTime uint64) io.Reader {
	hasher := xxh3.New()
	return io.MultiReader(io.TeeReader(database, hasher), &trailerReader{hasher: hasher, maxKeyTime: maxKeyTime})
}

// trailerReader takes the sum of hasher at its first Read.
type trailerReader struct {
	hasher     *xxh3.Hasher
	maxKeyTime uint64
	trailer    *bytes.Reader
}

func (r *trailerReader) Read(destination []byte) (int, error) {
	if r.trailer == nil {
		r.trailer = bytes.NewReader(buildTrailer(r.hasher, r.maxKeyTime))
	}
	return r.trailer.Read(destination)
}

func buildTrailer(hasher *xxh3.Hasher, maxKeyTime uint64) []byte {
	trailer := make([]byte, TrailerBytes)
	if maxKeyTime > 0 {
		_, _ = hasher.Write(binary.BigEndian.AppendUint64(trailer[:keyTimeOffset], maxKeyTime)[keyTimeOffset:]) // It cannot fail.
	}
	checksum := hasher.Sum128().Bytes()
	copy(trailer, trailerMagic)
	copy(trailer[len(trailerMagic):], checksum[:])
	return trailer
}

// VerifyChecksum returns the size of a SQLite file without its trailer. A file that never had a trailer, or
// that SQLite has changed since the backup, passes without verification.
func VerifyChecksum(file io.ReaderAt, sizeBytes int64) (databaseBytes int64, err error) {
	databaseBytes = sizeBytes - TrailerBytes
	if databaseBytes < headerBytes {
		return sizeBytes, nil
	}
	header, trailer := make([]byte, headerBytes), make([]byte, TrailerBytes)
	if _, err := file.ReadAt(header, 0); err != nil {
		return 0, err
	}
	if _, err := file.ReadAt(trailer, databaseBytes); err != nil {
		return 0, err
	}
	changeCounter := binary.BigEndian.Uint32(header[changeCounterOffset:])
	declaredBytes := int64(binary.BigEndian.Uint32(header[pageCountOffset:])) * pagestore.PageSize
	// SQLite never leaves the counter at 0, so the bytes after the pages of such a file can only be a trailer.
	needsTrailer := bytes.HasPrefix(header, []byte(headerPrefix)) && changeCounter == 0 && declaredBytes > 0 && sizeBytes > declaredBytes
	if !needsTrailer && !bytes.HasPrefix(trailer, []byte(trailerMagic)) {
		return sizeBytes, nil
	}
	// SQLite writes the same positive value to both fields at each commit.
	if changeCounter > 0 && changeCounter == binary.BigEndian.Uint32(header[versionValidForOffset:]) {
		return min(sizeBytes, max(databaseBytes, declaredBytes)), nil
	}
	hasher := xxh3.New()
	if _, err := io.Copy(hasher, io.NewSectionReader(file, 0, databaseBytes)); err != nil {
		return 0, err
	}
	if !bytes.Equal(trailer, buildTrailer(hasher, binary.BigEndian.Uint64(trailer[keyTimeOffset:]))) {
		return 0, ErrChecksumMismatch
	}
	return databaseBytes, nil
}

// ReadMaxKeyTime returns the argument of AppendChecksum, from the verified trailer that follows databaseBytes.
func ReadMaxKeyTime(file io.ReaderAt, databaseBytes int64) (uint64, error) {
	var encoded [8]byte
	_, err := file.ReadAt(encoded[:], databaseBytes+int64(keyTimeOffset))
	return binary.BigEndian.Uint64(encoded[:]), err
}

// FindDeclaredBytes returns the size of the pages of the backup that starts with prefix, or 0 if it is another file.
func FindDeclaredBytes(prefix []byte) int64 {
	if len(prefix) < headerBytes || !bytes.HasPrefix(prefix, []byte(headerPrefix)) || binary.BigEndian.Uint32(prefix[changeCounterOffset:]) != 0 {
		return 0
	}
	return int64(binary.BigEndian.Uint32(prefix[pageCountOffset:])) * pagestore.PageSize
}

// Verifier is VerifyChecksum for a backup that is read once.
type Verifier struct {
	// Reader must be used for exactly the bytes that FindDeclaredBytes counts.
	io.Reader
	source io.Reader
	hasher *xxh3.Hasher
}

// NewVerifier returns a Verifier of the backup in source.
func NewVerifier(source io.Reader) *Verifier {
	hasher := xxh3.New()
	return &Verifier{Reader: io.TeeReader(source, hasher), source: source, hasher: hasher}
}

// VerifyTrailer reads the rest of the backup, and returns the argument of AppendChecksum. hasTrailer is false if
// nothing follows the pages, as in a backup from before release 0.3.0.
func (v *Verifier) VerifyTrailer() (maxKeyTime uint64, hasTrailer bool, err error) {
	for trailer, next := make([]byte, TrailerBytes), make([]byte, TrailerBytes); ; hasTrailer = true {
		count, err := io.ReadFull(v.source, next)
		switch isEnd := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF); {
		case err != nil && !isEnd:
			return 0, false, err
		case isEnd:
			maxKeyTime = binary.BigEndian.Uint64(trailer[keyTimeOffset:])
			if count > 0 || hasTrailer && !bytes.Equal(trailer, buildTrailer(v.hasher, maxKeyTime)) {
				return 0, false, ErrChecksumMismatch
			}
			return maxKeyTime, hasTrailer, nil
		case hasTrailer: // The previous page was one beyond those that the header declares.
			_, _ = v.hasher.Write(trailer) // It cannot fail.
		}
		trailer, next = next, trailer
	}
}
