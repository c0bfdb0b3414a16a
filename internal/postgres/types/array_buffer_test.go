package types

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"quorate/internal/query"
)

func TestArrayBufferEqualsTheEncodingOfItsElements(t *testing.T) {
	const seed = 1
	random, buffer := rand.New(rand.NewPCG(seed, 0)), NewArrayBuffer(Text, Value{})
	var elements []Value
	for step := range 2000 {
		element, index := query.NewText(strings.Repeat("x", random.IntN(200))), min(random.IntN(2*len(elements)+1), len(elements))
		if random.IntN(10) == 0 {
			element = Value{}
		}
		if index == len(elements) {
			elements = append(elements, element)
		}
		elements[index] = element
		isSet := buffer.SetElement(int64(index+1), element)
		if isSet && step%200 > 100 { // These changes accumulate.
			continue
		}
		actual := buffer.GetValue()
		if !isSet || !bytes.Equal(actual.Bytes(), NewArray(Text, elements).Bytes()) {
			t.Fatalf("seed %d: step %d, which sets element %d of %d, gives another encoding", seed, step, index+1, len(elements))
		}
		if step%300 == 0 {
			buffer = NewArrayBuffer(Text, actual)
		}
	}
}
