package identity

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"quorate/internal/storage/filesystem"
)

// After a reboot, damage at the end of the log looks like a torn write. A member's peers have the lost
// groups. A standalone node has none, so it also records the log's position in a second file, after the
// log's fdatasync and before any acknowledgement. That file is never ahead of an undamaged log.
//
// It has the format of a token, and names the first incarnation of the lineage.

// positionFileName is persisted and cannot change.
const positionFileName = "log-position"

// readPositionFile returns the zero state if the file is missing or has no valid slot.
func readPositionFile(config Config) (tokenState, error) {
	path := filepath.Join(config.DataDirectory, positionFileName)
	file, err := config.Disk.Open(path, filesystem.ReadOnly)
	if errors.Is(err, fs.ErrNotExist) {
		return tokenState{}, nil
	} else if err != nil {
		return tokenState{}, err
	}
	defer file.Close()
	slots, err := readToken(file, path)
	if err != nil {
		return tokenState{}, err
	}
	return slots.state, nil
}

func (s *Store) openPositionFile() error {
	if !s.config.IsStandalone {
		return nil
	}
	file, err := s.config.Disk.Open(filepath.Join(s.config.DataDirectory, positionFileName), filesystem.OpenOrCreate)
	if err != nil {
		return err
	}
	s.positionFile = &tokenFile{file: file, state: tokenState{incarnation: s.Lineage[0], position: s.log.Position()}}
	return errors.Join(s.positionFile.writeBothSlots(), file.SyncData(), s.config.Disk.SyncDirectory(s.config.DataDirectory))
}

func (s *Store) updatePositionFile() error {
	if s.positionFile == nil {
		return nil
	}
	s.positionFile.state.position = s.log.Position()
	err := s.positionFile.writeSlot()
	for errors.Is(err, syscall.ENOSPC) && s.log.WaitForSpace != nil && s.log.WaitForSpace() {
		err = s.positionFile.writeSlot()
	}
	if err != nil {
		return err
	}
	return s.positionFile.file.SyncData()
}
