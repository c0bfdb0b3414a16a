package traffic

import (
	"fmt"
	"testing"
	"time"

	"quorate/api"
)

func TestStatusHistoryCountsEachReachableNodeOnceAndKeepsOneHour(t *testing.T) {
	var history History
	own := &api.ClientTraffic{Writes: api.Traffic{PerSecond: 1, P50Milliseconds: 1, P99Milliseconds: 1}, ErrorsPerSecond: 1}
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
		history.AddStatus(&status, time.Unix(second, 0))
	}
	expected := api.TrafficSample{UnixMilliseconds: 3_999_000, NodeCount: 2, ClientTraffic: api.ClientTraffic{
		Writes: api.Traffic{PerSecond: 11, P50Milliseconds: 5, P99Milliseconds: 9}, ErrorsPerSecond: 1,
	}}
	if actual := history.CopySince(3_998_000).Samples; len(actual) != 1 || actual[0] != expected {
		t.Errorf("latest samples = %+v, expected only %+v", actual, expected)
	}
	if count := len(history.CopySince(0).Samples); count != 3600 {
		t.Errorf("sample count = %d, expected 3600", count)
	}
}

func TestStatusHistoryRecordsEachLeaderChangeOnce(t *testing.T) {
	var history History
	for _, status := range []api.Status{
		{}, {Term: 1, Leader: "a"}, {Term: 1, Leader: "a"}, {Term: 2, Leader: "a"}, {Term: 2}, {Term: 3}, {Term: 3, Leader: "b"},
	} {
		history.AddStatus(&status, time.Now())
	}
	actual := ""
	for _, change := range history.CopySince(0).LeaderChanges {
		actual += fmt.Sprintf("%d%s ", change.Term, change.Leader)
	}
	if expected := "1a 2a 2 3b "; actual != expected {
		t.Errorf("leader changes = %q, expected %q", actual, expected)
	}
}
