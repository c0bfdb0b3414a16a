package snapshot

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
)

const (
	usualLatency = 2 * time.Millisecond
	hardwareRate = 1000e6
)

// simulateFetch runs a new node's Pacer for a minute, beside a source that has seen the latency at a rate of 0.
// It returns the mean rate, and the share of the time with more than 1.5 times usualLatency.
func simulateFetch(t *testing.T, beforeFetch, duringFetch func(bytesPerSecond float64) time.Duration) (meanRate, slowShare float64) {
	const sampleInterval, sampleCount = 250 * time.Millisecond, 240
	synctest.Test(t, func(t *testing.T) {
		var source, receiver Pacer
		for range 100 {
			source.ObserveLatency(0, beforeFetch(0))
		}
		limiter := receiver.beginFetch(hardwareRate)
		receiver.adoptThresholds(source.getThresholds())
		for range sampleCount {
			byteCount := 0
			for endTime := time.Now().Add(sampleInterval); time.Now().Before(endTime); byteCount += maxBurstBytes {
				require.NoError(t, limiter.waitForBytes(t.Context(), maxBurstBytes))
			}
			rate := float64(byteCount) / sampleInterval.Seconds()
			latency := duringFetch(rate)
			receiver.ObserveLatency(0, latency)
			if meanRate += rate / sampleCount; latency > usualLatency*3/2 {
				slowShare += 1.0 / sampleCount
			}
		}
	})
	return meanRate, slowShare
}

func getUsualLatency(float64) time.Duration { return usualLatency }

func TestPacerFindsTheRateThatASharedDiskAllows(t *testing.T) {
	for _, capacity := range []float64{100e6, 400e6} {
		meanRate, slowShare := simulateFetch(t, getUsualLatency, func(bytesPerSecond float64) time.Duration {
			return usualLatency + time.Duration(max(bytesPerSecond/capacity-1, 0)*float64(4*usualLatency))
		})
		if meanRate < 0.8*capacity || meanRate > 1.2*capacity || slowShare > 0.15 {
			t.Errorf("a disk of %.0f bytes per second gave %.0f, and slow clients for %.2f of the time", capacity, meanRate, slowShare)
		}
	}
}

func TestPacerIgnoresLatencyWithAnotherCause(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawLatency := func(float64) time.Duration {
		return usualLatency + time.Duration(random.ExpFloat64()*float64(usualLatency)/4)
	}
	for name, latencies := range map[string][2]func(float64) time.Duration{
		"constant":      {getUsualLatency, getUsualLatency},
		"no clients":    {func(float64) time.Duration { return 0 }, func(float64) time.Duration { return 0 }},
		"slower leader": {getUsualLatency, func(float64) time.Duration { return 5 * usualLatency }},
		"noise":         {drawLatency, drawLatency},
	} {
		if meanRate, _ := simulateFetch(t, latencies[0], latencies[1]); meanRate < 0.9*hardwareRate {
			t.Errorf("%s: mean rate = %.0f, expected at least 90%% of %.0f", name, meanRate, hardwareRate)
		}
	}
}
