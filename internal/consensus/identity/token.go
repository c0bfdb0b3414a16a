package identity

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raftlog"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/filesystem"
)

// These constants are persisted and cannot change.
const (
	tokenMagic = "QRTTKN\r\n"
	// escrowedTokenMagic replaces tokenMagic, so that a release without shutdown records rejects the slot.
	escrowedTokenMagic = "QRTTKS\r\n"
	slotSize           = len(tokenMagic) + 1 + 16 + 4*8 + codec.ChecksumSize
)

// tokenState is the content of one token slot.
type tokenState struct {
	// incarnation is zero once the lineage was erased at run time.
	incarnation membership.Incarnation
	position    raftlog.Position
	bootHash    uint64
	// startNumber orders the process starts of one node ID on this host.
	startNumber uint64
	// isEscrowed says that the incarnation may have continued elsewhere. The token still reveals a rollback.
	isEscrowed bool
}

func (t tokenState) appendTo(buffer []byte) []byte {
	magic := tokenMagic
	if t.isEscrowed {
		magic = escrowedTokenMagic
	}
	buffer = append(append(append(buffer, magic...), formatVersion), t.incarnation[:]...)
	for _, value := range [...]uint64{t.position.Sequence, t.position.Hash, t.bootHash, t.startNumber} {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)
	}
	return codec.AppendChecksum(buffer)
}

func decodeSlot(slot *[slotSize]byte) (tokenState, error) {
	reader, err := openEnvelope(slot[:], escrowedTokenMagic)
	isEscrowed := !errors.Is(err, errInvalidChecksum)
	if !isEscrowed {
		reader, err = openEnvelope(slot[:], tokenMagic)
	}
	if err != nil {
		return tokenState{}, err
	}
	state := tokenState{incarnation: membership.ReadIdentifier(&reader), isEscrowed: isEscrowed}
	for _, field := range [...]*uint64{&state.position.Sequence, &state.position.Hash, &state.bootHash, &state.startNumber} {
		*field = binary.LittleEndian.Uint64(reader.ReadFixed(8))
	}
	return state, reader.Finish()
}

// tokenFile is a continuity token. Updates alternate between two slots, so that an interrupted one
// leaves its predecessor readable.
type tokenFile struct {
	file filesystem.File
	// state is zero if no slot was valid.
	state tokenState
	// isEmpty reports that no process had written the token when it was read.
	isEmpty  bool
	nextSlot int
	buffer   [slotSize]byte
}

func readToken(file filesystem.File, path string) (*tokenFile, error) {
	token := &tokenFile{file: file, isEmpty: true}
	for slot := range 2 {
		length, err := file.ReadAt(token.buffer[:], int64(slot*slotSize))
		token.isEmpty = token.isEmpty && length == 0
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		state, err := decodeSlot(&token.buffer)
		if errors.Is(err, raftlog.ErrUnsupportedVersion) {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if state.startNumber > token.state.startNumber ||
			(state.startNumber == token.state.startNumber && state.position.Sequence > token.state.position.Sequence) {
			token.state = state
		}
	}
	return token, nil
}

func (t *tokenFile) writeSlot() error {
	_, err := t.file.WriteAt(t.state.appendTo(t.buffer[:0]), int64(t.nextSlot*slotSize))
	t.nextSlot = 1 - t.nextSlot
	return err
}

func (t *tokenFile) writeBothSlots() error { return errors.Join(t.writeSlot(), t.writeSlot()) }
