package identity

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/platform/mutation"
	"quorate/internal/storage/filesystem"
)

// Open locks the data directory and its token, decides the process's incarnation, and makes the state
// that it found durable. It returns filesystem.ErrLocked, ErrWrongDisk, ErrDataLoss or
// raftlog.ErrUnsupportedVersion without changing that state.
func Open(config Config) (*Store, error) { return openStore(config, decision{}) }

// OpenWithNewLineage is Open with the verdict ContinuityErased, for a caller that is about to rewrite the
// state. The existing log segments are set aside once they are obsolete, never deleted.
func OpenWithNewLineage(config Config, reason string) (*Store, error) {
	return openStore(config, decision{ContinuityErased, reason})
}

func openStore(config Config, forced decision) (*Store, error) {
	if err := config.Disk.MakeDirectory(config.DataDirectory); err != nil {
		return nil, err
	}
	lock, err := lockFile(config.Disk, filepath.Join(config.DataDirectory, lockName))
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", config.DataDirectory, err)
	}
	store := &Store{config: config, lock: lock}
	if err := store.recoverState(forced); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func lockFile(fileSystem filesystem.FileSystem, path string) (filesystem.File, error) {
	file, err := fileSystem.Open(path, filesystem.OpenOrCreate)
	if err != nil {
		return nil, err
	}
	if err := file.Lock(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// recoverState orders its steps so that a crash between any two repeats the verdict or weakens it:
// erase the lineage, repair and sync the log, write the new lineage, raise the mark, write the token.
func (s *Store) recoverState(forced decision) error {
	isForced := forced != decision{}
	disk, err := loadDisk(s.config, isForced)
	if err != nil {
		return err
	}
	result, err := s.checkContinuity(&disk)
	if err != nil {
		return err
	}
	s.PreviousClusterID, err = s.config.readMarker()
	if err != nil {
		return err
	}
	if result.verdict == ContinuityErased && s.config.IsStandalone && !s.config.AcceptDataLoss {
		return fmt.Errorf("%w: %s; restore a backup into an empty data directory, or start once with --accept-data-loss",
			ErrDataLoss, result.reason)
	}
	result = cmp.Or(forced, result)
	if result.verdict == ContinuityExtended && s.HasToken {
		s.pendingShutdownRecord, err = s.findShutdownRecord(disk)
		if err != nil {
			return fmt.Errorf("read the shutdown record: %w", err)
		}
	}
	if s.pendingShutdownRecord != nil {
		result = decision{ContinuityEscrowed, "the node wrote a shutdown record when it stopped, because the quorum depended on it"}
	}
	s.Continuity, s.Reason = result.verdict, result.reason
	if s.Continuity == ContinuityErased {
		if err := s.writeRecord(record{logID: disk.log.ID(), erasureReason: s.Reason}); err != nil {
			return err
		}
		if isForced || disk.log.HasTornTail { // The tail may be a damaged copy of an acknowledged group.
			disk.log.Damage = raftlog.ErrCorrupt
		}
	}
	if s.log, err = disk.log.Open(s.config.Random); err != nil {
		return err
	}
	s.Restored = s.log.Restored()
	s.progress = s.log.Progress()
	if err := s.writeMarkerLocked(); err != nil {
		return err
	}
	if err := s.establishLineage(disk); err != nil {
		return err
	}
	if err := s.openPositionFile(); err != nil || !s.HasToken {
		return err
	}
	// A member can acknowledge entries without a write. A standalone node always votes first, and may yet refuse to start.
	if !s.config.IsStandalone {
		if err := s.raiseMarkLocked(); err != nil {
			return err
		}
	}
	return s.issueToken()
}

// checkContinuity leaves the disk's token, if it can have one, locked in s.token.
func (s *Store) checkContinuity(disk *diskState) (result decision, err error) {
	if disk.record != nil {
		if err := disk.record.verifyOwner(s.config); err != nil {
			return result, err
		}
	}
	tokens := newTokenDirectory(s.config)
	if err := s.config.prepareRuntimeDirectories(); err != nil {
		return result, err
	}
	if s.HasToken, err = s.config.Runtime.IsTmpfs(tokens.path); err != nil {
		return result, err
	}
	result = disk.evaluateDisk()
	if disk.record == nil || len(disk.record.lineage) == 0 {
		return result, nil
	}
	if !s.HasToken {
		return cmp.Or(result, newDecision(ContinuityExtended,
			"runtime directory %s is not on tmpfs, so there is no continuity token", s.config.RuntimeDirectory)), nil
	}
	if s.token, err = tokens.lockToken(getTokenName(disk.record.lineage)); err != nil {
		return result, err
	}
	found, err := s.collectEvidence(disk)
	if err != nil {
		return result, err
	}
	tokenResult := found.decideContinuity()
	if mutation.IsEnabled(mutation.IgnoreToken) {
		tokenResult.verdict = ContinuityContinued
	}
	if mutation.IsEnabled(mutation.KeepLineageAfterRollback) && tokenResult.verdict == ContinuityErased {
		tokenResult.verdict = ContinuityExtended
	}
	return cmp.Or(result, tokenResult), nil
}

func (s *Store) collectEvidence(disk *diskState) (_ *evidence, err error) {
	found := &evidence{lineage: disk.record.lineage, progress: disk.log.Progress(), bootHash: xxh3.HashString(s.config.BootID)}
	if s.highestEntry, err = readHighestEntry(s.config, disk); err != nil {
		return nil, err
	}
	if s.highestEntry.IsNewerThan(found.progress.Last) {
		found.progress.Last = s.highestEntry
	}
	if !s.token.isEmpty {
		hash, isFound := disk.log.FindHash(s.token.state.position.Sequence)
		found.token, found.hasTokenState = &s.token.state, isFound && hash == s.token.state.position.Hash
		found.contradictsToken = isFound && !found.hasTokenState
	}
	if found.objection, err = s.findEarlierObjection(disk, found.bootHash); err != nil {
		return nil, err
	}
	if s.config.IsStandalone && found.progress.ClusterID == (membership.ClusterID{}) {
		return found, nil // The disk has no write, like a wiped one.
	}
	if found.marks, err = newTokenDirectory(s.config).readMarks(found.progress.ClusterID); errors.Is(err, errInvalidChecksum) {
		found.objection, err = "the host mark has an invalid checksum", nil
	}
	return found, err
}

func (s *Store) establishLineage(disk diskState) error {
	switch s.Continuity {
	case ContinuityContinued, ContinuityEscrowed:
		s.Lineage = disk.record.lineage
		return nil
	case ContinuityExtended:
		s.Lineage = disk.pruneLineage()
	default:
		s.highestEntry = raft.Position{}
	}
	var incarnation membership.Incarnation
	if _, err := io.ReadFull(s.config.Random, incarnation[:]); err != nil {
		return fmt.Errorf("draw an incarnation: %w", err)
	}
	s.Lineage = append(s.Lineage, incarnation)
	return s.writeRecord(record{lineage: s.Lineage, logID: s.log.ID(), logSequence: s.log.Position().Sequence})
}

// issueToken writes the token of s.Lineage. An erased lineage's token stays as it was, because an erasure
// or an earlier release may have left evidence in it.
func (s *Store) issueToken() (err error) {
	tokens, name := newTokenDirectory(s.config), getTokenName(s.Lineage)
	if previous := s.token; previous == nil || s.Continuity == ContinuityErased {
		if previous != nil {
			defer previous.file.Close()
		}
		if s.token, err = tokens.lockToken(name); err != nil {
			return err
		}
	}
	startNumber, err := tokens.evictOldTokens()
	if err != nil {
		return err
	}
	s.token.state = tokenState{
		incarnation: s.Lineage[len(s.Lineage)-1], position: s.log.Position(), bootHash: xxh3.HashString(s.config.BootID), startNumber: startNumber,
	}
	if err := s.writeFirstSlots(); err != nil {
		return err
	}
	return tokens.removeEarlierFiles(name)
}

func (s *Store) writeFirstSlots() error {
	if s.pendingShutdownRecord == nil {
		return s.token.writeBothSlots()
	}
	if s.token.isEmpty {
		// A shutdown record written first would leave two zeroed slots, which the next start would read as damage.
		s.token.state.isEscrowed = true
		if err := s.token.writeBothSlots(); err != nil {
			return err
		}
	}
	return s.token.writeShutdownRecord(s.pendingShutdownRecord)
}
