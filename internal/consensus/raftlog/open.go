package raftlog

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"slices"

	"quorate/internal/storage/filesystem"
)

// Open makes the recovered state durable and opens it for writing. A new log draws its ID from random.
// The Recovery must not be used afterwards.
func (r *Recovery) Open(random io.Reader) (*Log, error) {
	if r.Position.Sequence == 0 {
		if err := binary.Read(random, byteOrder, &r.id); err != nil {
			return nil, err
		}
		r.id |= 1 // The zero ID names no log.
	}
	log := &Log{directory: r.directory, segmentSize: r.segmentSize, state: r.state, position: r.Position}
	if err := r.initializeLog(log); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

func (r *Recovery) initializeLog(log *Log) error {
	if err := r.fileSystem.MakeDirectory(r.path); err != nil {
		return err
	}
	if err := r.fileSystem.Remove(log.getUnfinishedPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// The previous process may have exited between naming a spare and syncing the directory.
	if err := r.fileSystem.SyncDirectory(r.path); err != nil {
		return err
	}
	log.maintenance.nextNumber = 1
	if len(r.numbers) > 0 {
		log.maintenance.nextNumber = slices.Max(r.numbers) + 1
	}
	needsNewSegment := r.Damage != nil || r.Position.Sequence == 0
	if needsNewSegment {
		log.state.setAsideBelow = log.maintenance.nextNumber
	}
	log.maintenance.setAsideBelow = log.state.setAsideBelow
	for _, number := range r.numbers {
		switch {
		case slices.ContainsFunc(r.state.segments, func(listed *segment) bool { return listed.number == number }):
		case needsNewSegment || number < r.state.getActiveSegment().number:
			log.obsolete = append(log.obsolete, number)
		default:
			spare, err := r.openSegmentFile(number)
			if err != nil {
				return err
			}
			log.spares = append(log.spares, spare)
		}
	}
	if needsNewSegment {
		return log.Persist(nil)
	}
	for _, torn := range r.orphans {
		if err := r.invalidateRecord(torn); err != nil {
			return err
		}
	}
	return r.resumeActiveSegment(log)
}

// invalidateRecord clears a torn record's header. Otherwise a second torn write with similar content
// could supply the missing bytes and revive it.
func (d directory) invalidateRecord(torn orphan) error {
	file, err := d.openSegmentFile(torn.number)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.WriteAt(zeros[:recordHeaderSize], int64(torn.offset)); err != nil {
		return err
	}
	return file.SyncData()
}

// resumeActiveSegment writes the last group again before it syncs. If the previous process exited on a
// failed fdatasync, the group may exist only in cached pages that the kernel has marked clean.
func (r *Recovery) resumeActiveSegment(log *Log) (err error) {
	active := log.state.getActiveSegment()
	if log.active, err = r.openSegmentFile(active.number); err != nil {
		return err
	}
	groupOffset := active.end - int64(len(r.lastGroup))
	log.tail = tail{file: log.active, offset: active.lastOffset}
	copy(log.tail.header[:], r.lastGroup[active.lastOffset-groupOffset:])
	log.publishSegmentsLocked() // No other goroutine has the log yet.
	if _, err := log.active.WriteAt(r.lastGroup, groupOffset); err != nil {
		return err
	}
	return log.active.SyncData()
}

func (d directory) openSegmentFile(number uint64) (*segmentFile, error) {
	file, err := d.fileSystem.Open(d.getSegmentPath(number), filesystem.ReadWrite)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return d.newSegmentFile(file, number, size), nil
}
