package codec

import "unsafe"

// AliasString returns a string that shares the memory of data and is valid while data is unchanged.
func AliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
