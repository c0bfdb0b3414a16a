package raft

import (
	"errors"
	"reflect"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/codec"
)

func newExampleMessage() Message {
	return Message{
		To: membership.Incarnation{1}, ClusterID: membership.ClusterID{2}, Term: 30, Round: 4, SentAt: 5,
		Previous: Position{6, 7}, Last: Position{8, 9}, Entries: []Entry{{Index: 7, Term: 8, Kind: EntryCommand, Data: []byte("command")}},
		Commit: 10, Retain: 11, SnapshotIndex: 12, Received: 13, Match: 14, Applied: 15,
		Addresses: []string{"a1", "a2"}, Route: "a3", BootstrapDigest: 16, Kind: MessageRedeem, MemberStatus: MemberStatusRemoved,
		IsClusterCommitted: true, IsGranted: true, CannotLead: true, IsEstablished: true,
		Escrow: &EscrowFields{
			Seal:    Seal{ID: SealID{17}, Incarnation: membership.Incarnation{18}, Witnesses: []WitnessID{{19}}},
			Witness: WitnessID{20}, SlotHolders: []membership.NodeID{"n1"},
		},
	}
}

func TestMessageEncodingKeepsEveryFieldButFrom(t *testing.T) {
	expected := newExampleMessage()
	actual, err := DecodeMessage(AppendMessage(nil, &expected))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("message = %+v, %v; expected %+v", actual, err, expected)
	}
	for _, field := range reflect.VisibleFields(reflect.TypeOf(actual)) {
		if reflect.ValueOf(actual).FieldByIndex(field.Index).IsZero() != (field.Name == "From") {
			t.Errorf("the example does not cover field %s", field.Name)
		}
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
