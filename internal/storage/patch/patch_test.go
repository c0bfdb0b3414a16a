package patch

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/platform/codec"
)

func FuzzPatch(f *testing.F) {
	base := make([]byte, BlockSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(base[:BlockSize/2])
	f.Add([]byte("inserted"), uint16(100), uint16(0))
	f.Add(appendStep(nil, []byte("a"), BlockSize-1, -1), uint16(BlockSize-3), uint16(3))
	f.Add(appendStep(nil, nil, BlockSize, 1), uint16(0), uint16(900))
	f.Fuzz(func(t *testing.T, input []byte, offset, removedCount uint16) {
		actual := make([]byte, BlockSize)
		if err := Apply(base, input, actual); err != nil && !errors.Is(err, codec.ErrMalformed) {
			t.Fatalf("error = %v for patch %x, expected none or ErrMalformed", err, input)
		}
		start := int(offset) % BlockSize
		expected := slices.Concat(base[:start], input, base[min(start+int(removedCount), BlockSize):], base)[:BlockSize]
		patch := new(Encoder).Append(nil, base, expected, 2*BlockSize)
		if err := Apply(base, patch, actual); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("round trip through patch %x failed with error %v", patch, err)
		}
	})
}
