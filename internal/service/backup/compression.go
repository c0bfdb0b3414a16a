package backup

import "bufio"

// IsCompressed reports whether source, the input of a restore, starts with a Zstandard frame. It consumes nothing.
func IsCompressed(source *bufio.Reader) bool {
	const frameMagic = "\x28\xb5\x2f\xfd"
	prefix, _ := source.Peek(len(frameMagic)) // A source that has failed also fails the next read.
	return string(prefix) == frameMagic
}
