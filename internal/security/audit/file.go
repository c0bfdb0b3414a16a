package audit

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/platform/scheduler"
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

var errWriteStalled = errors.New("a write to the audit log has stalled")

// syncedFile lets concurrent writers share one sync, and bounds the duration of a write.
type syncedFile struct {
	syncWriter
	limiter          *rate.Limiter
	reportFailedSync func(unsynced []slog.Record)
	isWriting        atomic.Bool
	waiterCount      atomic.Int64

	mutex     sync.Mutex
	nextSync  *syncRound // Nil unless a sync was requested and has not started.
	isSyncing bool
	isStalled bool // The running sync has exceeded stallTimeout.
}

// Write fails after stallTimeout, and then at once until that write has ended. Calls must not overlap.
func (f *syncedFile) Write(record []byte) (int, error) {
	if f.isWriting.Swap(true) {
		return 0, errWriteStalled
	}
	result := make(chan error, 1)
	go func(record []byte) {
		_, err := f.syncWriter.Write(record)
		f.isWriting.Store(false)
		result <- err
	}(bytes.Clone(record))
	select {
	case err := <-result:
		return len(record), err
	case <-time.After(stallTimeout):
		return 0, errWriteStalled
	}
}

// syncRound is one sync of a syncedFile, whose mutex guards records.
type syncRound struct {
	// done is closed when the sync has ended or counts as failed.
	done       chan struct{}
	records    []slog.Record
	isFinished bool
}

// requestSync returns a round that is done once all earlier writes are durable, or reportFailedSync
// has received records.
func (f *syncedFile) requestSync(records ...slog.Record) *syncRound {
	f.mutex.Lock()
	if f.nextSync == nil {
		f.nextSync = &syncRound{done: make(chan struct{})}
	}
	if !f.isSyncing {
		f.isSyncing = true
		go f.runSyncs()
	}
	round, isStalled := f.nextSync, f.isStalled || f.nextSync.isFinished
	round.records = append(round.records, records...)
	f.mutex.Unlock()
	if isStalled {
		f.finishRound(round, true)
	}
	return round
}

// finishRound releases the waiters of round. It may be called again.
func (f *syncedFile) finishRound(round *syncRound, hasFailed bool) {
	f.mutex.Lock()
	records, wasFinished := round.records, round.isFinished
	round.records, round.isFinished = nil, true
	f.mutex.Unlock()
	if hasFailed && len(records) > 0 {
		f.reportFailedSync(records)
	}
	if !wasFinished {
		close(round.done)
	}
}

// waitForSync fails its round when expired delivers. expired may be nil.
func (f *syncedFile) waitForSync(expired <-chan time.Time, records ...slog.Record) {
	f.waiterCount.Add(1)
	defer f.waiterCount.Add(-1)
	scheduler.ReleaseWorker()
	round := f.requestSync(records...)
	select {
	case <-round.done:
	case <-expired:
		f.finishRound(round, true)
	}
}

func (f *syncedFile) runSyncs() {
	for round := f.takeNextSync(); round != nil; round = f.takeNextSync() {
		result := make(chan error, 1)
		go func() { result <- f.Sync() }()
		var err error
		select {
		case err = <-result:
		case <-time.After(stallTimeout):
			f.reportStall(round)
			<-result
		}
		isShared := f.waiterCount.Load() > 1                                // A delay saves a single client no sync.
		f.finishRound(round, err != nil && !errors.Is(err, syscall.EINVAL)) // A pipe has nothing to sync.
		if isShared {
			time.Sleep(f.limiter.Reserve().Delay())
		}
	}
}

// reportStall fails running, and every request until its sync has ended.
func (f *syncedFile) reportStall(running *syncRound) {
	f.mutex.Lock()
	f.isStalled = true
	next := f.nextSync
	f.mutex.Unlock()
	f.finishRound(running, true)
	if next != nil {
		f.finishRound(next, true)
	}
}

func (f *syncedFile) takeNextSync() *syncRound {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	round := f.nextSync
	f.nextSync, f.isSyncing, f.isStalled = nil, round != nil, false
	return round
}

func openForAppend(path string) (*os.File, error) {
	// Without O_NONBLOCK, opening a FIFO waits for a reader.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND|syscall.O_NONBLOCK, 0o600)
	if err == nil {
		_ = filesystem.OS{}.SyncDirectory(filepath.Dir(path)) // The directory of an existing file may be unreadable.
	}
	return file, err
}

// openOperatorFile fails for a wrong path. A FIFO without a reader is opened again at each write.
func openOperatorFile(path string) (*rotatingFile, error) {
	file, err := openForAppend(path)
	if information, statError := os.Stat(path); errors.Is(err, syscall.ENXIO) && statError == nil && information.Mode().Type() == fs.ModeNamedPipe {
		err = nil
	}
	return &rotatingFile{path: path, file: file}, err
}

// rotatingFile moves path to path+".1" when it has reached maxBytes, unless that is 0. It creates path at the first write.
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
	if f.file != nil && f.maxBytes > 0 && f.sizeBytes >= f.maxBytes {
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
		information, err := file.Stat()
		if err != nil {
			return 0, err
		}
		f.sizeBytes = information.Size()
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
