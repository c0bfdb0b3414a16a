package snapshot

import (
	"math"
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
func simulateFetch(t *testing.T, maxRate int64, beforeFetch, duringFetch func(bytesPerSecond float64) time.Duration) (meanRate, slowShare float64) {
	return simulateFetchWithUrgency(t, false, maxRate, beforeFetch, duringFetch)
}

func simulateFetchWithUrgency(t *testing.T, isUrgent bool, maxRate int64, beforeFetch, duringFetch func(float64) time.Duration) (meanRate, slowShare float64) {
	const sampleInterval, sampleCount = 250 * time.Millisecond, 240
	readBytes := int(maxRate / 500)
	synctest.Test(t, func(t *testing.T) {
		var source, receiver Pacer
		for range 100 {
			source.ObserveLatency(0, beforeFetch(0))
		}
		limiter := receiver.beginFetch(maxRate)
		receiver.adoptThresholds(source.getThresholds())
		receiver.SetUrgency(isUrgent)
		for range sampleCount {
			byteCount := 0
			for endTime := time.Now().Add(sampleInterval); time.Now().Before(endTime); byteCount += readBytes {
				require.NoError(t, limiter.waitForBytes(t.Context(), readBytes))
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
		// The transfer can take the share of the clients too.
		meanRate, slowShare := simulateFetch(t, int64(1.6*capacity), getUsualLatency, func(bytesPerSecond float64) time.Duration {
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
		if meanRate, _ := simulateFetch(t, hardwareRate, latencies[0], latencies[1]); meanRate < 0.9*hardwareRate {
			t.Errorf("%s: mean rate = %.0f, expected at least 90%% of %.0f", name, meanRate, hardwareRate)
		}
	}
}

// Hosts that withhold processor time give bursts of high latency, whatever the rate.
func TestPacerKeepsMostOfTheRateOnNoisyHosts(t *testing.T) {
	for seed := range uint64(3) {
		random, level := rand.New(rand.NewPCG(seed, 1)), 0.0
		meanRate, _ := simulateFetch(t, hardwareRate, getUsualLatency, func(float64) time.Duration {
			level = 0.9*level + 0.2*random.NormFloat64() + 0.05
			return time.Duration(float64(usualLatency) * max(math.Exp(level+0.4*random.NormFloat64()), 1))
		})
		if meanRate < 0.7*hardwareRate {
			t.Errorf("seed %d: mean rate = %.0f, expected at least 70%% of %.0f", seed, meanRate, hardwareRate)
		}
		t.Log(meanRate)
	}
}

// A member that became slow just before the transfer raises the latency above the thresholds, and makes it vary.
func TestPacerKeepsTheRateBesideASlowMember(t *testing.T) {
	const hardwareRate = 200e6
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 2))
		meanRate, _ := simulateFetch(t, hardwareRate, getUsualLatency, func(float64) time.Duration {
			return time.Duration(float64(5*usualLatency) * math.Exp(0.5*random.NormFloat64()))
		})
		if meanRate < 0.8*hardwareRate {
			t.Errorf("seed %d: mean rate = %.0f, expected at least 80%% of %.0f", seed, meanRate, hardwareRate)
		}
	}
}

func TestPacerFindsASaturatedDiskThroughNoise(t *testing.T) {
	const capacity = 100e6
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 3))
		meanRate, _ := simulateFetch(t, 1.6*capacity, getUsualLatency, func(bytesPerSecond float64) time.Duration {
			queueFactor := 1 + 6*max(bytesPerSecond/capacity-1, 0)
			return time.Duration(float64(2*usualLatency) * queueFactor * math.Exp(0.3*random.NormFloat64()))
		})
		if meanRate < 0.7*capacity || meanRate > 1.2*capacity {
			t.Errorf("seed %d: mean rate = %.0f, expected about the capacity of %.0f", seed, meanRate, capacity)
		}
	}
}

// Sources that share their processors with clients raise the latency by about half.
func TestPacerSlowsForAMildEffectUnlessTheTransferIsUrgent(t *testing.T) {
	const capacity = 200e6
	computeLatency := func(bytesPerSecond float64) time.Duration {
		share := bytesPerSecond / capacity
		return time.Duration(float64(usualLatency) * (1 + 0.6*share*share))
	}
	if meanRate, _ := simulateFetchWithUrgency(t, false, capacity, getUsualLatency, computeLatency); meanRate < capacity/1.5 || meanRate > 0.8*capacity {
		t.Errorf("mean rate = %.0f, expected 67 to 80%% of %.0f", meanRate, capacity)
	}
	if meanRate, _ := simulateFetchWithUrgency(t, true, capacity, getUsualLatency, computeLatency); meanRate < 0.9*capacity {
		t.Errorf("urgent mean rate = %.0f, expected at least 90%% of %.0f", meanRate, capacity)
	}
}
