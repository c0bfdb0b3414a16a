package codec

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// ChecksumSize is the number of bytes that AppendChecksum appends.
const ChecksumSize = 8

// AppendChecksum appends the XXH3 hash of content as 8 little-endian bytes.
func AppendChecksum(content []byte) []byte {
	return binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))
}

// CutChecksum returns the input of AppendChecksum, or nil and false if the checksum is missing or wrong.
func CutChecksum(data []byte) (content []byte, isValid bool) {
	end := len(data) - ChecksumSize
	if end < 0 || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return nil, false
	}
	return data[:end], true
}
