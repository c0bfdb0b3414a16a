package audit

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/storage/filesystem"
)

const (
	rotatingFileName  = "audit.log"
	rotatingFileBytes = 8 << 20
	// The rate limit on syncs leaves the disk to the replicated log while many clients log in.
	syncsPerSecond, syncBurst = 200, 20
)

// syncWriter is safe for concurrent use.
type syncWriter interface {
	io.WriteCloser
	Sync() error
}

// syncedFile lets concurrent writers share one sync.
type syncedFile struct {
	syncWriter
	limiter *rate.Limiter

	mutex     sync.Mutex
	nextRound *syncRound // Nil unless a sync was requested and has not started.
	isSyncing bool
}

// syncRound is one sync. err is valid once done is closed.
type syncRound struct {
	done chan struct{}
	err  error
}

// requestSync returns a sync that starts after the call.
func (f *syncedFile) requestSync() *syncRound {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.nextRound == nil {
		f.nextRound = &syncRound{done: make(chan struct{})}
	}
	if !f.isSyncing {
		f.isSyncing = true
		go f.runSyncs()
	}
	return f.nextRound
}

func (f *syncedFile) runSyncs() {
	for round := f.takeRound(); round != nil; round = f.takeRound() {
		if err := f.Sync(); !errors.Is(err, syscall.EINVAL) { // A pipe has nothing to sync.
			round.err = err
		}
		close(round.done)
		time.Sleep(f.limiter.Reserve().Delay())
	}
}

func (f *syncedFile) takeRound() *syncRound {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	round := f.nextRound
	f.nextRound, f.isSyncing = nil, round != nil
	return round
}

func openForAppend(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		_ = filesystem.OS{}.SyncDirectory(filepath.Dir(path)) // The directory of an existing file may be unreadable.
	}
	return file, err
}

// rotatingFile moves path to path+".1" when it has reached maxBytes. It creates path at the first write.
type rotatingFile struct {
	path     string
	maxBytes int64

	mutex     sync.Mutex
	file      *os.File
	sizeBytes int64
	isClosed  bool
}

func (f *rotatingFile) Write(record []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed {
		return 0, os.ErrClosed
	}
	if f.file != nil && f.sizeBytes >= f.maxBytes {
		err := errors.Join(f.file.Sync(), f.file.Close(), os.Rename(f.path, f.path+".1"))
		if f.file = nil; err != nil {
			return 0, err
		}
	}
	if f.file == nil {
		file, err := openForAppend(f.path)
		if err != nil {
			return 0, err
		}
		f.file = file
		if f.sizeBytes, err = file.Seek(0, io.SeekEnd); err != nil {
			return 0, err
		}
	}
	byteCount, err := f.file.Write(record)
	f.sizeBytes += int64(byteCount)
	return byteCount, err
}

// Sync does not block Write.
func (f *rotatingFile) Sync() error {
	f.mutex.Lock()
	file := f.file
	f.mutex.Unlock()
	if file == nil {
		return nil
	}
	if err := file.Sync(); !errors.Is(err, os.ErrClosed) { // Write syncs a file before it closes it.
		return err
	}
	return nil
}

func (f *rotatingFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isClosed = true; f.file == nil {
		return nil
	}
	return f.file.Close()
}
