package generator

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestHistogramNeverUnderstatesAQuantile(t *testing.T) {
	var histogram Histogram
	random, durations := rand.New(rand.NewPCG(1, 1)), make([]time.Duration, 10_000)
	for index := range durations {
		durations[index] = time.Duration(math.Exp(random.Float64()*21)) * time.Microsecond
		histogram.AddDuration(durations[index])
	}
	slices.Sort(durations)
	for _, fraction := range []float64{0.01, 0.2, 0.25, 0.5, 0.99, 0.999, 1} {
		expected := ToMilliseconds(durations[int(math.Ceil(fraction*float64(len(durations))))-1])
		if actual := histogram.getQuantile(fraction); actual < expected || actual > expected*1.016 {
			t.Errorf("quantile %v = %v ms, expected %v ms or up to 1.6%% more", fraction, actual, expected)
		}
	}
}

func TestWorstWindowShowsAnEpisodeThatTheTotalHides(t *testing.T) {
	var measurements timeline
	for second := range 100 {
		var measured period
		for index := range 100 {
			latency := 100 * time.Microsecond
			if second == 99 && index < 20 {
				latency = time.Second
			}
			measured.writes.AddDuration(latency)
		}
		measurements.addPeriod(second, &measured)
	}
	if report := measurements.buildReport(100 * time.Second); report.Writes.P99 != 0.1 ||
		report.WorstWriteP99 != 1000 || report.Throughput != 100 {
		t.Errorf("p99 = %v ms, worst p99 = %v ms, throughput = %v; expected 0.1, 1000 and 100",
			report.Writes.P99, report.WorstWriteP99, report.Throughput)
	}
}
