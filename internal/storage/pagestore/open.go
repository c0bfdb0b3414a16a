package pagestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"quorate/internal/platform/scheduler"
	"quorate/internal/storage/filesystem"
)

// firstSequence is the sequence of the version that Open publishes.
const firstSequence = 1

// Open opens the store in directory at its last checkpoint, or creates an empty one. It reads only
// the manifest and the root of the page table. If those are damaged, or a segment is missing or
// short, it moves the files to a subdirectory "damaged-N" and returns an empty store whose Damage
// method says why. The caller must ensure that no other process uses directory.
func Open(directory string, options Options) (*Store, error) {
	options.applyDefaults()
	store, err := openStore(directory, options)
	if errors.Is(err, ErrCorrupt) {
		store, err = replaceDamagedStore(directory, options, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open page store in %s: %w", directory, err)
	}
	return store, nil
}

func openStore(directory string, options Options) (*Store, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	pages, err := newCache(options.CacheBytes)
	if err != nil {
		return nil, err
	}
	s := &Store{
		options:   options,
		mutex:     scheduler.NewMutex(),
		directory: directory,
		cache:     pages,
		pressure:  make(chan struct{}, 1),
		diskLock:  make(chan struct{}, 1),
	}
	s.segments = newSegmentSet(s)
	s.deltas.store, s.deltas.headers = s, make([]bucketHeader, pages.capacity/framesPerBucket)
	if err = s.openSegments(); err == nil {
		err = s.loadCheckpoint()
	}
	if err != nil {
		return nil, errors.Join(err, s.segments.close())
	}
	s.publishFirstVersion()
	s.loadStagedImport()
	return s, nil
}

func (s *Store) openSegments() error {
	fileSystem := s.options.FileSystem
	if err := fileSystem.MakeDirectory(s.directory); err != nil {
		return err
	}
	// The previous process may have exited between renaming the manifest and syncing the directory.
	if err := fileSystem.SyncDirectory(s.directory); err != nil {
		return err
	}
	names, err := fileSystem.List(s.directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if id, isSegment := parseSegmentName(name); isSegment {
			if _, err := s.segments.openSegment(id, filesystem.ReadOnly); err != nil {
				return err
			}
		}
	}
	return nil
}

// loadCheckpoint sets s.durable from the manifest. A new store gets a manifest at once, so that
// segments without one are always damage.
func (s *Store) loadCheckpoint() error {
	loaded := &table{sequence: firstSequence, usage: map[segmentID]segmentUsage{}, deltas: &s.deltas}
	content, err := filesystem.ReadFile(s.options.FileSystem, filepath.Join(s.directory, manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		if segmentCount := len(s.segments.byID); segmentCount > 0 {
			return fmt.Errorf("%w: found %d segments but no manifest", ErrCorrupt, segmentCount)
		}
		return s.commitCheckpoint(context.Background(), checkpoint{table: loaded})
	}
	if err != nil {
		return err
	}
	decoded, err := decodeManifest(content)
	if err != nil {
		return err
	}
	for _, listed := range decoded.segments {
		opened := s.segments.byID[listed.id]
		if opened == nil || opened.size < listed.size {
			return fmt.Errorf("%w: segment %d is missing or shorter than %d bytes", ErrCorrupt, listed.id, listed.size)
		}
		// The previous process may have left an unsynced tail, which no later manifest may require.
		s.counters.diskBytes.Add(listed.size - opened.size)
		opened.size = listed.size
		loaded.usage[listed.id] = segmentUsage{opened, listed.liveBytes}
	}
	loaded.root, s.sweepCursor = decoded.root, decoded.sweepCursor
	s.setDurable(checkpoint{decoded.description, loaded})
	_, err = s.findEntry(loaded, 0, rootLevel)
	return err
}

func (s *Store) publishFirstVersion() {
	description := s.durable.description
	first := &Version{
		store: s, sequence: firstSequence, pageCounts: description.PageCounts,
		base: s.durable.table, baseLimits: description.PageCounts,
	}
	first.pinCount.Store(1)
	first.label.Store(&label{description.Index, description.Metadata})
	s.writer = &Writer{store: s, pending: &Version{store: s, sequence: firstSequence + 1}}
	s.writer.resetPendingLocked(first)
	s.writer.startChange(first)
	s.versions = []*Version{first, s.writer.pending}
	s.tables = []*table{first.base}
	s.latest.Store(first)
	s.sequence.Store(firstSequence)
}

func replaceDamagedStore(directory string, options Options, damage error) (*Store, error) {
	damagedDirectory, err := moveDamagedFiles(options.FileSystem, directory)
	if err != nil {
		return nil, errors.Join(damage, err)
	}
	store, err := openStore(directory, options)
	if err != nil {
		return nil, err
	}
	store.counters.corruptReads.Add(1)
	store.damage = fmt.Errorf("%w; the files were moved to %s", damage, damagedDirectory)
	return store, nil
}

// moveDamagedFiles moves the manifest and the segments to a new subdirectory and returns its path.
func moveDamagedFiles(fileSystem filesystem.FileSystem, directory string) (string, error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return "", err
	}
	damagedName := "damaged-1"
	for number := 2; slices.Contains(names, damagedName); number++ {
		damagedName = fmt.Sprintf("damaged-%d", number)
	}
	damagedDirectory := filepath.Join(directory, damagedName)
	if err := fileSystem.MakeDirectory(damagedDirectory); err != nil {
		return "", err
	}
	for _, name := range names {
		if _, isSegment := parseSegmentName(name); isSegment || name == manifestName || name == stagedImportName {
			if err := fileSystem.Rename(filepath.Join(directory, name), filepath.Join(damagedDirectory, name)); err != nil {
				return "", err
			}
		}
	}
	return damagedDirectory, fileSystem.SyncDirectory(damagedDirectory)
}
