package transaction

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"quorate/internal/query"
	"quorate/internal/storage/diskspace"
)

// maxSpoolBytes limits the statements and the changed rows of one transaction.
const maxSpoolBytes = 64 << 30

const evictionInterval = 10 * time.Millisecond

// spool holds the part of a log that exceeds the memory, in an unlinked temporary file. The log aliases a mapping of that
// file, whose pages the kernel can evict. It implements rowchange.Spool for the record that follows the kept ones.
type spool struct {
	*spoolFile
	// keptBytes is the length of the kept records, and hasher has their content.
	keptBytes int
	hasher    xxh3.Hasher
}

// spoolFile is the part of a spool that the garbage collector releases if spool.close is not called.
type spoolFile struct {
	directory  string
	file       *os.File
	mapping    []byte
	allocation diskspace.TemporaryAllocation
	// mutex guards mapping against evictPages.
	mutex sync.Mutex
}

func newSpool(directory string) *spool {
	created := &spool{spoolFile: &spoolFile{directory: directory}}
	runtime.AddCleanup(created, (*spoolFile).close, created.spoolFile)
	return created
}

func (f *spoolFile) open() error {
	file, err := os.CreateTemp(f.directory, "transaction-")
	if err != nil {
		return err
	}
	if err = os.Remove(file.Name()); err == nil {
		f.mapping, err = unix.Mmap(int(file.Fd()), 0, maxSpoolBytes, unix.PROT_READ, unix.MAP_SHARED)
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	f.file = file
	time.AfterFunc(evictionInterval, f.evictPages)
	return nil
}

// evictPages keeps what a replay has read out of the resident memory of the process, until close.
func (f *spoolFile) evictPages() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.mapping != nil {
		_ = unix.Madvise(f.mapping, unix.MADV_DONTNEED) // A failure costs only memory.
		time.AfterFunc(evictionInterval, f.evictPages)
	}
}

// close invalidates all records.
func (f *spoolFile) close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.allocation.Release(); f.mapping != nil {
		_ = errors.Join(unix.Munmap(f.mapping), f.file.Close()) // Nobody needs the content.
		f.mapping = nil
	}
}

// WriteAt implements rowchange.Spool. Its error is a *query.Error.
func (s *spool) WriteAt(source []byte, offset int64) (writtenCount int, err error) {
	offset += int64(s.keptBytes)
	if offset+int64(len(source)) > maxSpoolBytes {
		return 0, query.NewError(query.ClassLimit, "the statements and the changed rows of the transaction exceed the limit of %d bytes", int64(maxSpoolBytes))
	}
	if err := s.allocation.Grow(s.directory, offset+int64(len(source))); err != nil {
		return 0, err
	}
	if s.file == nil {
		err = s.open()
	}
	if err == nil {
		writtenCount, err = s.file.WriteAt(source, offset)
	}
	if err != nil {
		return writtenCount, query.NewError(query.ClassOverloaded, "write the log of the transaction to a temporary file: %v", err)
	}
	return writtenCount, nil
}

// GetPrefix implements rowchange.Spool.
func (s *spool) GetPrefix(length int) []byte {
	return s.mapping[s.keptBytes:][:length:length]
}

// keepRecord takes the result of GetPrefix, which later writes then leave unchanged.
func (s *spool) keepRecord(record []byte) {
	s.keptBytes += len(record)
	_, _ = s.hasher.Write(record) // It cannot fail.
}

// addRecord returns a kept copy of source.
func (s *spool) addRecord(source []byte) ([]byte, error) {
	if len(source) == 0 {
		return nil, nil
	}
	if _, err := s.WriteAt(source, 0); err != nil {
		return nil, err
	}
	record := s.GetPrefix(len(source))
	s.keepRecord(source)
	return record, nil
}

// verifyRecords fails if the disk has changed a kept record. It reads faster than evictPages evicts.
func (s *spool) verifyRecords() error {
	const chunkBytes = 4 << 20
	var hasher xxh3.Hasher
	for offset := 0; offset < s.keptBytes; offset += chunkBytes {
		chunk := s.mapping[offset:min(offset+chunkBytes, s.keptBytes)]
		_, _ = hasher.Write(chunk)
		_ = unix.Madvise(chunk, unix.MADV_DONTNEED) // A failure costs only memory.
	}
	if hasher.Sum64() != s.hasher.Sum64() {
		return query.NewError(query.ClassConflict, "the transaction was rolled back, because its temporary file in %s is damaged", s.directory)
	}
	return nil
}
