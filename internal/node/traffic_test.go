package node

import (
	"io"
	"math"
	"testing"
	"time"

	"quorate/api"
)

func TestTrafficSummaryCoversOnlyTheLastInterval(t *testing.T) {
	var meter trafficMeter
	for range 196 {
		meter.record(time.Millisecond, nil)
	}
	for range 4 {
		meter.record(time.Second, nil)
	}
	meter.summarize(2)
	actual := meter.getSummary()
	isBucketOf := func(bound, milliseconds float64) bool { return milliseconds <= bound && bound < 1.5*milliseconds }
	if actual.PerSecond != 100 || !isBucketOf(actual.P50Milliseconds, 1) || !isBucketOf(actual.P99Milliseconds, 1000) {
		t.Errorf("summary = %+v, expected 100 per second and the buckets of 1 ms and 1000 ms", actual)
	}
	if meter.summarize(1); meter.getSummary() != (api.Traffic{}) {
		t.Errorf("summary of an idle interval = %+v, expected zeros", meter.getSummary())
	}
}

func TestTrafficTotalsIncludeFailuresAndLatenciesBeyondTheLastBound(t *testing.T) {
	var meter trafficMeter
	meter.record(0, nil)
	meter.record(time.Hour, io.EOF)
	counts, totalSeconds := meter.getTotals()
	if counts[0] != 1 || counts[latencyBucketCount-1] != 1 || counts[latencyBucketCount] != 2 || math.Round(totalSeconds) != 3600 {
		t.Errorf("counts = %v and total = %g s, expected one request in each outer bucket and 3600 s", counts, totalSeconds)
	}
	if actual := meter.failureCount.Load(); actual != 1 {
		t.Errorf("failure count = %d, expected 1", actual)
	}
}
