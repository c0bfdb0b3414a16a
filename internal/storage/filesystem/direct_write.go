package filesystem

import (
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// DirectAlignment divides the offset, the length and the address of each write to a file of OpenDirectWriter.
const DirectAlignment = maxAlignment

// OpenDirectWriter returns a second descriptor of file whose writes bypass the kernel's cache, or nil if
// the file system has none. File.SyncData makes those writes durable. The caller closes the result.
func OpenDirectWriter(file File) *os.File {
	f, isOS := file.(*osFile)
	if !isOS {
		return nil
	}
	direct, _ := os.OpenFile(fmt.Sprint("/proc/self/fd/", f.descriptor), os.O_WRONLY|unix.O_DIRECT, 0)
	return direct
}

// MakeAlignedBuffer returns an empty slice with room for capacity bytes at a multiple of DirectAlignment.
func MakeAlignedBuffer(capacity int) []byte {
	buffer := make([]byte, capacity+DirectAlignment)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%DirectAlignment:][:0]
}
