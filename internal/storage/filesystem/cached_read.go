package filesystem

import "golang.org/x/sys/unix"

// ReadCached fills destination from offset if that needs no device, and reports whether it did. It is always false
// for a file that OS did not open, and on a file system that cannot tell.
func ReadCached(file File, destination []byte, offset int64) bool {
	f, isOS := file.(*osFile)
	if !isOS {
		return false
	}
	byteCount, err := unix.Preadv2(f.descriptor, [][]byte{destination}, offset, unix.RWF_NOWAIT)
	return err == nil && byteCount == len(destination)
}
