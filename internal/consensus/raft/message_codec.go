package raft

import (
	"fmt"
	"math"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/codec"
)

// wireFields points to the fields of a message that the wire format holds. Fields that no kind uses
// together share a position.
type wireFields struct {
	integers  [13]*uint64
	flags     [4]*bool
	addresses *[]string
}

func (m *Message) selectWireFields() wireFields {
	number, previous, snapshot, applied := (*uint64)(&m.Round), &m.Previous, &m.MinSnapshotIndex, (*uint64)(&m.Applied)
	flags, addresses := [...]*bool{&m.IsClusterCommitted, &m.IsGranted, &m.CannotLead, &m.IsEstablished}, &m.Referrals
	received, match, trailer := (*uint64)(&m.Received), (*uint64)(&m.Match), &m.BootstrapDigest
	lastIndex, lastTerm := (*uint64)(&m.Last.Index), (*uint64)(&m.Last.Term)
	commit, retain := (*uint64)(&m.Commit), (*uint64)(&m.Retain)
	switch m.Kind {
	case MessageVoteReply:
		trailer = &m.MaxClusterVersion
	case MessageProbeReply:
		received, match, flags[3] = &m.LeaderIncarnation[0], &m.LeaderIncarnation[1], &m.HasLeader
		commit, retain, applied = &m.History.Timeline.ID, &m.History.Timeline.StartIndex, &m.History.Age
	case MessageAppend:
		flags[2], applied, trailer = &m.IsInvitation, &m.Counter.ID, &m.Counter.Value
	case MessageHeartbeat:
		previous, trailer, flags[1], addresses = &m.Acknowledged, &m.SilenceMilliseconds, &m.HasResolvedStalls, &m.SnapshotSources
		lastIndex, lastTerm, applied = &m.Standby.Incarnation[0], &m.Standby.Incarnation[1], &m.Standby.AbsenceMilliseconds
	case MessageAcknowledge:
		snapshot, flags[2], trailer = &m.Checkpoint, &m.IsDatabaseUnusable, &m.ViewDigest
	case MessageFetchReply, MessageProbe:
		trailer = &m.ViewDigest
	case MessageReject:
		lastIndex, lastTerm = (*uint64)(&m.Retry.Index), (*uint64)(&m.Retry.Term)
	case MessageTransfer:
		number, flags[1], flags[2], addresses = &m.ResignationCount, &m.IsLeaderImpaired, &m.IsInvitation, &m.StalledLeaders
	case MessageReadRequest, MessageReadReply, MessageTermRequest, MessageTermReply:
		number, applied, trailer = (*uint64)(&m.ReadNumber), (*uint64)(&m.ReadIndex), (*uint64)(&m.QuorumViewIndex)
	}
	previousIndex, previousTerm := (*uint64)(&previous.Index), (*uint64)(&previous.Term)
	switch {
	case m.Kind == MessageProbe || m.Kind == MessageAppend || m.Kind == MessageHeartbeat:
		received, match = &m.Echo.ID, &m.Echo.Value
	case m.Kind.IsHealth():
		received, match = &m.Counter.ID, &m.Counter.Value
		fallthrough
	case m.Kind.carriesEcho():
		previousIndex, previousTerm = &m.Echo.ID, &m.Echo.Value
	}
	return wireFields{flags: flags, addresses: addresses, integers: [...]*uint64{
		(*uint64)(&m.Term), number, previousIndex, previousTerm,
		lastIndex, lastTerm, commit, retain,
		(*uint64)(snapshot), received, match, applied, trailer,
	}}
}

// AppendMessage appends the encoding of message, without From. The transport's handshake carries
// the format version.
func AppendMessage(buffer []byte, message *Message) []byte {
	buffer = codec.AppendUint(buffer, uint64(message.Kind))
	buffer = codec.AppendUint(buffer, uint64(message.MemberStatus))
	buffer = append(buffer, message.To[:]...)
	buffer = append(buffer, message.ClusterID[:]...)
	buffer = codec.AppendInt(buffer, int64(message.SentAt))
	buffer = codec.AppendString(buffer, message.Route)
	fields := message.selectWireFields()
	for _, field := range fields.integers {
		buffer = codec.AppendUint(buffer, *field)
	}
	for _, field := range fields.flags {
		buffer = codec.AppendBool(buffer, *field)
	}
	buffer = codec.AppendUint(buffer, uint64(len(*fields.addresses)))
	for _, address := range *fields.addresses {
		buffer = codec.AppendString(buffer, address)
	}
	buffer = codec.AppendUint(buffer, uint64(len(message.Entries)))
	for index := range message.Entries {
		entry := &message.Entries[index]
		buffer = codec.AppendUint(buffer, uint64(entry.Term))
		buffer = codec.AppendUint(buffer, uint64(entry.Kind))
		buffer = codec.AppendBytes(buffer, entry.Data)
	}
	if message.Kind.IsEscrow() {
		buffer = appendEscrowFields(buffer, message.Escrow)
	} else if message.Kind.IsHealth() {
		buffer = appendHealthFields(buffer, message.Health)
	}
	if message.Kind == MessageFence {
		buffer = membership.AppendFence(buffer, message.Fence)
	}
	return buffer
}

// DecodeMessage decodes what AppendMessage wrote. The data of the entries aliases data, so the
// caller must not reuse data if the message has entries.
func DecodeMessage(data []byte) (Message, error) {
	reader := codec.NewReader(data)
	kind, memberStatus := reader.ReadUint(), reader.ReadUint()
	if kind >= uint64(messageKindCount) || memberStatus > uint64(MemberStatusDiverged) {
		reader.Fail("unknown message kind %d or member status %d", kind, memberStatus)
	}
	message := Message{
		Kind:         MessageKind(kind),
		MemberStatus: MemberStatus(memberStatus),
		To:           membership.ReadIdentifier(&reader),
		ClusterID:    membership.ReadIdentifier(&reader),
		SentAt:       time.Duration(reader.ReadInt()),
		Route:        reader.ReadString(),
	}
	fields := message.selectWireFields()
	for _, field := range fields.integers {
		*field = reader.ReadUint()
	}
	for _, field := range fields.flags {
		*field = reader.ReadBool()
	}
	for range reader.ReadCount() {
		*fields.addresses = append(*fields.addresses, reader.ReadString())
	}
	message.Entries = readEntries(&reader, message.Previous, message.Term)
	if message.Kind.IsEscrow() {
		message.Escrow = readEscrowFields(&reader)
	} else if message.Kind.IsHealth() {
		message.Health = readHealthFields(&reader)
	}
	if message.Kind == MessageFence {
		message.Fence = membership.ReadFence(&reader)
	}
	if err := reader.Finish(); err != nil {
		return Message{}, fmt.Errorf("decode peer message: %w", err)
	}
	return message, nil
}

// readEntries reads the entries after previous. Their terms must ascend up to at most maxTerm.
func readEntries(reader *codec.Reader, previous Position, maxTerm Term) []Entry {
	entryCount := reader.ReadCount()
	if previous.Index > math.MaxInt64 {
		reader.Fail("previous index %d exceeds %d", previous.Index, math.MaxInt64)
	}
	if entryCount == 0 {
		return nil
	}
	entries := make([]Entry, 0, min(entryCount, 4096))
	for len(entries) < entryCount && reader.Err() == nil {
		term, kind := Term(reader.ReadUint()), reader.ReadUint()
		if term < max(previous.Term, 1) || term > maxTerm || kind > uint64(EntryView) {
			reader.Fail("entry after %+v has term %d and kind %d in a message of term %d", previous, term, kind, maxTerm)
		}
		previous = Position{Index: previous.Index + 1, Term: term}
		entry := Entry{Index: previous.Index, Term: term, Kind: EntryKind(kind), Data: reader.ReadBytes()}
		if entry.Kind == EntryView {
			if _, err := decodeViewEntry(entry); err != nil {
				reader.Fail("%v", err)
			}
		}
		entries = append(entries, entry)
	}
	return entries
}

func decodeViewEntry(entry Entry) (*membership.View, error) {
	view, err := membership.DecodeView(entry.Data)
	if err != nil {
		return nil, fmt.Errorf("entry %d: %w", entry.Index, err)
	}
	if Index(view.Index) != entry.Index {
		return nil, fmt.Errorf("entry %d: %w: it names index %d", entry.Index, membership.ErrInvalidView, view.Index)
	}
	return view, nil
}
