package identity

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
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
// erase the lineage, repair and sync the log, write the new lineage, write the token.
func (s *Store) recoverState(forced decision) error {
	isForced := forced != decision{}
	disk, err := loadDisk(s.config, isForced)
	if err != nil {
		return err
	}
	result, err := s.checkEveryToken(&disk)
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
	s.clusterID = s.Restored.HardState.ClusterID
	if err := s.writeMarkerLocked(); err != nil {
		return err
	}
	if err := s.establishLineage(disk); err != nil {
		return err
	}
	if err := s.openPositionFile(); err != nil || !s.HasToken {
		return err
	}
	if err := s.issueToken(); err != nil {
		return err
	}
	return s.openProgressFile()
}

// checkContinuity leaves the disk's token, if it can have one, locked in s.token.
func (s *Store) checkContinuity(disk diskState) (result decision, err error) {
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
	name := getTokenName(disk.record.lineage)
	if s.token, err = tokens.lockToken(name); err != nil {
		return result, err
	}
	isEvicted, err := tokens.isEvicted(name)
	tokenResult := disk.evaluateToken(s.token, isEvicted, xxh3.HashString(s.config.BootID))
	if mutation.IsEnabled(mutation.IgnoreToken) {
		tokenResult.verdict = ContinuityContinued
	}
	if mutation.IsEnabled(mutation.KeepLineageAfterRollback) && tokenResult.verdict == ContinuityErased {
		tokenResult.verdict = ContinuityExtended
	}
	return cmp.Or(result, tokenResult), err
}

func (s *Store) establishLineage(disk diskState) error {
	switch s.Continuity {
	case ContinuityContinued, ContinuityEscrowed:
		s.Lineage = disk.record.lineage
		if disk.isLineageShortened {
			return s.writeRecord(*disk.record)
		}
		return nil
	case ContinuityExtended:
		s.Lineage = disk.pruneLineage()
		if err := s.writeStartSequences(disk.starts); err != nil {
			return err
		}
	}
	var incarnation membership.Incarnation
	if _, err := io.ReadFull(s.config.Random, incarnation[:]); err != nil {
		return fmt.Errorf("draw an incarnation: %w", err)
	}
	s.Lineage = append(s.Lineage, incarnation)
	return s.writeRecord(record{lineage: s.Lineage, logID: s.log.ID(), logSequence: s.log.Position().Sequence})
}

// issueToken writes the token of s.Lineage. An erased lineage's token stays as it was, so that it also
// reveals the next restore of the same image.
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
	if err := tokens.writeLineageFile(s.Lineage); err != nil {
		return err
	}
	listed, err := tokens.listTokens()
	if err != nil {
		return err
	}
	s.isTokenNew = s.token.isEmpty || s.token.state.bootHash != xxh3.HashString(s.config.BootID)
	s.token.state = tokenState{
		incarnation: s.Lineage[len(s.Lineage)-1], position: s.log.Position(), bootHash: xxh3.HashString(s.config.BootID), startNumber: 1,
	}
	listed = slices.DeleteFunc(listed, func(own listedToken) bool { return own.name == name })
	for position, other := range listed {
		s.token.state.startNumber = other.startNumber + 1
		if len(listed)-position >= maxTokenCount {
			if err := tokens.evictToken(other.name); err != nil {
				return err
			}
		}
	}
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
