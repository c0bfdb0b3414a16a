// Package forward carries service.Database calls from a member to the leader over multiplexed
// connections.
//
// A frame is the payload length (4 bytes), the frame kind (1 byte), the call ID (8 bytes) and the
// payload; integers are little-endian. The peer handshake carries the format version. A call is one
// request frame, answered by any number of frameRecords and one frameResponse.
package forward

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
)

const (
	headerBytes = 13
	// maxPayloadBytes limits one frame, and therefore one forwarded row.
	maxPayloadBytes = 256 << 20
	// chunkBytes is the least size of a frameRecords payload.
	chunkBytes = 32 << 10
	// windowBytes is the amount of unconsumed records at which a call stops sending.
	windowBytes = 8 * chunkBytes
	// ioBufferBytes is the size of a read buffer, and the most that an idle call or worker retains.
	ioBufferBytes = 64 << 10
)

type frameKind uint8

// The frame kinds and their payloads. A transaction ID is the call ID of the frame that began it.
const (
	frameQuery               frameKind = iota + 1 // Request.
	frameExecute                                  // Request.
	frameDescribe                                 // See appendDescribed.
	frameCall                                     // Method, JSON.
	frameBegin                                    // Options; for a resumable transaction also the resumed log.
	frameTransactionRun                           // Transaction ID, statement.
	frameTransactionDescribe                      // Transaction ID; see appendDescribed.
	frameCommit                                   // Transaction ID, idempotency key.
	frameRollback                                 // Empty, or true to suspend; unanswered. The call ID is the transaction ID.
	frameCancel                                   // Empty, unanswered.
	frameCredit                                   // Number of consumed bytes, unanswered.
	frameRecords                                  // Result records.
	frameResponse                                 // Error, return value, the last result records.
	frameHeartbeat                                // Empty, unanswered. Both ends send it.
	frameBeginAndRun                              // The payload of frameBegin with its length, statement. It needs cluster version 6.
)

// canCommit reports whether a request of this kind can change durable state.
func (k frameKind) canCommit() bool { return k == frameExecute || k == frameCommit || k == frameCall }

func (k frameKind) isCall() bool { return k >= frameQuery && k <= frameCommit || k == frameBeginAndRun }

func (k frameKind) needsTransaction() bool {
	return k == frameTransactionRun || k == frameTransactionDescribe || k == frameCommit
}

// classifyFailure returns the class of a request that ended without an answer from the database.
func (k frameKind) classifyFailure(mayHaveArrived, isCanceled bool) query.Class {
	switch {
	case mayHaveArrived && k.canCommit():
		return query.ClassOutcomeUnknown
	case isCanceled:
		return query.ClassCanceled
	default:
		return query.ClassUnavailable
	}
}

type frameHeader struct {
	kind   frameKind
	callID uint64
}

func appendFrame(buffer []byte, header frameHeader, payload []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.LittleEndian.AppendUint64(append(buffer, byte(header.kind)), header.callID)
	return append(buffer, payload...)
}

// readFrame returns the next header and payload. It reuses the capacity of buffer.
func readFrame(reader *bufio.Reader, buffer []byte) (frameHeader, []byte, error) {
	return readFrameWith(reader, buffer, func(buffer []byte, length int) ([]byte, error) { return slices.Grow(buffer, length), nil })
}

// readFrameWith is readFrame, but skips the payload if growBuffer fails.
func readFrameWith(reader *bufio.Reader, buffer []byte, growBuffer func([]byte, int) ([]byte, error)) (frameHeader, []byte, error) {
	encoded, err := reader.Peek(headerBytes)
	if err != nil {
		return frameHeader{}, nil, err
	}
	length := binary.LittleEndian.Uint32(encoded)
	header := frameHeader{kind: frameKind(encoded[4]), callID: binary.LittleEndian.Uint64(encoded[5:])}
	if length > maxPayloadBytes {
		return header, nil, fmt.Errorf("%w: frame of %d bytes exceeds %d", codec.ErrMalformed, length, maxPayloadBytes)
	}
	_, _ = reader.Discard(headerBytes) // Peek has buffered these bytes.
	payload, err := growBuffer(buffer[:0], int(length))
	if err != nil {
		_, discardError := reader.Discard(int(length))
		return header, payload, cmp.Or(discardError, err)
	}
	payload = payload[:length]
	_, err = io.ReadFull(reader, payload)
	return header, payload, err
}

// recycleBuffer empties buffer, or releases it if its capacity exceeds maxBytes.
func recycleBuffer(buffer []byte, maxBytes int) []byte {
	if cap(buffer) > maxBytes {
		return nil
	}
	return buffer[:0]
}
