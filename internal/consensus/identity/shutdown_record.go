package identity

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/mutation"
	"quorate/internal/storage/filesystem"
)

// These constants are persisted and cannot change.
const (
	shutdownRecordName  = "seal"
	shutdownRecordMagic = "QRTSEL\r\n"
	// tokenShutdownRecordOffset is where a token file holds its shutdown record. It counts only if the slot is escrowed.
	tokenShutdownRecordOffset = int64(2 * slotSize)
)

// ErrEscrowed is returned by Persist after WriteShutdownRecord, and with the verdict ContinuityEscrowed.
var ErrEscrowed = errors.New("the data directory is escrowed")

// storedShutdownRecord hands the proof of continuity for the log at position from the token to the witnesses.
type storedShutdownRecord struct {
	raft.ShutdownRecord
	position raftlog.Position
	// nonce names the start that asks for the shutdown record. It is zero on the disk, so that no image can repeat
	// that start, and zero in the token until a redemption begins.
	nonce membership.Incarnation
}

func (r *storedShutdownRecord) encode() []byte {
	buffer := raft.AppendShutdownRecord(append([]byte(shutdownRecordMagic), formatVersion), &r.ShutdownRecord)
	buffer = codec.AppendUint(codec.AppendUint(buffer, r.position.Sequence), r.position.Hash)
	return codec.AppendChecksum(append(buffer, r.nonce[:]...))
}

// decodeShutdownRecord returns nil for a missing or damaged shutdown record. Its disk then starts under a new incarnation.
func decodeShutdownRecord(data []byte) *storedShutdownRecord {
	reader, err := openEnvelope(data, shutdownRecordMagic)
	if err != nil {
		return nil
	}
	decoded := &storedShutdownRecord{
		ShutdownRecord: raft.ReadShutdownRecord(&reader),
		position:       raftlog.Position{Sequence: reader.ReadUint(), Hash: reader.ReadUint()},
		nonce:          membership.ReadIdentifier(&reader),
	}
	if reader.Finish() != nil {
		return nil
	}
	return decoded
}

// WriteShutdownRecord lets the incarnation continue on any host, once, with the consent of a majority of witnesses.
// No Persist may be running. The token is escrowed first: otherwise a crash could leave both a token that
// continues here and a disk whose copy continues elsewhere.
func (s *Store) WriteShutdownRecord(witnesses []raft.WitnessID) error {
	if _, err := s.RecreateDeletedToken(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.token == nil || s.isErased || s.token.state.isEscrowed {
		return nil
	}
	// The token's position covers everything that was acknowledged, even after a failed Persist.
	shutdown := &storedShutdownRecord{ShutdownRecord: raft.ShutdownRecord{Incarnation: s.token.state.incarnation, Witnesses: witnesses}, position: s.token.state.position}
	if _, err := io.ReadFull(s.config.Random, shutdown.ID[:]); err != nil {
		return fmt.Errorf("draw a shutdown ID: %w", err)
	}
	first, second := s.token.writeShutdownRecord, s.writeDiskShutdownRecord
	if mutation.IsEnabled(mutation.EscrowDiskBeforeToken) {
		first, second = second, first
	}
	if err := first(shutdown); err != nil {
		return err
	}
	return second(shutdown)
}

func (t *tokenFile) writeShutdownRecord(shutdown *storedShutdownRecord) error {
	content := shutdown.encode()
	if _, err := t.file.WriteAt(content, tokenShutdownRecordOffset); err != nil {
		return err
	}
	if err := t.file.Truncate(tokenShutdownRecordOffset + int64(len(content))); err != nil {
		return err
	}
	t.state.isEscrowed = true
	return t.writeBothSlots()
}

func (s *Store) getShutdownRecordPath() string {
	return filepath.Join(s.config.DataDirectory, shutdownRecordName)
}

func (s *Store) writeDiskShutdownRecord(shutdown *storedShutdownRecord) error {
	return filesystem.ReplaceFile(s.config.Disk, s.getShutdownRecordPath(), shutdown.encode())
}

func (s *Store) removeDiskShutdownRecord() error {
	if err := s.config.Disk.Remove(s.getShutdownRecordPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return s.config.Disk.SyncDirectory(s.config.DataDirectory)
}

// findShutdownRecord returns the shutdown record of the disk or else of the token, if it describes exactly this disk. It has
// the nonce of an interrupted redemption on this host, or a new one.
func (s *Store) findShutdownRecord(disk diskState) (*storedShutdownRecord, error) {
	content, err := filesystem.ReadFile(s.config.Disk, s.getShutdownRecordPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	tokenShutdown, err := s.readTokenShutdownRecord()
	if err != nil {
		return nil, err
	}
	lineage := disk.record.lineage
	for _, found := range []*storedShutdownRecord{decodeShutdownRecord(content), tokenShutdown} {
		switch {
		case found == nil || found.Incarnation != lineage[len(lineage)-1]:
		case found.position != disk.log.Position && !mutation.IsEnabled(mutation.RedeemAtAnyPosition):
		case mutation.IsEnabled(mutation.DeriveNonceFromDisk):
			found.nonce = membership.Incarnation(found.ID)
			return found, nil
		case tokenShutdown != nil && tokenShutdown.ID == found.ID && tokenShutdown.nonce != membership.Incarnation{}:
			return tokenShutdown, nil
		default:
			_, err := io.ReadFull(s.config.Random, found.nonce[:])
			return found, err
		}
	}
	return nil, nil
}

func (s *Store) readTokenShutdownRecord() (*storedShutdownRecord, error) {
	const maxShutdownRecordBytes = 4096
	if state := s.token.state; !state.isEscrowed || state.bootHash != xxh3.HashString(s.config.BootID) {
		return nil, nil
	}
	content, err := io.ReadAll(io.NewSectionReader(s.token.file, tokenShutdownRecordOffset, maxShutdownRecordBytes))
	return decodeShutdownRecord(content), err
}

// PendingShutdownRecord returns the shutdown record that the process must redeem, or nil unless the verdict is ContinuityEscrowed.
func (s *Store) PendingShutdownRecord() *raft.ShutdownRecord {
	if s.pendingShutdownRecord == nil {
		return nil
	}
	return &s.pendingShutdownRecord.ShutdownRecord
}

// FinishRedemption stores the witnesses' verdict on PendingShutdownRecord and erases the nonce. The next Open
// returns ContinuityContinued if isRedeemed, and ContinuityExtended otherwise.
func (s *Store) FinishRedemption(isRedeemed bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.verifyLockInPlace(); err != nil {
		return err
	}
	if err := s.removeDiskShutdownRecord(); err != nil {
		return err
	}
	s.token.state.isEscrowed = !isRedeemed
	if err := s.token.writeBothSlots(); err != nil {
		return err
	}
	return s.token.file.Truncate(tokenShutdownRecordOffset)
}

func (s *Store) isEscrowed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pendingShutdownRecord != nil || s.token != nil && s.token.state.isEscrowed
}
