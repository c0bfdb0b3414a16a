package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"quorate/internal/storage/filesystem"
)

const (
	// Zero-filling stops at minSpareCount, and recycling at maxSpareCount.
	minSpareCount = 2
	maxSpareCount = 3
	// maxObsoleteCount files wait to be recycled; further ones are deleted.
	maxObsoleteCount = 16
	// zeroFillStepSize is what one call of Maintain puts in the device's queue.
	zeroFillStepSize = 256 << 10
	unfinishedName   = "spare.tmp"
)

// zeros is the unit of zero-filling. Larger writes create larger page cache folios, which slow down each
// later fdatasync (journal/decisions/log-commit-path.md).
var zeros [32 << 10]byte

// maintenance is the state of the work that keeps metadata changes out of Persist.
type maintenance struct {
	isSpaceLow atomic.Bool

	// mutex guards the fields below and is held during I/O. It is acquired before Log.mutex.
	mutex sync.Mutex
	// unfinished, if not nil, is the file unfinishedName, of which filledSize bytes are written.
	unfinished    filesystem.File
	filledSize    int64
	nextNumber    uint64
	setAsideBelow uint64
	isStopped     bool
}

// SetSpaceLow makes Maintain delete the compacted segments that it does not need as spares at once.
func (l *Log) SetSpaceLow(isLow bool) { l.maintenance.isSpaceLow.Store(isLow) }

// Maintain does one short step of freeing compacted segments or preparing spare ones. Persist works
// without it, but more slowly. An error leaves the log usable.
func (l *Log) Maintain() (hasMoreWork bool, err error) {
	l.maintenance.mutex.Lock()
	defer l.maintenance.mutex.Unlock()
	l.mutex.Lock()
	spareCount, obsolete := len(l.spares), l.obsolete
	l.mutex.Unlock()
	switch {
	case l.maintenance.isStopped:
		return false, nil
	case len(obsolete) > 0 && obsolete[0] < l.maintenance.setAsideBelow:
		err = l.retireSegment(obsolete[0], l.setSegmentAside)
	case len(obsolete) > maxObsoleteCount, len(obsolete) > 0 && spareCount >= minSpareCount && l.maintenance.isSpaceLow.Load():
		err = l.retireSegment(obsolete[0], l.fileSystem.Remove)
	case l.maintenance.unfinished == nil && len(obsolete) > 0 && spareCount < maxSpareCount:
		err = l.retireSegment(obsolete[0], l.recycleSegment)
	case l.maintenance.unfinished != nil || spareCount < minSpareCount:
		if err = l.fillSpare(); err != nil {
			err = errors.Join(err, l.discardUnfinishedSpare())
		}
	default:
		return false, nil
	}
	return err == nil, err
}

// retireSegment applies action to the first obsolete segment, which has the given number.
func (l *Log) retireSegment(number uint64, action func(path string) error) error {
	if err := action(l.getSegmentPath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.obsolete = l.obsolete[1:]
	return nil
}

func (l *Log) setSegmentAside(path string) error {
	destination := filepath.Join(l.path, fmt.Sprintf("set-aside-%d-%016x", l.maintenance.setAsideBelow, l.id))
	if err := l.fileSystem.MakeDirectory(destination); err != nil {
		return err
	}
	if err := l.fileSystem.Rename(path, filepath.Join(destination, filepath.Base(path))); err != nil {
		return err
	}
	return l.fileSystem.SyncDirectory(destination)
}

func (l *Log) getUnfinishedPath() string { return filepath.Join(l.path, unfinishedName) }

func (l *Log) recycleSegment(path string) error {
	if err := l.fileSystem.Rename(path, l.getUnfinishedPath()); err != nil {
		return err
	}
	return l.openUnfinishedSpare(filesystem.ReadWrite)
}

// openUnfinishedSpare does nothing if there already is one.
func (l *Log) openUnfinishedSpare(mode filesystem.OpenMode) error {
	if l.maintenance.unfinished != nil {
		return nil
	}
	file, err := l.fileSystem.Open(l.getUnfinishedPath(), mode)
	if err != nil {
		return err
	}
	size, err := file.Size()
	if err == nil && size > l.segmentSize {
		size, err = l.segmentSize, file.Truncate(l.segmentSize)
	}
	l.maintenance.unfinished, l.maintenance.filledSize = file, size
	return err
}

// fillSpare extends the unfinished spare by one step, and publishes it once it has segmentSize.
func (l *Log) fillSpare() error {
	if err := l.openUnfinishedSpare(filesystem.CreateEmpty); err != nil {
		return err
	}
	file, start := l.maintenance.unfinished, l.maintenance.filledSize
	end := min(start+zeroFillStepSize, l.segmentSize)
	for offset := start; offset < end; offset += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros[:min(int64(len(zeros)), end-offset)], offset); err != nil {
			return err
		}
	}
	if l.maintenance.filledSize = end; end < l.segmentSize {
		return file.WriteBack(start, end-start)
	}
	return l.publishSpare()
}

// publishUnfinishedSpare is the slow path of Persist: it provides a spare of any size now.
func (l *Log) publishUnfinishedSpare() error {
	l.maintenance.mutex.Lock()
	defer l.maintenance.mutex.Unlock()
	if l.countSpares() > 0 {
		return nil
	}
	if err := l.openUnfinishedSpare(filesystem.CreateEmpty); err != nil {
		return err
	}
	return l.publishSpare()
}

// publishSpare names the file only once its header is durable, so an invalid header is always damage.
func (l *Log) publishSpare() error {
	spare := l.newSegmentFile(l.maintenance.unfinished, l.maintenance.nextNumber, l.maintenance.filledSize)
	if _, err := spare.WriteAt(segmentHeader{id: l.id, number: spare.number}.encode(), 0); err != nil {
		return err
	}
	if err := spare.SyncData(); err != nil {
		return err
	}
	if err := l.fileSystem.Rename(l.getUnfinishedPath(), spare.path); err != nil {
		return err
	}
	if err := l.fileSystem.SyncDirectory(l.path); err != nil {
		return err
	}
	l.maintenance.unfinished = nil
	l.maintenance.nextNumber++
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.spares = append(l.spares, spare)
	return nil
}

func (d directory) newSegmentFile(file filesystem.File, number uint64, preparedSize int64) *segmentFile {
	return &segmentFile{
		File: file, path: d.getSegmentPath(number), number: number, marker: d.computeMarker(number), preparedSize: preparedSize,
	}
}

// discardUnfinishedSpare returns its space, which matters on a full disk.
func (l *Log) discardUnfinishedSpare() error {
	file := l.maintenance.unfinished
	if file == nil {
		return nil
	}
	l.maintenance.unfinished = nil
	if err := l.fileSystem.Remove(l.getUnfinishedPath()); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, file.Close())
	}
	return file.Close()
}

func (l *Log) countSpares() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.spares)
}

func (l *Log) stopMaintenance() error {
	l.maintenance.mutex.Lock()
	defer l.maintenance.mutex.Unlock()
	l.maintenance.isStopped = true
	return l.discardUnfinishedSpare()
}
