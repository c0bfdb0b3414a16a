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
	sealName  = "seal"
	sealMagic = "QRTSEL\r\n"
	// tokenSealOffset is where a token file holds its seal. The seal counts only if the token's slot is sealed.
	tokenSealOffset = int64(2 * slotSize)
)

// ErrSealed is returned by Persist after Seal, and with the verdict ContinuitySealed.
var ErrSealed = errors.New("the data directory is sealed")

// sealRecord hands the proof of continuity for the log at position from the token to the witnesses.
type sealRecord struct {
	raft.Seal
	position raftlog.Position
	// nonce names the start that asks for the seal. It is zero on the disk, so that no image can repeat
	// that start, and zero in the token until a redemption begins.
	nonce membership.Incarnation
}

func (r *sealRecord) encode() []byte {
	buffer := raft.AppendSeal(append([]byte(sealMagic), formatVersion), &r.Seal)
	buffer = codec.AppendUint(codec.AppendUint(buffer, r.position.Sequence), r.position.Hash)
	return codec.AppendChecksum(append(buffer, r.nonce[:]...))
}

// decodeSeal returns nil for a missing or damaged seal. Its disk then starts under a new incarnation.
func decodeSeal(data []byte) *sealRecord {
	reader, err := openEnvelope(data, sealMagic)
	if err != nil {
		return nil
	}
	decoded := &sealRecord{
		Seal:     raft.ReadSeal(&reader),
		position: raftlog.Position{Sequence: reader.ReadUint(), Hash: reader.ReadUint()},
		nonce:    membership.ReadIdentifier(&reader),
	}
	if reader.Finish() != nil {
		return nil
	}
	return decoded
}

// Seal lets the incarnation continue on any host, once, with the consent of a majority of witnesses.
// No Persist may be running. The token is sealed first: otherwise a crash could leave both a token that
// continues here and a disk whose copy continues elsewhere.
func (s *Store) Seal(witnesses []raft.WitnessID) error {
	if _, err := s.RecreateDeletedToken(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.token == nil || s.isErased || s.token.state.isSealed {
		return nil
	}
	// The token's position covers everything that was acknowledged, even after a failed Persist.
	seal := &sealRecord{Seal: raft.Seal{Incarnation: s.token.state.incarnation, Witnesses: witnesses}, position: s.token.state.position}
	if _, err := io.ReadFull(s.config.Random, seal.ID[:]); err != nil {
		return fmt.Errorf("draw a seal ID: %w", err)
	}
	first, second := s.token.writeSeal, s.writeDiskSeal
	if mutation.IsEnabled(mutation.SealDiskBeforeToken) {
		first, second = second, first
	}
	if err := first(seal); err != nil {
		return err
	}
	return second(seal)
}

func (t *tokenFile) writeSeal(seal *sealRecord) error {
	content := seal.encode()
	if _, err := t.file.WriteAt(content, tokenSealOffset); err != nil {
		return err
	}
	if err := t.file.Truncate(tokenSealOffset + int64(len(content))); err != nil {
		return err
	}
	t.state.isSealed = true
	return t.writeBothSlots()
}

func (s *Store) getSealPath() string { return filepath.Join(s.config.DataDirectory, sealName) }

func (s *Store) writeDiskSeal(seal *sealRecord) error {
	return filesystem.ReplaceFile(s.config.Disk, s.getSealPath(), seal.encode())
}

func (s *Store) removeDiskSeal() error {
	if err := s.config.Disk.Remove(s.getSealPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return s.config.Disk.SyncDirectory(s.config.DataDirectory)
}

// findSeal returns the seal of the disk or else of the token, if it describes exactly this disk. It has
// the nonce of an interrupted redemption on this host, or a new one.
func (s *Store) findSeal(disk diskState) (*sealRecord, error) {
	content, err := filesystem.ReadFile(s.config.Disk, s.getSealPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	tokenSeal, err := s.readTokenSeal()
	if err != nil {
		return nil, err
	}
	lineage := disk.record.lineage
	for _, found := range []*sealRecord{decodeSeal(content), tokenSeal} {
		switch {
		case found == nil || found.Incarnation != lineage[len(lineage)-1]:
		case found.position != disk.log.Position && !mutation.IsEnabled(mutation.RedeemAtAnyPosition):
		case mutation.IsEnabled(mutation.DeriveNonceFromDisk):
			found.nonce = membership.Incarnation(found.ID)
			return found, nil
		case tokenSeal != nil && tokenSeal.ID == found.ID && tokenSeal.nonce != membership.Incarnation{}:
			return tokenSeal, nil
		default:
			_, err := io.ReadFull(s.config.Random, found.nonce[:])
			return found, err
		}
	}
	return nil, nil
}

func (s *Store) readTokenSeal() (*sealRecord, error) {
	const maxSealBytes = 4096
	if state := s.token.state; !state.isSealed || state.bootHash != xxh3.HashString(s.config.BootID) {
		return nil, nil
	}
	content, err := io.ReadAll(io.NewSectionReader(s.token.file, tokenSealOffset, maxSealBytes))
	return decodeSeal(content), err
}

// PendingSeal returns the seal that the process must redeem, or nil unless the verdict is ContinuitySealed.
func (s *Store) PendingSeal() *raft.Seal {
	if s.pendingSeal == nil {
		return nil
	}
	return &s.pendingSeal.Seal
}

// FinishRedemption stores the witnesses' verdict on PendingSeal and erases the nonce. The next Open
// returns ContinuityContinued if isRedeemed, and ContinuityExtended otherwise.
func (s *Store) FinishRedemption(isRedeemed bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.verifyLockInPlace(); err != nil {
		return err
	}
	if err := s.removeDiskSeal(); err != nil {
		return err
	}
	s.token.state.isSealed = !isRedeemed
	if err := s.token.writeBothSlots(); err != nil {
		return err
	}
	return s.token.file.Truncate(tokenSealOffset)
}

func (s *Store) isSealed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pendingSeal != nil || s.token != nil && s.token.state.isSealed
}
