package traffic

import (
	"math"
	"testing"
	"time"

	"quorate/api"
)

func TestTrafficSummaryCoversOnlyTheLastInterval(t *testing.T) {
	var meter Meter
	for range 196 {
		meter.RecordCall(Call{Latency: time.Millisecond})
	}
	for range 4 {
		meter.RecordCall(Call{Latency: time.Second})
	}
	actual := meter.Summarize(2).Reads
	isBucketOf := func(bound, milliseconds float64) bool { return milliseconds <= bound && bound < 1.5*milliseconds }
	if actual.PerSecond != 100 || !isBucketOf(actual.P50Milliseconds, 1) || !isBucketOf(actual.P99Milliseconds, 1000) {
		t.Errorf("summary = %+v, expected 100 per second and the buckets of 1 ms and 1000 ms", actual)
	}
	if meter.Summarize(1); meter.GetSummary().Reads != (api.Traffic{}) {
		t.Errorf("summary of an idle interval = %+v, expected zeros", meter.GetSummary().Reads)
	}
}

func TestTrafficTotalsIncludeFailuresAndLatenciesBeyondTheLastBound(t *testing.T) {
	var meter Meter
	meter.RecordCall(Call{})
	meter.RecordCall(Call{Latency: time.Hour, HasFailed: true})
	totals := meter.reads.sumRequests()
	if totals.FindQuantile(0) != 20e-6 || totals.FindQuantile(0.5) < 29 || totals.Count() != 2 || math.Round(totals.Seconds) != 3600 {
		t.Errorf("totals = %+v, expected one request in each outer bucket and 3600 s", totals)
	}
	if actual := meter.reads.failureCount.Load(); actual != 1 {
		t.Errorf("failure count = %d, expected 1", actual)
	}
}

func TestEachCallCountsOnlyInThePartsThatCoverIt(t *testing.T) {
	for call, expected := range map[Call][3]float64{
		{}: {1, 1, 0}, {HasFailedStatement: true}: {1, 0, 1}, {IsForwarded: true}: {1, 0, 0}, {IsForwarded: true, HasFailed: true}: {1, 0, 0},
		{IsInTransaction: true}: {0, 1, 0}, {IsInTransaction: true, HasFailed: true}: {0, 0, 1},
	} {
		var meter Meter
		call.IsWrite = true
		meter.RecordCall(call)
		summary := meter.Summarize(1)
		if actual := [3]float64{summary.Writes.PerSecond, summary.Client.Writes.PerSecond, summary.Client.ErrorsPerSecond}; actual != expected {
			t.Errorf("%+v: requests, client calls and client errors = %v, expected %v", call, actual, expected)
		}
	}
}
