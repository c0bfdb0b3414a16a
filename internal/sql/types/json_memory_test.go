package types

import (
	"runtime"
	"strings"
	"testing"
)

func TestJSONBConversionAllocatesNoTree(t *testing.T) {
	text := []byte("[" + strings.Repeat(`{"a": true}, `, 50000) + "{}]")
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	value, err := JSONB.ParseText(text)
	runtime.ReadMemStats(&after)
	if err != nil || string(value.Bytes()) != string(text) {
		t.Fatalf("the canonical document changed, with error %v", err)
	}
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 4*uint64(len(text)) {
		t.Errorf("%d bytes allocated for a document of %d bytes", allocatedBytes, len(text))
	}
}
