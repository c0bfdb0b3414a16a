package replicator

import (
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/raft"
)

// prefetchLifetime is how long a prefetch is kept after the last request for it.
const prefetchLifetime = time.Second

// Log is a durable log that can be written and read.
type Log interface {
	Disk
	raft.LogReader
}

// prefetch is a read of the entries from first to at most last that runs in the background.
type prefetch struct {
	first, last raft.Index
	requestedAt time.Time
	done        chan struct{}
	entries     []raft.Entry // Valid once done is closed, and empty after an error.
}

// ReadAheadLog is a Log that anticipates sequential reads. The replica reads a learner's backlog
// while it is locked, and decoding 256 KiB there would delay every request by 3 to 15 ms.
type ReadAheadLog struct {
	log        Log
	mutex      sync.Mutex
	prefetches []*prefetch
}

// NewReadAheadLog wraps log. Every later write must go through the result.
func NewReadAheadLog(log Log) *ReadAheadLog { return &ReadAheadLog{log: log} }

// Persist implements Disk. It discards the prefetches that have expired or whose entries the writes replace.
func (l *ReadAheadLog) Persist(writes []raft.Write) error {
	err := l.log.Persist(writes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.prefetches = slices.DeleteFunc(l.prefetches, func(p *prefetch) bool {
		return time.Since(p.requestedAt) > prefetchLifetime || slices.ContainsFunc(writes, func(write raft.Write) bool {
			return write.Reset != nil || len(write.Entries) > 0 && write.Entries[0].Index <= p.last
		})
	})
	return err
}

// PrefetchEntries implements raft.Config.PrefetchEntries.
func (l *ReadAheadLog) PrefetchEntries(first, last raft.Index, maxBytes int) (isReady bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset := l.findPrefetchLocked(first, last)
	if offset < 0 {
		started := &prefetch{first: first, last: last, requestedAt: time.Now(), done: make(chan struct{})}
		l.prefetches = append(l.prefetches, started)
		go func() {
			defer close(started.done)
			started.entries, _ = l.log.ReadEntries(first, last, maxBytes) // ReadEntries repeats a failed read.
		}()
		return false
	}
	l.prefetches[offset].requestedAt = time.Now()
	select {
	case <-l.prefetches[offset].done:
		return true
	default:
		return false
	}
}

// ReadEntries implements raft.LogReader. A prefetched result has the maxBytes of the call that started it.
func (l *ReadAheadLog) ReadEntries(first, last raft.Index, maxBytes int) (entries []raft.Entry, err error) {
	if taken := l.takePrefetch(first, last); taken != nil {
		<-taken.done
		entries = taken.entries
	}
	if len(entries) == 0 {
		if entries, err = l.log.ReadEntries(first, last, maxBytes); err != nil {
			return nil, err
		}
	}
	if next := first + raft.Index(len(entries)); next <= last {
		l.PrefetchEntries(next, last, maxBytes)
	}
	return entries, nil
}

func (l *ReadAheadLog) findPrefetchLocked(first, last raft.Index) int {
	return slices.IndexFunc(l.prefetches, func(p *prefetch) bool { return p.first == first && p.last <= last })
}

func (l *ReadAheadLog) takePrefetch(first, last raft.Index) (taken *prefetch) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if offset := l.findPrefetchLocked(first, last); offset >= 0 {
		taken = l.prefetches[offset]
		l.prefetches = slices.Delete(l.prefetches, offset, offset+1)
	}
	return taken
}
