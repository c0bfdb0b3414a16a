// Package changeset encodes the difference between two versions of a page store as log entries, and
// applies such entries to another store. It knows nothing of the content of the pages.
// docs/internals/log-format.md describes the format.
package changeset

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

// FirstFormat is the oldest format of a changeset. Format 1 held SQL text.
const FirstFormat = 2

// Format050 is the cluster version of release 0.5.0. Formats 3, 4 and 5 have the layout of format 2, and state
// that every member runs at least release 0.4.0, the prerelease 046bd49 and release 0.5.0, respectively.
const Format050 = 5

// Format060 is the cluster version of release 0.6.0.
const Format060 = 6

// ErrUnknownFormat is wrapped by the error for an entry whose format this build cannot read.
var ErrUnknownFormat = errors.New("unknown entry format")

// Header starts each entry. A changeset has one entry for each part, and takes effect at the final one.
type Header struct {
	Format uint64
	// Term is the term of the leader that executed the change.
	Term uint64
	// BaseVersion is the number of changesets that took effect before this one.
	BaseVersion uint64
	// Part counts the earlier entries of the changeset.
	Part    uint64
	IsFinal bool
	// IsVerification asks each replica to retain the resulting version for a comparison.
	IsVerification bool
	// UnixMilliseconds is the leader's time when it sealed the change.
	UnixMilliseconds int64
}

// maxHeaderBytes bounds the length of an encoded Header.
const maxHeaderBytes = 5*binary.MaxVarintLen64 + 2

// AppendHeader appends the encoding of header, which is also a valid entry that changes no page.
func AppendHeader(buffer []byte, header Header) []byte {
	for _, field := range [...]uint64{header.Format, header.Term, header.BaseVersion, header.Part} {
		buffer = codec.AppendUint(buffer, field)
	}
	buffer = codec.AppendBool(codec.AppendBool(buffer, header.IsFinal), header.IsVerification)
	return codec.AppendInt(buffer, header.UnixMilliseconds)
}

// CheckFormat returns an error unless this build reads format.
func CheckFormat(format uint64) error {
	if format < FirstFormat || format > LatestFormat {
		return fmt.Errorf("%w: the cluster version is %d, and this release supports %d to %d; run the release that the other members run",
			ErrUnknownFormat, format, FirstFormat, LatestFormat)
	}
	return nil
}

// SplitEntry returns the header of entry and the operations that follow it.
func SplitEntry(entry []byte) (header Header, body []byte, err error) {
	reader := codec.NewReader(entry)
	format := reader.ReadUint()
	if err := CheckFormat(format); err != nil {
		return header, nil, err
	}
	header = Header{
		Format: format, Term: reader.ReadUint(), BaseVersion: reader.ReadUint(), Part: reader.ReadUint(),
		IsFinal: reader.ReadBool(), IsVerification: reader.ReadBool(), UnixMilliseconds: reader.ReadInt(),
	}
	body = reader.ReadFixed(reader.Len())
	return header, body, reader.Err()
}

// operationKind is persisted, so the constants cannot change.
type operationKind uint8

const (
	// operationResize sets the page count of a space to number.
	operationResize operationKind = iota
	// operationPatch replaces a page by the result of the patch in content.
	operationPatch
	// operationImage replaces a page by content, which is compressed with s2.
	operationImage
	// operationBundle stands for the other operations in content, which is compressed with Zstandard. It needs Format060.
	operationBundle
)

type operation struct {
	kind    operationKind
	space   pagestore.Space
	number  uint32
	hash    uint64 // XXH3 of the resulting page.
	content []byte
}

func appendOperation(buffer []byte, appended operation) []byte {
	buffer = codec.AppendUint(buffer, uint64(appended.kind)*pagestore.SpaceCount+uint64(appended.space))
	buffer = codec.AppendUint(buffer, uint64(appended.number))
	if appended.kind == operationResize {
		return buffer
	}
	return codec.AppendBytes(binary.LittleEndian.AppendUint64(buffer, appended.hash), appended.content)
}

func readOperation(reader *codec.Reader) operation {
	tag, number := reader.ReadUint(), reader.ReadUint()
	if tag/pagestore.SpaceCount > uint64(operationBundle) || number > math.MaxUint32 {
		reader.Fail("operation has tag %d and page number %d", tag, number)
	}
	decoded := operation{
		kind: operationKind(tag / pagestore.SpaceCount), space: pagestore.Space(tag % pagestore.SpaceCount), number: uint32(number),
	}
	if decoded.kind != operationResize {
		var hash [8]byte
		copy(hash[:], reader.ReadFixed(len(hash)))
		decoded.hash, decoded.content = binary.LittleEndian.Uint64(hash[:]), reader.ReadBytes()
	}
	return decoded
}
