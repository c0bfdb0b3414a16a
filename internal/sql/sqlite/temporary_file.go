package sqlite

import (
	"bytes"
	"fmt"
	"io"

	"quorate/internal/storage/diskspace"
)

// maxBufferedFileBytes is the size above which a TemporaryFile moves to disk.
const maxBufferedFileBytes = 256 << 10

// TemporaryFile is a File in memory that moves to an unlinked disk file when it grows. Growth
// beyond the budget of the node for temporary files fails with a *query.Error and changes nothing.
type TemporaryFile struct {
	directory  string
	size       int64
	buffer     []byte        // The content while disk is nil.
	disk       *verifiedFile // Invariant: its size equals size.
	allocation diskspace.TemporaryAllocation
}

// NewTemporaryFile returns an empty file that overflows to directory. Reset releases it.
func NewTemporaryFile(directory string) *TemporaryFile { return &TemporaryFile{directory: directory} }

// NewOptionalTemporaryFile is NewTemporaryFile with diskspace.TemporaryAllocation.IsOptional.
func NewOptionalTemporaryFile(directory string) *TemporaryFile {
	return &TemporaryFile{directory: directory, allocation: diskspace.TemporaryAllocation{IsOptional: true}}
}

// ReadAt implements File.
func (f *TemporaryFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.disk == nil {
		return bytes.NewReader(f.buffer).ReadAt(destination, offset)
	}
	if offset >= f.size {
		return 0, io.EOF
	}
	length := int(min(int64(len(destination)), f.size-offset))
	if err := f.disk.readRange(destination[:length], offset); err != nil {
		return 0, err
	}
	if length < len(destination) {
		return length, io.EOF
	}
	return length, nil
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
	if err := f.disk.writeRange(source, offset); err != nil {
		return 0, err
	}
	f.size = size
	return len(source), nil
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
		disk, err := createVerifiedFile(f.directory, f.buffer)
		if err != nil {
			return fmt.Errorf("create a temporary file in %s: %w", f.directory, err)
		}
		f.disk, f.buffer = disk, nil
	}
	if f.disk == nil {
		keptSize := min(f.size, size)
		f.buffer = append(f.buffer[:keptSize], make([]byte, size-keptSize)...)
	} else if err := f.disk.setSize(size); err != nil {
		return err
	}
	f.size = size
	return nil
}

// Size implements File.
func (f *TemporaryFile) Size() int64 { return f.size }

// Reset empties the file and releases its resources. The file can be used again.
func (f *TemporaryFile) Reset() {
	if f.disk != nil {
		_ = f.disk.file.Close() // The content is being discarded.
	}
	f.allocation.Release()
	*f = TemporaryFile{directory: f.directory, allocation: f.allocation}
}
