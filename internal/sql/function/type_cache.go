package function

import (
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"quorate/internal/sql/types"
)

type cachedType struct {
	name   string
	parsed types.Type
}

// typeCache is direct-mapped. "fit" and "store" receive the name of a type with each value.
var typeCache [1024]atomic.Pointer[cachedType]

// parseTypeName is types.ParseName with a cache. It does not retain name.
func parseTypeName(name string) (types.Type, error) {
	slot := &typeCache[xxh3.HashString(name)%uint64(len(typeCache))]
	if cached := slot.Load(); cached != nil && cached.name == name {
		return cached.parsed, nil
	}
	parsed, err := types.ParseName(name)
	if err == nil {
		slot.Store(&cachedType{strings.Clone(name), parsed})
	}
	return parsed, err
}
