package sqlite

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"quorate/internal/storage/diskspace"
)

// maxBufferedFileBytes is the size above which a TemporaryFile moves to disk.
const maxBufferedFileBytes = 256 << 10

// TemporaryFile is a File in memory that moves to an unlinked disk file when it grows. Growth
// beyond the budget of the node for temporary files fails with a *query.Error and changes nothing.
type TemporaryFile struct {
	directory  string
	size       int64
	buffer     []byte   // The content while disk is nil.
	disk       *os.File // Invariant: its size equals size.
	allocation diskspace.TemporaryAllocation
}

// NewTemporaryFile returns an empty file that overflows to directory. Reset releases it.
func NewTemporaryFile(directory string) *TemporaryFile { return &TemporaryFile{directory: directory} }

// ReadAt implements File.
func (f *TemporaryFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.disk != nil {
		return f.disk.ReadAt(destination, offset)
	}
	return bytes.NewReader(f.buffer).ReadAt(destination, offset)
}

// WriteAt implements File.
func (f *TemporaryFile) WriteAt(source []byte, offset int64) (int, error) {
	size := max(f.size, offset+int64(len(source)))
	if f.disk == nil {
		if err := f.Truncate(size); err != nil {
			return 0, err
		}
	}
	if f.disk == nil {
		return copy(f.buffer[offset:], source), nil
	}
	if err := f.allocation.Grow(f.directory, size); err != nil {
		return 0, err
	}
	f.size = size
	return f.disk.WriteAt(source, offset)
}

// Truncate implements File. It can also extend the file with zeros.
func (f *TemporaryFile) Truncate(size int64) error {
	if size == 0 && f.disk != nil { // A journal that was once large returns to memory.
		f.Reset()
	}
	if size > maxBufferedFileBytes {
		if err := f.allocation.Grow(f.directory, size); err != nil {
			return err
		}
	}
	if f.disk == nil && size > maxBufferedFileBytes {
		if err := f.moveToDisk(); err != nil {
			return fmt.Errorf("create a temporary file in %s: %w", f.directory, err)
		}
	}
	keptSize := min(f.size, size)
	f.size = size
	if f.disk != nil {
		return f.disk.Truncate(size)
	}
	f.buffer = append(f.buffer[:keptSize], make([]byte, size-keptSize)...)
	return nil
}

func (f *TemporaryFile) moveToDisk() error {
	disk, err := os.CreateTemp(f.directory, "sqlite-")
	if err != nil {
		return err
	}
	removeError := os.Remove(disk.Name())
	_, writeError := disk.Write(f.buffer)
	f.disk, f.buffer = disk, nil
	return errors.Join(removeError, writeError)
}

// Size implements File.
func (f *TemporaryFile) Size() int64 { return f.size }

// Reset empties the file and releases its resources. The file can be used again.
func (f *TemporaryFile) Reset() {
	if f.disk != nil {
		_ = f.disk.Close() // The content is being discarded.
	}
	f.allocation.Release()
	*f = TemporaryFile{directory: f.directory}
}
