package client

import "testing"

func TestDiscoveryDoesNotForgetThatTheNamedLeaderHasFailed(t *testing.T) {
	const proxyURL, leaderURL = "http://proxy.example:4001", "http://leader.example:4001"
	r := newRouter([]string{proxyURL}, func(*endpoint) {})
	r.followLeader(r.listed[0], leaderURL)
	r.reportFailure(r.chooseEndpoint(false))
	r.setVoters(r.listed[0], nil)
	r.followLeader(r.listed[0], leaderURL)
	if actual := r.chooseEndpoint(false).url; actual != proxyURL {
		t.Errorf("endpoint = %s, expected %s", actual, proxyURL)
	}
}
