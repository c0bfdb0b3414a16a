package node

import (
	"testing"
	"time"
)

func TestReportOfALeaderThatCannotExecuteKeepsTheLastUserComparison(t *testing.T) {
	const localDigest = 7
	for _, test := range []struct {
		name         string
		previousAge  time.Duration
		leaderDigest uint64
		expected     bool
	}{
		{"unknown users", 0, 0, true},
		{"unknown users and an expired comparison", reportLifetime, 0, false},
		{"equal users", reportLifetime, localDigest, true},
		{"changed users", 0, localDigest + 1, false},
	} {
		report := &leaderReport{UsersDigest: test.leaderDigest, requestedAt: time.Now()}
		report.compareUsers(localDigest, &leaderReport{usersMatchedAt: time.Now().Add(-test.previousAge)})
		if actual := report.hasSameUsers(); actual != test.expected {
			t.Errorf("%s: hasSameUsers = %t, expected %t", test.name, actual, test.expected)
		}
	}
}
