package node

import (
	"fmt"
	"testing"
	"time"

	"quorate/api"
)

func TestStatusHistoryCountsEachReachableNodeOnceAndKeepsOneHour(t *testing.T) {
	var n Node
	n.RecordClientCall(true, time.Millisecond, false)
	n.RecordClientCall(true, time.Minute, true)
	n.clientTraffic.summarize(1)
	own := n.clientTraffic.summary.Load()
	other := &api.ClientTraffic{Writes: api.Traffic{PerSecond: 10, P50Milliseconds: 5, P99Milliseconds: 9}}
	newMember := func(incarnation string, isReachable bool, traffic *api.ClientTraffic) api.MemberStatus {
		return api.MemberStatus{
			Member: api.Member{Incarnation: incarnation}, Reachable: isReachable, MemberReport: api.MemberReport{ClientTraffic: traffic},
		}
	}
	status := api.Status{Incarnation: "a", ClientTraffic: own, Members: []api.MemberStatus{
		newMember("a", true, own), newMember("b", true, other), newMember("c", false, other), newMember("d", true, nil),
	}}
	for second := range int64(4000) {
		n.statusHistory.addStatus(&status, time.Unix(second, 0))
	}
	expected := api.TrafficSample{UnixMilliseconds: 3_999_000, NodeCount: 2, ClientTraffic: api.ClientTraffic{
		Writes: api.Traffic{PerSecond: 11, P50Milliseconds: 5, P99Milliseconds: 9}, ErrorsPerSecond: 1,
	}}
	if actual := n.GetStatusHistory(3_998_000).Samples; len(actual) != 1 || actual[0] != expected {
		t.Errorf("latest samples = %+v, expected only %+v", actual, expected)
	}
	if count := len(n.GetStatusHistory(0).Samples); count != 3600 {
		t.Errorf("sample count = %d, expected 3600", count)
	}
}

func TestStatusHistoryRecordsEachLeaderChangeOnce(t *testing.T) {
	var n Node
	for _, status := range []api.Status{
		{}, {Term: 1, Leader: "a"}, {Term: 1, Leader: "a"}, {Term: 2, Leader: "a"}, {Term: 2}, {Term: 3}, {Term: 3, Leader: "b"},
	} {
		n.statusHistory.addStatus(&status, time.Now())
	}
	actual := ""
	for _, change := range n.GetStatusHistory(0).LeaderChanges {
		actual += fmt.Sprintf("%d%s ", change.Term, change.Leader)
	}
	if expected := "1a 2a 2 3b "; actual != expected {
		t.Errorf("leader changes = %q, expected %q", actual, expected)
	}
}
