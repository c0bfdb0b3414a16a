package membership

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"quorate/internal/platform/codec"
)

// isQuorumByDefinition states the quorum rule for one value without regard to speed.
func isQuorumByDefinition(members Members, roster Roster, answers map[Incarnation]uint64, value uint64) bool {
	slotCount, exactCount, intactCount, consentCount := 0, 0, 0, 0
	for _, member := range members {
		if !member.HasSlot {
			continue
		}
		var intactValues []uint64
		hasConsent := false
		if answer, found := answers[member.Incarnation]; found {
			intactValues = append(intactValues, answer)
			if member.Role == RoleVoter && answer >= value {
				exactCount++
			}
		}
		if standIn := roster.FindProcess(member.NodeID); standIn != nil {
			if answer, found := answers[standIn.Incarnation()]; found && slices.Contains(standIn.Lineage, member.Incarnation) {
				intactValues = append(intactValues, answer)
			} else {
				hasConsent = found
			}
		}
		if slotCount++; intactValues != nil && slices.Max(intactValues) >= value {
			intactCount++
		} else if hasConsent {
			consentCount++
		}
	}
	return 2*exactCount > slotCount || roster != nil && 2*intactCount > slotCount && intactCount+consentCount == slotCount
}

func TestQuorumValueMatchesDefinition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var view View
		var roster Roster
		answers := map[Incarnation]uint64{}
		for number := range rapid.ByteRange(1, 5).Draw(t, "nodeCount") {
			incumbent := &Process{NodeID: NodeID(rune('a' + number)), Lineage: Lineage{{number, 1}}}
			standIn := &Process{
				NodeID: incumbent.NodeID, Lineage: Lineage{{number, rapid.ByteRange(1, 2).Draw(t, "ancestor")}, {number, 3}},
			}
			rows := rapid.SampledFrom([]Member{
				NewVoter(incumbent), NewVoter(standIn), NewLearner(incumbent, true), NewLearner(incumbent, number == 0),
			})
			view.Members, view.OldMembers = append(view.Members, rows.Draw(t, "row")), append(view.OldMembers, rows.Draw(t, "oldRow"))
			if rapid.Bool().Draw(t, "isOnRoster") {
				roster = append(roster, standIn)
			}
			for _, process := range []*Process{incumbent, standIn} {
				if value := rapid.Uint64Range(0, 4).Draw(t, "value"); value < 4 {
					answers[process.Incarnation()] = value
				}
			}
		}
		expected := uint64(0)
		for isQuorumByDefinition(view.Members, roster, answers, expected+1) &&
			isQuorumByDefinition(view.OldMembers, roster, answers, expected+1) {
			expected++
		}
		actual := view.ComputeQuorumValue(roster, func(incarnation Incarnation) (uint64, bool) {
			value, found := answers[incarnation]
			return value, found
		})
		if actual != expected {
			t.Fatalf("quorum value = %d, expected %d", actual, expected)
		}
	})
}

var exampleProcess = &Process{
	NodeID: "n1", Lineage: Lineage{{1}, {2}}, Addresses: Addresses{Peer: "p:1", HTTP: "h:2", Postgres: "s:3", Zone: "z"},
}

func newExampleView() *View {
	return &View{
		ClusterID: ClusterID{7}, Index: 9, TargetVoterCount: 5, Removed: []NodeID{"n3"},
		ChangedAt: time.UnixMilli(12345).UTC(), Reason: "example",
		Members: Members{NewVoter(exampleProcess), {NodeID: "n2"}}, OldMembers: Members{NewLearner(exampleProcess, true)},
	}
}

func TestEncodingRoundTrips(t *testing.T) {
	if view, err := DecodeView(EncodeView(newExampleView())); err != nil || !reflect.DeepEqual(view, newExampleView()) {
		t.Errorf("view = %+v, %v; expected %+v", view, err, newExampleView())
	}
	reader := codec.NewReader(AppendProcess(nil, exampleProcess))
	if process := ReadProcess(&reader); reader.Finish() != nil || !reflect.DeepEqual(process, exampleProcess) {
		t.Errorf("process = %+v, %v; expected %+v", process, reader.Err(), exampleProcess)
	}
}

func TestViewOfFormatVersion1Decodes(t *testing.T) {
	identifier := string(make([]byte, 16))
	row := "\x02n1" + identifier + "\x01p\x01h\x01s\x01\x01"
	view, err := DecodeView([]byte("\x01" + identifier + "\x09\x01" + row + "\x00\x03\x00\x01r\x00"))
	expected := Members{{NodeID: "n1", Addresses: Addresses{Peer: "p", HTTP: "h", Postgres: "s"}, Role: RoleVoter, HasSlot: true}}
	if err != nil || !reflect.DeepEqual(view.Members, expected) || view.Reason != "r" {
		t.Errorf("view = %+v, %v; expected the rows %+v", view, err, expected)
	}
}

func TestDecodingRefusesInvalidInput(t *testing.T) {
	for name, breakView := range map[string]func(*View){
		"repeated node ID":     func(view *View) { view.Members[1].NodeID = "n1" },
		"voter without a slot": func(view *View) { view.Members[1].Role = RoleVoter },
		"half without a slot":  func(view *View) { view.OldMembers[0].HasSlot = false },
	} {
		view := newExampleView()
		breakView(view)
		if _, err := DecodeView(EncodeView(view)); !errors.Is(err, ErrInvalidView) {
			t.Errorf("%s: error = %v, expected ErrInvalidView", name, err)
		}
	}
	futureView := EncodeView(newExampleView())
	futureView[0]++
	if _, err := DecodeView(futureView); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("unknown version: error = %v, expected ErrMalformed", err)
	}
	reader := codec.NewReader(AppendProcess(nil, &Process{NodeID: "n1"}))
	if ReadProcess(&reader); reader.Err() == nil {
		t.Error("a process without an incarnation was accepted")
	}
}

func FuzzDecodeView(f *testing.F) {
	f.Add(EncodeView(newExampleView()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if view, err := DecodeView(data); err == nil {
			if again, err := DecodeView(EncodeView(view)); err != nil || !reflect.DeepEqual(again, view) {
				t.Fatalf("view = %+v, %v; expected %+v", again, err, view)
			}
		}
	})
}
