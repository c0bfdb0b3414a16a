// Package feedlog stores the decoded batches of the change feed on one node. The log is a set of segments, each of which covers a
// range of indexes completely. Ranges may overlap and leave gaps, because a node decodes only while it applies the Raft log and
// copies the rest from its peers. Every node has the same batches, so a reader may change segments or nodes at any index.
package feedlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"quorate/internal/storage/filesystem"
)

const (
	// A segment's file is named AFTER-TIMELINE-RANDOM.open, and once it is complete and durable AFTER-TIMELINE-RANDOM.LAST.
	nameFormat = "%020d-%016x-%016x"
	openSuffix = "open"
)

// storedSegment is guarded by Log.mutex.
type storedSegment struct {
	Segment
	// suffix follows the name and a dot in the name of the file.
	suffix string
	// isRemoved tells a Writer that its segment is gone.
	isRemoved bool
}

// Log is safe for concurrent use.
type Log struct {
	fileSystem filesystem.FileSystem
	directory  string

	mutex    sync.Mutex
	segments []*storedSegment // Sorted by After.
	changed  chan struct{}    // It is nil while nobody waits.
}

// Open returns the log in directory, which it creates only when it writes. It keeps the readable prefix of each open segment.
func Open(fileSystem filesystem.FileSystem, directory string) (*Log, error) {
	l := &Log{fileSystem: fileSystem, directory: directory}
	names, err := fileSystem.List(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, fileName := range names {
		found, random := &storedSegment{}, uint64(0)
		found.Name, found.suffix, _ = strings.Cut(fileName, ".")
		if _, err := fmt.Sscanf(found.Name, nameFormat, &found.After, &found.Timeline, &random); err != nil {
			continue
		}
		if err := l.loadSegment(found); err != nil {
			return nil, fmt.Errorf("open %s: %w", l.getPath(found), err)
		}
	}
	return l, nil
}

func (l *Log) getPath(segment *storedSegment) string {
	return filepath.Join(l.directory, segment.Name+"."+segment.suffix)
}

func (l *Log) loadSegment(found *storedSegment) error {
	file, err := l.fileSystem.Open(l.getPath(found), filesystem.OpenOrCreate)
	if err != nil {
		return err
	}
	defer file.Close()
	if found.SizeBytes, err = file.Size(); err != nil {
		return err
	}
	l.segments = append(l.segments, found)
	if _, err := fmt.Sscan(found.suffix, &found.Last); err == nil {
		return nil
	}
	reader := NewSegmentReader(io.NewSectionReader(file, 0, found.SizeBytes))
	reader.extendTo(found.SizeBytes)
	for found.SizeBytes = 0; ; {
		current, err := reader.readRecord()
		if err != nil { // Peers have what a torn or damaged record held.
			break
		} else if current.isLast {
			found.Last, found.SizeBytes = current.index, reader.offset
		}
	}
	return l.sealSegment(found, file)
}

// sealSegment makes the complete batches of segment durable, or removes it if it has none.
func (l *Log) sealSegment(segment *storedSegment, file filesystem.File) error {
	if segment.SizeBytes == 0 {
		return l.RemoveSegments(func(candidate Segment) bool { return candidate.Name == segment.Name })
	}
	if err := errors.Join(file.Truncate(segment.SizeBytes), file.SyncData()); err != nil {
		return err
	}
	l.mutex.Lock()
	openPath, isRemoved := l.getPath(segment), segment.isRemoved
	sealed := &storedSegment{Segment: segment.Segment, suffix: fmt.Sprint(segment.Last)}
	var err error
	if !isRemoved {
		if err = l.fileSystem.Rename(openPath, l.getPath(sealed)); err == nil {
			segment.suffix = sealed.suffix
		}
	}
	l.mutex.Unlock()
	return cmp.Or(err, l.fileSystem.SyncDirectory(l.directory))
}

// ListSegments returns the segments that cover an index, sorted by After.
func (l *Log) ListSegments() (segments []Segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, stored := range l.segments {
		if stored.Last > stored.After {
			segments = append(segments, stored.Segment)
		}
	}
	return segments
}

// FindSegment returns the segment that continues furthest from afterIndex, of those that isUsable accepts. changed is closed once
// any segment has grown.
func (l *Log) FindSegment(afterIndex uint64, isUsable func(Segment) bool) (found Segment, isFound bool, changed <-chan struct{}) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, stored := range l.segments {
		if stored.After <= afterIndex && stored.Last > max(afterIndex, found.Last) && isUsable(stored.Segment) {
			found, isFound = stored.Segment, true
		}
	}
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return found, isFound, l.changed
}

// OpenSegment returns the file of the named segment, which stays readable after a removal. The error wraps fs.ErrNotExist if there is none.
func (l *Log) OpenSegment(name string) (filesystem.File, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.IndexFunc(l.segments, func(stored *storedSegment) bool { return stored.Name == name })
	if index < 0 {
		return nil, fmt.Errorf("segment %.100q of the change feed: %w", name, fs.ErrNotExist)
	}
	return l.fileSystem.Open(l.getPath(l.segments[index]), filesystem.ReadOnly)
}

// RemoveSegments deletes the segments for which shouldRemove holds. It sees them sorted by After, and must not call l.
func (l *Log) RemoveSegments(shouldRemove func(Segment) bool) (err error) {
	var paths []string
	l.mutex.Lock()
	l.segments = slices.DeleteFunc(l.segments, func(stored *storedSegment) bool {
		if stored.isRemoved = shouldRemove(stored.Segment); stored.isRemoved {
			paths = append(paths, l.getPath(stored))
		}
		return stored.isRemoved
	})
	l.mutex.Unlock()
	for _, path := range paths {
		err = errors.Join(err, l.fileSystem.Remove(path))
	}
	return err
}

// Trim removes the segments that end at or before floorIndex, and then the oldest ones until the rest fit maxBytes. It keeps the open ones.
func (l *Log) Trim(floorIndex uint64, maxBytes int64) error {
	isOpen, totalBytes := map[string]bool{}, int64(0)
	l.mutex.Lock()
	for _, stored := range l.segments {
		if isOpen[stored.Name] = stored.suffix == openSuffix; stored.Last > floorIndex || isOpen[stored.Name] {
			totalBytes += stored.SizeBytes
		}
	}
	l.mutex.Unlock()
	return l.RemoveSegments(func(segment Segment) bool {
		if wasOpen, isKnown := isOpen[segment.Name]; wasOpen || !isKnown {
			return false
		} else if segment.Last <= floorIndex {
			return true
		}
		isExcess := totalBytes > maxBytes
		totalBytes -= segment.SizeBytes
		return isExcess
	})
}
