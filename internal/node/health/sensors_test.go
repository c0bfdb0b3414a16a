package health

import (
	"testing"

	"quorate/internal/consensus/placement"
	"quorate/internal/peer/transport"
)

func TestLossRateCoversTheLastTwoSecondsOfOneConnection(t *testing.T) {
	var sensor lossSensor
	var counts transport.SegmentCounts
	expectRate := func(intervalCount int, lostCount int64, expected float64) {
		t.Helper()
		var rates map[string]float64
		for range intervalCount {
			counts.SentCount, counts.LostCount = counts.SentCount+100, counts.LostCount+lostCount
			sensor, rates = sensor.measureRates([]placement.Member{{PeerAddress: "a"}}, func(string) transport.SegmentCounts { return counts })
		}
		if rates["a"] != expected {
			t.Errorf("loss rate = %g, expected %g", rates["a"], expected)
		}
	}
	expectRate(30, 2, 0.02)
	expectRate(10, 0, 0.01)
	expectRate(10, -1, 0)
	counts = transport.SegmentCounts{LostCount: 500}
	expectRate(2, 1, 0.01)
}

func TestOnlyLastingDiskWaitsCountAndStartAProbe(t *testing.T) {
	var sensor diskSensor
	leader := &placement.Member{IsLeader: true, IsVoter: true}
	onLeader := &placement.Assessment{Self: leader, Leader: leader}
	for sampleNumber := range 30 {
		sensor.addSample(sampleNumber%3 == 0)
	}
	if wait := sensor.waits.ComputeMean(); wait != 0 || sensor.claimProbe(onLeader) {
		t.Errorf("isolated samples gave a wait of %s or a probe", wait)
	}
	for range waitSampleCount / 2 {
		sensor.addSample(true)
	}
	if sensor.waits.ComputeMean() == 0 || !sensor.claimProbe(onLeader) || sensor.claimProbe(onLeader) {
		t.Error("a lasting wait did not give a wait time and exactly one probe")
	}
	var followerSensor diskSensor
	onFollower := &placement.Assessment{Self: &placement.Member{IsVoter: true}, Leader: leader}
	wasClaimedEarly := followerSensor.claimProbe(onFollower)
	if leader.DiskProbeTime = probeTimeout; wasClaimedEarly || !followerSensor.claimProbe(onFollower) {
		t.Error("a follower must probe once its leader has a result, and not before")
	}
}
