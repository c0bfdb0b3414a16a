package pagestore

import (
	"bytes"
	"errors"
	"math/rand/v2"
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

func FuzzPatch(f *testing.F) {
	base := make([]byte, PageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(base[:PageSize/2])
	f.Add([]byte("inserted"), uint16(100), uint16(0))
	f.Add(appendPatchStep(nil, []byte("a"), PageSize-1, -1), uint16(PageSize-3), uint16(3))
	f.Add(appendPatchStep(nil, nil, PageSize, 1), uint16(0), uint16(900))
	f.Fuzz(func(t *testing.T, input []byte, offset, removedCount uint16) {
		actual := make([]byte, PageSize)
		_, _, headerErr := decodeDelta(input)
		if err := errors.Join(headerErr, applyPatch(base, input, actual)); err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("error = %v for patch %x, expected none or ErrMalformed", err, input)
		}
		start := int(offset) % PageSize
		expected := slices.Concat(base[:start], input, base[min(start+int(removedCount), PageSize):], base)[:PageSize]
		patch := new(patchEncoder).appendPatch(nil, base, expected, 2*PageSize)
		if err := applyPatch(base, patch, actual); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("round trip through patch %x failed with error %v", patch, err)
		}
	})
}
