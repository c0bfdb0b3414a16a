package raftlog

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/codec"
)

// maxPayloadSize bounds the uncompressed payload of one record, and so the size of one entry.
const maxPayloadSize = 256 << 20

func (r record) openPayload() (codec.Reader, error) {
	if r.flags&flagCompressed == 0 {
		return codec.NewReader(r.payload), nil
	}
	if length, err := s2.DecodedLen(r.payload); err == nil && length > maxPayloadSize {
		return codec.Reader{}, fmt.Errorf("payload length %d exceeds the limit of %d", length, maxPayloadSize)
	}
	payload, err := s2.Decode(nil, r.payload)
	return codec.NewReader(payload), err
}

// decodeWrite returns the write in a record without flagSummary. The result may alias the payload.
func (r record) decodeWrite() (raft.Write, error) {
	reader, err := r.openPayload()
	if err != nil {
		return raft.Write{}, err
	}
	write := raft.Write{Commit: raft.Index(reader.ReadUint())}
	if reader.ReadBool() {
		write.HardState = new(readHardState(&reader))
	}
	if reader.ReadBool() {
		write.Reset = new(readBase(&reader))
	}
	if reader.ReadBool() {
		write.Compact = new(readBase(&reader))
	}
	write.Entries = make([]raft.Entry, reader.ReadCount())
	for offset := range write.Entries {
		write.Entries[offset] = readEntry(&reader, raft.Index(r.firstIndex)+raft.Index(offset))
	}
	return write, reader.Finish()
}

func appendWrite(buffer []byte, write raft.Write) []byte {
	buffer = codec.AppendUint(buffer, uint64(write.Commit))
	if buffer = codec.AppendBool(buffer, write.HardState != nil); write.HardState != nil {
		buffer = appendHardState(buffer, *write.HardState)
	}
	for _, base := range [...]*raft.Base{write.Reset, write.Compact} {
		if buffer = codec.AppendBool(buffer, base != nil); base != nil {
			buffer = appendBase(buffer, *base)
		}
	}
	buffer = codec.AppendUint(buffer, uint64(len(write.Entries)))
	for _, entry := range write.Entries {
		buffer = appendEntry(buffer, entry)
	}
	return buffer
}

// decodeSummary returns the summary in a record with flagSummary.
func (r record) decodeSummary() (summary, error) {
	reader, err := r.openPayload()
	if err != nil {
		return summary{}, err
	}
	var decoded summary
	decoded.HardState = readHardState(&reader)
	decoded.setBase(readBase(&reader))
	decoded.LastIndex = raft.Index(reader.ReadUint())
	decoded.Commit = raft.Index(reader.ReadUint())
	decoded.setAsideBelow = reader.ReadUint()
	for range reader.ReadCount() {
		decoded.Terms = append(decoded.Terms, raft.TermStart{Term: raft.Term(reader.ReadUint()), Index: raft.Index(reader.ReadUint())})
	}
	for range reader.ReadCount() {
		decoded.addView(readEntry(&reader, raft.Index(reader.ReadUint())))
	}
	for range reader.ReadCount() {
		decoded.segments = append(decoded.segments, &segment{
			number:     reader.ReadUint(),
			firstIndex: raft.Index(reader.ReadUint()),
			lastOffset: int64(reader.ReadUint()),
			end:        int64(reader.ReadUint()),
			lastHash:   reader.ReadUint(),
		})
	}
	return decoded, reader.Finish()
}

func appendSummary(buffer []byte, state *summary) []byte {
	buffer = appendBase(appendHardState(buffer, state.HardState), state.Base)
	buffer = appendUints(buffer, uint64(state.LastIndex), uint64(state.Commit), state.setAsideBelow, uint64(len(state.Terms)))
	for _, start := range state.Terms {
		buffer = appendUints(buffer, uint64(start.Term), uint64(start.Index))
	}
	buffer = codec.AppendUint(buffer, uint64(len(state.Views)))
	for _, view := range state.Views {
		buffer = appendEntry(codec.AppendUint(buffer, uint64(view.Index)), view)
	}
	buffer = codec.AppendUint(buffer, uint64(len(state.segments)))
	for _, sealed := range state.segments {
		buffer = appendUints(buffer, sealed.number, uint64(sealed.firstIndex),
			uint64(sealed.lastOffset), uint64(sealed.end), sealed.lastHash)
	}
	return buffer
}

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}

func appendHardState(buffer []byte, state raft.HardState) []byte {
	buffer = codec.AppendUint(buffer, uint64(state.Term))
	return append(append(buffer, state.VotedFor[:]...), state.ClusterID[:]...)
}

func readHardState(reader *codec.Reader) raft.HardState {
	state := raft.HardState{Term: raft.Term(reader.ReadUint())}
	copy(state.VotedFor[:], reader.ReadFixed(len(state.VotedFor)))
	copy(state.ClusterID[:], reader.ReadFixed(len(state.ClusterID)))
	return state
}

func appendBase(buffer []byte, base raft.Base) []byte {
	return codec.AppendBytes(appendUints(buffer, uint64(base.Index), uint64(base.Term)), base.View)
}

func readBase(reader *codec.Reader) raft.Base {
	return raft.Base{Index: raft.Index(reader.ReadUint()), Term: raft.Term(reader.ReadUint()), View: reader.ReadBytes()}
}

func appendEntry(buffer []byte, entry raft.Entry) []byte {
	return codec.AppendBytes(appendUints(buffer, uint64(entry.Term), uint64(entry.Kind)), entry.Data)
}

func readEntry(reader *codec.Reader, index raft.Index) raft.Entry {
	entry := raft.Entry{Index: index, Term: raft.Term(reader.ReadUint()), Kind: raft.EntryKind(reader.ReadUint())}
	if data := reader.ReadBytes(); len(data) > 0 {
		entry.Data = data
	}
	return entry
}
