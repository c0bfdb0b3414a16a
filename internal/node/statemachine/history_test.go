package statemachine

import (
	"errors"
	"slices"
	"testing"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/harness/require"
)

func TestHistoryRecordsEachKindOfChangeInOrder(t *testing.T) {
	view := newView(1, "a", "b", "c")
	m := openMachine(t, newOptions(t), newLog(t, view, 2, "value"))
	original, successor := view.Members[2].Incarnation.String(), membership.Incarnation{9}
	var expected []api.MembershipEvent
	for _, step := range []struct {
		event      api.MembershipEvent
		changeView func()
	}{
		{
			api.MembershipEvent{Action: "demoted", NodeID: "c", Incarnation: original},
			func() { view.Members[2].Role = membership.RoleLearner },
		},
		{
			api.MembershipEvent{Action: "replaced", NodeID: "c", Incarnation: successor.String(), PreviousIncarnation: original},
			func() { view.Members[2].Incarnation = successor },
		},
		{
			api.MembershipEvent{Action: "promoted", NodeID: "c", Incarnation: successor.String()},
			func() { view.Members[2].Role = membership.RoleVoter },
		},
		{api.MembershipEvent{}, func() {}},
		{
			api.MembershipEvent{Action: "moved", NodeID: "c", Incarnation: successor.String()},
			func() { view.Members[2].Addresses.Peer = "d" },
		},
		{api.MembershipEvent{Action: "removed", NodeID: "c", PreviousIncarnation: successor.String()}, func() {
			view.DeleteMember("c")
			view.Removed = []membership.NodeID{"c"}
		}},
		{api.MembershipEvent{Action: "readmitted", NodeID: "c"}, func() { view.Removed = nil }},
		{api.MembershipEvent{Action: "resized"}, func() { view.TargetVoterCount = 5 }},
	} {
		step.changeView()
		view.Index, view.Reason = 3*view.Index, "reason" // The growing digit count tests the key order.
		require.NoError(t, errors.Join(m.local.recordView(membership.EncodeView(view)), m.local.Publish()))
		if step.event.Action != "" {
			step.event.Index, step.event.Reason, step.event.Time = view.Index, view.Reason, m.local.position.view.ChangedAt.UTC()
			expected = append(expected, step.event)
		}
	}
	history, err := m.ListHistory()
	require.NoError(t, err)
	if len(history) < 3 || history[2].Action != "added" || !slices.Equal(history[3:], expected) {
		t.Fatalf("history = %+v, expected three additions and then %+v", history, expected)
	}
}
