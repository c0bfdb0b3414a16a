package identity

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/storage/filesystem"
)

// diskState is what a data directory holds before this process changes it.
type diskState struct {
	record          *record // nil if the identity file is missing or corrupt.
	isRecordCorrupt bool
	// positionFile is the content of a standalone node's position file, or zero.
	positionFile tokenState
	log          *raftlog.Recovery
}

func loadDisk(config Config, verifyAll bool) (diskState, error) {
	var state diskState
	var decoded record
	path := filepath.Join(config.DataDirectory, recordName)
	content, err := filesystem.ReadFile(config.Disk, path)
	if err == nil {
		decoded, err = decodeRecord(content)
	}
	switch {
	case err == nil:
		state.record = &decoded
	case errors.Is(err, errInvalidChecksum):
		state.isRecordCorrupt = true
	case !errors.Is(err, fs.ErrNotExist):
		return state, fmt.Errorf("read %s: %w", path, err)
	}
	if state.positionFile, err = readPositionFile(config); err != nil {
		return state, err
	}
	state.log, err = raftlog.Load(raftlog.Config{
		FileSystem:  config.Disk,
		Directory:   filepath.Join(config.DataDirectory, logName),
		SegmentSize: config.SegmentSize,
		ExpectedID:  decoded.logID,
		VerifyAll:   verifyAll || len(decoded.lineage) == 0,
	})
	return state, err
}

// Inspection describes a data directory. Its names are empty if the identity file is unreadable.
type Inspection struct {
	NodeID       membership.NodeID
	ClusterName  string
	IsStandalone bool
	Lineage      membership.Lineage
	// Restored is the readable state.
	Restored raft.Restored
	// Damage is empty unless the directory is known to have lost state.
	Damage string
}

// VerifyUnlocked returns filesystem.ErrLocked if a process has dataDirectory open.
func VerifyUnlocked(disk filesystem.FileSystem, dataDirectory string) error {
	lock, err := lockFile(disk, filepath.Join(dataDirectory, lockName))
	if err != nil {
		return err
	}
	return lock.Close()
}

// Inspect verifies the whole Raft state in dataDirectory without changing or locking it.
func Inspect(disk filesystem.FileSystem, dataDirectory string) (Inspection, error) {
	state, err := loadDisk(Config{Disk: disk, DataDirectory: dataDirectory}, true)
	if err != nil {
		return Inspection{}, err
	}
	var inspection Inspection
	if found := state.record; found != nil {
		inspection = Inspection{
			NodeID: found.nodeID, ClusterName: found.clusterName, IsStandalone: found.isStandalone, Lineage: found.lineage,
		}
	}
	inspection.Restored = state.log.Restored()
	if result := state.evaluateDisk(); result.verdict == ContinuityErased {
		inspection.Damage = result.reason
	}
	return inspection, nil
}
