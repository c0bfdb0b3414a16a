package raft

import (
	"encoding/hex"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
)

func newExampleMessage() Message {
	return Message{
		To: membership.Incarnation{1}, ClusterID: membership.ClusterID{2}, Term: 30, Round: 4, SentAt: 5,
		Previous: Position{6, 7}, Last: Position{8, 9}, Entries: []Entry{{Index: 7, Term: 8, Kind: EntryCommand, Data: []byte("command")}},
		Commit: 10, Retain: 11, MinSnapshotIndex: 12, Received: 13, Match: 14, Applied: 15,
		Referrals: []string{"a1", "a2"}, Route: "a3", BootstrapDigest: 16, Kind: MessageRedeem, MemberStatus: MemberStatusRemoved,
		IsClusterCommitted: true, IsGranted: true, CannotLead: true, IsEstablished: true,
		Escrow: &EscrowFields{
			ShutdownRecord: ShutdownRecord{ID: ShutdownID{17}, Incarnation: membership.Incarnation{18}, Witnesses: []WitnessID{{19}}},
			Witness:        WitnessID{20}, SlotHolders: []membership.NodeID{"n1"},
		},
	}
}

// release030Messages maps what release 0.3.0 encodes, from the term onward, to its meaning.
var release030Messages = map[string]Message{
	"000100000203000000000000000001010001016100": {
		Kind: MessageProbeReply, Round: 1, Last: Position{2, 3}, IsGranted: true, CannotLead: true, Referrals: []string{"a"},
	},
	"00000102000000000000000000000001000000": {
		Kind: MessageAppend, Previous: Position{1, 2}, IsInvitation: true,
	},
	"000102030000000004000000000001000101016100": {
		Kind: MessageHeartbeat, Round: 1, Acknowledged: Position{2, 3}, MinSnapshotIndex: 4,
		HasResolvedStalls: true, IsEstablished: true, SnapshotSources: []string{"a"},
	},
	"00010000000000000200000300000001000000": {
		Kind: MessageAcknowledge, Round: 1, Checkpoint: 2, Applied: 3, IsDatabaseUnusable: true,
	},
	"00000102030400000000000000000000000000": {
		Kind: MessageReject, Previous: Position{1, 2}, Retry: Position{3, 4},
	},
	"000100000000000000000000000000010001016100": {
		Kind: MessageTransfer, ResignationCount: 1, IsInvitation: true, StalledLeaders: []string{"a"},
	},
	"00010000000000000000000000000000000000": {
		Kind: MessageReadRequest, ReadNumber: 1,
	},
	"00010000000000000000000200000100000000": {
		Kind: MessageReadReply, ReadNumber: 1, ReadIndex: 2, IsGranted: true,
	},
}

func TestMessageEncodingEqualsThatOfRelease030(t *testing.T) {
	for expected, message := range release030Messages {
		if actual := hex.EncodeToString(AppendMessage(nil, &message)); !strings.HasSuffix(actual, expected) {
			t.Errorf("kind %d: encoding = %s, expected the suffix %s", message.Kind, actual, expected)
		}
	}
}

func TestMessageEncodingKeepsEveryEncodedField(t *testing.T) {
	examples := append(slices.Collect(maps.Values(release030Messages)), newExampleMessage(),
		Message{Kind: MessageProbeReply, HasLeader: true, LeaderIncarnation: [2]uint64{1 << 63, 2}},
		Message{Kind: MessageHeartbeat, SilenceMilliseconds: 1, Standby: StandbyReport{[2]uint64{2, 3}, 4}},
		Message{Kind: MessageVoteReply, MaxClusterVersion: 4}, Message{Kind: MessageAcknowledge, ViewDigest: 5},
		Message{Kind: MessageFetchReply, ViewDigest: 6}, Message{Kind: MessageHeartbeat, MemberStatus: MemberStatusDiverged},
		Message{Kind: MessageReadRequest, QuorumViewIndex: 1}, Message{Kind: MessageTermReply, ReadNumber: 1},
		Message{Kind: MessageTransfer, IsLeaderImpaired: true}, Message{Kind: MessageHealth, Round: 1, Health: &HealthFields{Report: []byte{2}}},
		Message{Kind: MessageFence, Fence: &membership.Fence{ReplacedID: membership.ClusterID{1}, SuccessorID: membership.ClusterID{2}}},
		Message{Kind: MessageProbeReply, History: HistoryFields{Timeline: membership.Timeline{ID: 1, StartIndex: 2}, Age: 3}, Echo: PairCounter{4, 5}},
		Message{Kind: MessageProbe, Previous: Position{1, 2}, Echo: PairCounter{3, 4}}, Message{Kind: MessageAcknowledge, Match: 1, Echo: PairCounter{2, 3}},
		Message{Kind: MessageAppend, Previous: Position{1, 2}, Counter: PairCounter{3, 4}, Echo: PairCounter{5, 6}},
		Message{Kind: MessageHeartbeat, Acknowledged: Position{1, 2}, Echo: PairCounter{3, 4}},
		Message{Kind: MessageHealthReply, Counter: PairCounter{1, 2}, Echo: PairCounter{3, 4}, Health: &HealthFields{Report: []byte{5}}},
	)
	for _, expected := range examples {
		actual, err := DecodeMessage(AppendMessage(nil, &expected))
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("message = %+v, %v; expected %+v", actual, err, expected)
		}
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Message]()) {
		hasField := func(example Message) bool { return !reflect.ValueOf(example).FieldByIndex(field.Index).IsZero() }
		if slices.ContainsFunc(examples, hasField) == (field.Name == "From" || field.Name == "TestsBulkChannel") {
			t.Errorf("the examples do not cover field %s", field.Name)
		}
	}
}

func TestDecodeMessageDoesNotAllocateForAcknowledgement(t *testing.T) {
	data := AppendMessage(nil, &Message{Kind: MessageAcknowledge, Round: 1})
	if allocationCount := require.CountAllocations(func() { _, _ = DecodeMessage(data) }); allocationCount != 0 {
		t.Errorf("allocation count = %v, expected 0", allocationCount)
	}
}

func TestDecodeMessageRefusesInvalidInput(t *testing.T) {
	for name, breakMessage := range map[string]func(*Message){
		"unknown kind":         func(message *Message) { message.Kind = messageKindCount },
		"descending term":      func(message *Message) { message.Entries[0].Term = 6 },
		"term above sender's":  func(message *Message) { message.Entries[0].Term = 31 },
		"malformed view entry": func(message *Message) { message.Entries[0].Kind = EntryView },
		"overflowing index":    func(message *Message) { message.Previous.Index = ^Index(0) },
	} {
		message := newExampleMessage()
		breakMessage(&message)
		if _, err := DecodeMessage(AppendMessage(nil, &message)); !errors.Is(err, codec.ErrMalformed) {
			t.Errorf("%s: error = %v, expected ErrMalformed", name, err)
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	example := newExampleMessage()
	f.Add(AppendMessage(nil, &example))
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := DecodeMessage(data); err == nil {
			if again, err := DecodeMessage(AppendMessage(nil, &message)); err != nil || !reflect.DeepEqual(again, message) {
				t.Fatalf("message = %+v, %v; expected %+v", again, err, message)
			}
		}
	})
}
