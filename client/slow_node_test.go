package client

import (
	"testing"
	"time"
)

func TestSpreadReadsAvoidSlowNodeUntilItRecovers(t *testing.T) {
	r := newRouter([]string{"a", "b", "c"}, func(*endpoint) {})
	responseTimes := map[string]time.Duration{"a": time.Millisecond, "b": 3 * time.Millisecond, "c": time.Millisecond}
	countReads := func(readCount int) map[string]int {
		counts := map[string]int{}
		for range readCount {
			chosen := r.chooseEndpoint(true)
			chosen.recordResponseTime(responseTimes[chosen.url])
			counts[chosen.url]++
		}
		return counts
	}
	expectReads := func(situation, url string, minCount, maxCount int) {
		t.Helper()
		if counts := countReads(3000); counts[url] < minCount || counts[url] > maxCount {
			t.Errorf("%s: reads = %v, expected %d to %d on %s", situation, counts, minCount, maxCount, url)
		}
	}
	expectReads("similar nodes", "b", 1000, 1000)
	r.endpointsByURL["c"].recordResponseTime(50 * time.Millisecond)
	expectReads("one long statement", "c", 1000, 1000)
	responseTimes["c"] = 20 * time.Millisecond
	expectReads("a slow node", "c", 10, 25)
	responseTimes["c"] = time.Millisecond
	expectReads("its recovery", "c", 700, 1000)
	r.endpointsByURL["a"].recordRequestToLeave()
	expectReads("a request to leave", "a", 10, 25)
	r.endpointsByURL["b"].recordRequestToLeave()
	r.endpointsByURL["c"].recordRequestToLeave()
	expectReads("a proxy that closes every connection", "a", 1000, 1000)
}
