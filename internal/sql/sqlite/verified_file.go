package sqlite

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
)

const verifiedBlockBytes = 4096

var (
	checksumTable     = crc32.MakeTable(crc32.Castagnoli)
	zeroBlockChecksum = crc32.Checksum(make([]byte, verifiedBlockBytes), checksumTable)
)

// computeBlockChecksum returns 0 for a block of zeros.
func computeBlockChecksum(block []byte) uint32 {
	return crc32.Checksum(block, checksumTable) ^ zeroBlockChecksum
}

// verifiedFile is an unlinked disk file whose reads fail unless they return what was written. After a failed
// write, reads of the blocks concerned may fail. Only reads may run concurrently.
type verifiedFile struct {
	file *os.File
	// checksums has an element for each block. The last block counts as padded with zeros.
	checksums []uint32
	// editedBlock is the content of the block with editedIndex, unless that is -1. It saves the read for
	// consecutive writes that are not aligned.
	editedBlock [verifiedBlockBytes]byte
	editedIndex int64
}

// createVerifiedFile returns a file in directory that holds content.
func createVerifiedFile(directory string, content []byte) (*verifiedFile, error) {
	file, err := os.CreateTemp(directory, "sqlite-")
	if err != nil {
		return nil, err
	}
	f := &verifiedFile{file: file, editedIndex: -1}
	if err := errors.Join(os.Remove(file.Name()), f.writeRange(content, 0)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return f, nil
}

// readBlocks fills destination with whole blocks from firstIndex on.
func (f *verifiedFile) readBlocks(destination []byte, firstIndex int64) error {
	readCount, err := f.file.ReadAt(destination, firstIndex*verifiedBlockBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	clear(destination[readCount:])
	for index := firstIndex; len(destination) > 0; index, destination = index+1, destination[verifiedBlockBytes:] {
		if actual := computeBlockChecksum(destination[:verifiedBlockBytes]); actual != f.checksums[index] {
			return fmt.Errorf("block %d of a temporary file has checksum %08x, expected %08x; the disk may be failing", index, actual, f.checksums[index])
		}
	}
	return nil
}

// readRange fills destination, which must not extend beyond the file.
func (f *verifiedFile) readRange(destination []byte, offset int64) error {
	index, start := offset/verifiedBlockBytes, offset%verifiedBlockBytes
	if start == 0 && len(destination)%verifiedBlockBytes == 0 {
		return f.readBlocks(destination, index)
	}
	blocks := make([]byte, countBlocks(start+int64(len(destination)))*verifiedBlockBytes)
	err := f.readBlocks(blocks, index)
	copy(destination, blocks[start:])
	return err
}

func countBlocks(byteCount int64) int64 {
	return (byteCount + verifiedBlockBytes - 1) / verifiedBlockBytes
}

func (f *verifiedFile) extendChecksums(size int64) {
	f.checksums = append(f.checksums, make([]uint32, max(countBlocks(size)-int64(len(f.checksums)), 0))...)
}

// updateChecksum precedes a write of source, which lies within one block, at offset.
func (f *verifiedFile) updateChecksum(source []byte, offset int64) error {
	index := offset / verifiedBlockBytes
	if len(source) < verifiedBlockBytes && index != f.editedIndex {
		f.editedIndex = -1
		if index >= int64(len(f.checksums)) {
			clear(f.editedBlock[:])
		} else if err := f.readBlocks(f.editedBlock[:], index); err != nil {
			return err
		}
		f.editedIndex = index
	}
	if index == f.editedIndex {
		copy(f.editedBlock[offset%verifiedBlockBytes:], source)
		source = f.editedBlock[:]
	}
	f.extendChecksums(offset + 1)
	f.checksums[index] = computeBlockChecksum(source)
	return nil
}

func (f *verifiedFile) writeRange(source []byte, offset int64) error {
	for remaining, position := source, offset; len(remaining) > 0; {
		length := min(int64(len(remaining)), verifiedBlockBytes-position%verifiedBlockBytes)
		if err := f.updateChecksum(remaining[:length], position); err != nil {
			return err
		}
		remaining, position = remaining[length:], position+length
	}
	_, err := f.file.WriteAt(source, offset)
	return err
}

// setSize truncates the file, or extends it with zeros.
func (f *verifiedFile) setSize(size int64) error {
	if usedCount := size % verifiedBlockBytes; usedCount > 0 {
		if err := f.updateChecksum(make([]byte, verifiedBlockBytes-usedCount), size); err != nil {
			return err
		}
	}
	if err := f.file.Truncate(size); err != nil {
		return err
	}
	f.extendChecksums(size)
	f.checksums = f.checksums[:countBlocks(size)]
	return nil
}
