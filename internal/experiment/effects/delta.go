package main

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"quorate/internal/codec"
	"quorate/internal/storage"
)

// A delta is a list of changes. Each starts with its kind, a space and a page number or page count.
// A patch continues with pairs of bytes and their distance from the previous pair, and ends with
// empty bytes.
const (
	changePatch = iota
	changeTruncate
)

// deltaRecorder is a storage.Observer that encodes the changes as byte ranges.
type deltaRecorder struct {
	pages    *storage.Writer
	delta    []byte
	previous [storage.PageSize]byte
}

func (r *deltaRecorder) appendHeader(kind uint64, space storage.Space, number uint32) {
	r.delta = codec.AppendUint(codec.AppendUint(codec.AppendUint(r.delta, kind), uint64(space)), uint64(number))
}

func (r *deltaRecorder) ObserveTruncate(space storage.Space, pageCount uint32) {
	r.appendHeader(changeTruncate, space, pageCount)
}

func (r *deltaRecorder) ObserveWrite(space storage.Space, number uint32, source []byte) error {
	if err := r.pages.ReadPage(space, number, r.previous[:]); err != nil {
		return err
	}
	r.appendHeader(changePatch, space, number)
	r.delta = appendRanges(r.delta, r.previous[:], source)
	return nil
}

// appendRanges encodes each run of differing 8-byte words, without the equal bytes at its ends.
func appendRanges(delta, previous, current []byte) []byte {
	const wordBytes, blockBytes = 8, 128
	compareWords := func(offset int) uint64 {
		return binary.LittleEndian.Uint64(previous[offset:]) ^ binary.LittleEndian.Uint64(current[offset:])
	}
	for offset, previousEnd := 0, 0; offset < len(current); {
		switch {
		case offset%blockBytes == 0 && bytes.Equal(previous[offset:offset+blockBytes], current[offset:offset+blockBytes]):
			offset += blockBytes
		case compareWords(offset) == 0:
			offset += wordBytes
		default:
			start := offset + bits.TrailingZeros64(compareWords(offset))/8
			for offset < len(current) && compareWords(offset) != 0 {
				offset += wordBytes
			}
			end := offset - bits.LeadingZeros64(compareWords(offset-wordBytes))/8
			delta = codec.AppendUint(codec.AppendBytes(delta, current[start:end]), uint64(start-previousEnd))
			previousEnd = end
		}
	}
	return codec.AppendBytes(delta, nil)
}

func applyDelta(pages *storage.Writer, delta []byte, page []byte) error {
	reader := codec.NewReader(delta)
	for reader.Len() > 0 && reader.Err() == nil {
		kind, space, number := reader.ReadUint(), storage.Space(reader.ReadUint()), uint32(reader.ReadUint())
		if kind == changeTruncate {
			if err := pages.Truncate(space, number); err != nil {
				return err
			}
			continue
		}
		if err := pages.ReadPage(space, number, page); err != nil {
			return err
		}
		for offset, content := 0, reader.ReadBytes(); len(content) > 0; content = reader.ReadBytes() {
			offset += int(reader.ReadUint())
			offset += copy(page[offset:], content)
		}
		if err := pages.WritePage(space, number, page); err != nil {
			return err
		}
	}
	return reader.Err()
}
