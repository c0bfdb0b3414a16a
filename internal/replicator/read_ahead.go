package replicator

import (
	"slices"
	"sync"

	"quorate/internal/raft"
)

// maxPrefetchCount is the number of sequential readers, such as learners, that get read-ahead.
const maxPrefetchCount = 4

// Log is a durable log that can be written and read.
type Log interface {
	Disk
	raft.LogReader
}

// prefetch is a read of the entries from first to at most last that runs in the background.
type prefetch struct {
	first, last raft.Index
	getEntries  func() ([]raft.Entry, error)
}

// ReadAheadLog is a Log that anticipates sequential reads. The replica reads a learner's backlog
// while it is locked, and decoding 256 KiB there would delay every request by 3 ms.
type ReadAheadLog struct {
	log        Log
	mutex      sync.Mutex
	prefetches []prefetch // Oldest first.
}

// NewReadAheadLog wraps log. Every later write must go through the result.
func NewReadAheadLog(log Log) *ReadAheadLog { return &ReadAheadLog{log: log} }

// Persist implements Disk. It discards the prefetches whose entries the writes replace.
func (l *ReadAheadLog) Persist(writes []raft.Write) error {
	err := l.log.Persist(writes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, write := range writes {
		l.prefetches = slices.DeleteFunc(l.prefetches, func(p prefetch) bool {
			return write.Reset != nil || len(write.Entries) > 0 && write.Entries[0].Index <= p.last
		})
	}
	return err
}

// ReadEntries implements raft.LogReader. A prefetched result has the maxBytes of the previous call.
func (l *ReadAheadLog) ReadEntries(first, last raft.Index, maxBytes int) (entries []raft.Entry, err error) {
	if getEntries := l.takePrefetch(first, last); getEntries != nil {
		entries, _ = getEntries() // The read below repeats any error.
	}
	if len(entries) == 0 {
		if entries, err = l.log.ReadEntries(first, last, maxBytes); err != nil {
			return nil, err
		}
	}
	if next := first + raft.Index(len(entries)); next <= last {
		l.startPrefetch(next, last, maxBytes)
	}
	return entries, nil
}

func (l *ReadAheadLog) takePrefetch(first, last raft.Index) func() ([]raft.Entry, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for offset, p := range l.prefetches {
		if p.first == first && p.last <= last {
			l.prefetches = slices.Delete(l.prefetches, offset, offset+1)
			return p.getEntries
		}
	}
	return nil
}

func (l *ReadAheadLog) startPrefetch(first, last raft.Index, maxBytes int) {
	getEntries := sync.OnceValues(func() ([]raft.Entry, error) { return l.log.ReadEntries(first, last, maxBytes) })
	go func() { _, _ = getEntries() }()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.prefetches) == maxPrefetchCount {
		l.prefetches = slices.Delete(l.prefetches, 0, 1)
	}
	l.prefetches = append(l.prefetches, prefetch{first, last, getEntries})
}
