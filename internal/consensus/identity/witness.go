package identity

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/mutation"
	"quorate/internal/storage/filesystem"
)

// These constants are persisted and cannot change.
const (
	witnessName     = "witness"
	witnessLockName = "witness.lock"
	witnessMagic    = "QRTWIT\r\n"
)

// maxGrantCount bounds a witness record to 32 KiB. A full record is replaced when its ID is next requested.
const maxGrantCount = 1024

type grant struct {
	shutdownID raft.ShutdownID
	redeemer   membership.Incarnation
}

// witnessRecord belongs to one node ID on one boot of one host. Invariant: grants holds every grant that
// was ever made under id, so a record that is lost, damaged or full continues under a new ID.
type witnessRecord struct {
	id     raft.WitnessID
	grants []grant
}

func (r *witnessRecord) encode(bootHash uint64) []byte {
	buffer := codec.AppendUint(append([]byte(witnessMagic), formatVersion), bootHash)
	buffer = codec.AppendUint(append(buffer, r.id[:]...), uint64(len(r.grants)))
	for _, granted := range r.grants {
		buffer = append(append(buffer, granted.shutdownID[:]...), granted.redeemer[:]...)
	}
	return codec.AppendChecksum(buffer)
}

// decodeWitnessRecord returns the zero record unless data is valid and of the boot bootHash.
func decodeWitnessRecord(data []byte, bootHash uint64) witnessRecord {
	reader, err := openEnvelope(data, witnessMagic)
	if err != nil || reader.ReadUint() != bootHash {
		return witnessRecord{}
	}
	decoded := witnessRecord{id: membership.ReadIdentifier(&reader)}
	for range reader.ReadCount() {
		decoded.grants = append(decoded.grants, grant{membership.ReadIdentifier(&reader), membership.ReadIdentifier(&reader)})
	}
	if reader.Finish() != nil {
		return witnessRecord{}
	}
	return decoded
}

// updateWitnessRecord stores the record if change reports that it changed it. Processes with the same
// node ID and different disks share the record, so it is locked and read each time.
func (s *Store) updateWitnessRecord(change func(*witnessRecord) (isChanged bool, err error)) (witnessRecord, error) {
	if !s.HasToken {
		return witnessRecord{}, nil
	}
	directory, bootHash := newTokenDirectory(s.config).path, xxh3.HashString(s.config.BootID)
	lock, err := lockFile(s.config.Runtime, filepath.Join(directory, witnessLockName))
	if err != nil {
		return witnessRecord{}, fmt.Errorf("lock the witness record: %w", err)
	}
	defer lock.Close()
	path := filepath.Join(directory, witnessName)
	content, err := filesystem.ReadFile(s.config.Runtime, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return witnessRecord{}, err
	}
	record := decodeWitnessRecord(content, bootHash)
	isChanged, err := change(&record)
	if err == nil && isChanged {
		err = filesystem.ReplaceFile(s.config.Runtime, path, record.encode(bootHash))
	}
	if err != nil {
		return witnessRecord{}, err
	}
	return record, nil
}

// GetWitnessID implements raft.Witness.
func (s *Store) GetWitnessID() (raft.WitnessID, error) {
	record, err := s.updateWitnessRecord(func(record *witnessRecord) (bool, error) {
		if record.id != (raft.WitnessID{}) && len(record.grants) < maxGrantCount {
			return false, nil
		}
		record.grants = nil
		_, err := io.ReadFull(s.config.Random, record.id[:])
		return true, err
	})
	return record.id, err
}

// GrantShutdownRecord implements raft.Witness.
func (s *Store) GrantShutdownRecord(shutdown *raft.ShutdownRecord, redeemer membership.Incarnation) (raft.WitnessID, error) {
	record, err := s.updateWitnessRecord(func(record *witnessRecord) (bool, error) {
		isWitness := slices.Contains(shutdown.Witnesses, record.id) || mutation.IsEnabled(mutation.GrantUnderAnyWitnessID)
		isGranted := slices.ContainsFunc(record.grants, func(granted grant) bool { return granted.shutdownID == shutdown.ID })
		if !isWitness || isGranted && !mutation.IsEnabled(mutation.GrantShutdownRecordRepeatedly) {
			return false, nil
		}
		record.grants = append(record.grants, grant{shutdown.ID, redeemer})
		return true, nil
	})
	if !slices.Contains(record.grants, grant{shutdown.ID, redeemer}) {
		return raft.WitnessID{}, err
	}
	return record.id, nil
}
