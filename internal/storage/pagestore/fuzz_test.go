package pagestore

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"quorate/internal/platform/codec"
)

func FuzzDecodeManifest(f *testing.F) {
	valid := encodeManifest(manifest{
		description: Description{Index: 7, Metadata: []byte("metadata"), PageCounts: PageCounts{1, 2, 3, 4}},
		root:        makeEntry(9, 1, 20, 30),
		segments:    []manifestSegment{{1, 50, 30}},
	})
	f.Add(valid[:len(valid)-codec.ChecksumSize])
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, err := decodeManifest(codec.AppendChecksum(slices.Clone(body)))
		if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnknownFormat) {
			return
		}
		actual, roundTripErr := decodeManifest(encodeManifest(decoded))
		if err = errors.Join(err, roundTripErr); err != nil || !reflect.DeepEqual(actual, decoded) {
			t.Fatalf("round trip = %+v with error %v, expected %+v", actual, err, decoded)
		}
	})
}

func FuzzDecodeRecord(f *testing.F) {
	original := bytes.Repeat([]byte("shipment"), PageSize/8)
	for _, useZstd := range []bool{false, true} {
		f.Add((&recordEncoder{useZstd: useZstd}).encodeRecord(original), useZstd)
	}
	f.Add(original, false)
	f.Fuzz(func(t *testing.T, input []byte, useZstd bool) {
		encoder := recordEncoder{useZstd: useZstd}
		var block [PageSize]byte
		memory := make([]byte, 2*PageSize)
		actual := memory[:PageSize]
		if decodeRecord(input, hashBlock(original), actual) == nil && !bytes.Equal(actual, original) {
			t.Fatalf("record %x was accepted with the wrong content", input)
		}
		if !bytes.Equal(memory[PageSize:], block[:]) {
			t.Fatalf("record %x was decoded past the end of the destination", input)
		}
		copy(block[:], input)
		if err := decodeRecord(encoder.encodeRecord(block[:]), hashBlock(block[:]), actual); err != nil || !bytes.Equal(actual, block[:]) {
			t.Fatalf("round trip of block %x failed with error %v", input, err)
		}
	})
}

func FuzzDecodeDelta(f *testing.F) {
	f.Add(deltaHeader{precedingBytes: 100}.appendTo(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		if _, _, err := decodeDelta(input); err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("error = %v for record %x, expected none or ErrMalformed", err, input)
		}
	})
}
