package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
)

// The cluster marker holds the ID of the last cluster of one name that ran on this host. Nodes that
// share a runtime directory share it. These constants are persisted and cannot change.
const (
	markerName  = "cluster"
	markerMagic = "QRTCLS\r\n"
)

func (c *Config) getMarkerPath() string {
	return filepath.Join(c.RuntimeDirectory, fmt.Sprintf("%016x", xxh3.HashString(c.ClusterName)), markerName)
}

// prepareRuntimeDirectories creates the directories of the token and the marker, and fails if
// another account could replace their files.
func (c *Config) prepareRuntimeDirectories() error {
	for _, path := range []string{c.RuntimeDirectory, newTokenDirectory(*c).path, filepath.Dir(c.getMarkerPath())} {
		if err := c.Runtime.MakeDirectory(path); err != nil {
			return fmt.Errorf("create the runtime directory: %w", err)
		}
		if err := c.Runtime.VerifyOwner(path); err != nil {
			return fmt.Errorf("unsafe runtime directory: %w", err)
		}
	}
	return nil
}

// readMarker returns the zero ID if there is no valid marker.
func (c *Config) readMarker() (membership.ClusterID, error) {
	content, err := filesystem.ReadFile(c.Runtime, c.getMarkerPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return membership.ClusterID{}, err
	}
	reader, err := openEnvelope(content, markerMagic)
	if errors.Is(err, errInvalidChecksum) {
		return membership.ClusterID{}, nil
	} else if err != nil {
		return membership.ClusterID{}, fmt.Errorf("%s: %w", c.getMarkerPath(), err)
	}
	return membership.ReadIdentifier(&reader), nil
}

// writeMarkerLocked writes in place, because processes that share the marker would share a temporary file.
func (s *Store) writeMarkerLocked() error {
	if s.progress.ClusterID == (membership.ClusterID{}) || s.config.IsStandalone {
		return nil
	}
	if err := s.config.prepareRuntimeDirectories(); err != nil {
		return err
	}
	file, err := s.config.Runtime.Open(s.config.getMarkerPath(), filesystem.OpenOrCreate)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(codec.AppendChecksum(append(append([]byte(markerMagic), formatVersion), s.progress.ClusterID[:]...)), 0)
	return errors.Join(err, file.Close())
}

// RecreateDeletedToken writes the continuity token and the host mark again if their files were deleted or replaced. Until
// then, a restart would count as a reboot, and a restored disk image would look intact.
func (s *Store) RecreateDeletedToken() (wasDeleted bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.token == nil {
		return false, nil
	}
	tokens, name := newTokenDirectory(s.config), getTokenName(s.Lineage)
	isTokenInPlace, err := s.token.file.IsAt(filepath.Join(tokens.path, name))
	isMarkInPlace := true
	if s.mark != nil && err == nil {
		isMarkInPlace, err = s.mark.file.IsAt(s.mark.path)
	}
	if isTokenInPlace && isMarkInPlace || err != nil {
		return false, err
	}
	if err := s.config.prepareRuntimeDirectories(); err != nil {
		return true, err
	}
	if !isMarkInPlace {
		if err := s.recreateMarkLocked(); err != nil {
			return true, err
		}
	}
	if isTokenInPlace {
		return true, nil
	}
	recreated, err := tokens.lockToken(name)
	if err != nil {
		return true, err
	}
	deleted := s.token
	recreated.state = deleted.state
	s.token = recreated
	return true, errors.Join(recreated.writeBothSlots(), deleted.file.Close(), s.writeMarkerLocked())
}

func (s *Store) recreateMarkLocked() error {
	deleted := s.mark
	recreated, err := newTokenDirectory(s.config).lockMarkFile(deleted.clusterID)
	if err != nil {
		return err
	}
	other := recreated.mark // The file that is free now may be that of another process.
	merged := deleted.mark.raise(raftlog.Progress{HardState: raft.HardState{Term: other.voteTerm, VotedFor: other.votedFor}, Last: other.last})
	if err := recreated.writeMark(merged); err != nil {
		return errors.Join(err, recreated.file.Close())
	}
	s.mark = recreated
	return deleted.file.Close()
}
