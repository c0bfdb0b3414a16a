package identity

import (
	"errors"
	"io/fs"
	"path/filepath"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/mutation"
	"quorate/internal/storage/filesystem"
)

// These constants are persisted and cannot change. FenceName is that of the file in the data directory.
const (
	FenceName  = "fence"
	fenceMagic = "QRTFNC\r\n"
)

// WriteFence stores fence in the data directory.
func (s *Store) WriteFence(fence membership.Fence) error {
	if err := s.verifyLockInPlace(); err != nil {
		return err
	}
	content := codec.AppendChecksum(membership.AppendFence(append([]byte(fenceMagic), formatVersion), &fence))
	return filesystem.ReplaceFile(s.config.Disk, filepath.Join(s.config.DataDirectory, FenceName), content)
}

// RemoveFence undoes WriteFence.
func (s *Store) RemoveFence() error {
	if err := s.config.Disk.Remove(filepath.Join(s.config.DataDirectory, FenceName)); err != nil {
		return err
	}
	return s.config.Disk.SyncDirectory(s.config.DataDirectory)
}

// ReadFence returns what WriteFence has stored, or nil. A damaged file fences the disk's cluster in favor of the zero ID.
func (s *Store) ReadFence() (*membership.Fence, error) {
	content, err := filesystem.ReadFile(s.config.Disk, filepath.Join(s.config.DataDirectory, FenceName))
	if errors.Is(err, fs.ErrNotExist) || mutation.IsEnabled(mutation.ForgetFenceAtStart) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	reader, err := openEnvelope(content, fenceMagic)
	if errors.Is(err, errInvalidChecksum) {
		return &membership.Fence{ReplacedID: s.Restored.HardState.ClusterID}, nil
	} else if err != nil {
		return nil, err
	}
	return membership.ReadFence(&reader), reader.Finish()
}
