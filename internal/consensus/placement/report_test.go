package placement

import (
	"reflect"
	"testing"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

func newExampleReport() *Report {
	const unit = time.Microsecond
	return &Report{
		Conditions: Conditions{
			QueueDelay: unit, LastingQueueDelay: 21 * unit, DiskWait: 2 * unit, DiskProbeTime: 3 * unit, ClientReadP99: 4 * unit, ClientWriteP99: 5 * unit,
			UtilizationPercent: 6, ProcessorCount: 7, CannotLead: true, IsCold: true, IsInPreferredZone: true, HasRunningJob: true,
		},
		SyncTime: 8 * unit, ApplyLag: 9 * unit, LogBytesPerSecond: 19, FutileCount: 20, HandoverCount: 10, HandoverAge: 11 * unit, IsSuspended: true,
		Links:       []Link{{membership.Incarnation{12}, 13 * unit, 14 * unit, 15 * unit}},
		HasVerdicts: true, Successors: []membership.Incarnation{{16}, {17}}, Shedding: []membership.Incarnation{{18}},
	}
}

func TestReportEncodingKeepsEveryFieldAndIgnoresLaterOnes(t *testing.T) {
	expected := newExampleReport()
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Report]()) {
		if reflect.ValueOf(*expected).FieldByIndex(field.Index).IsZero() && field.Name != "LossRates" {
			t.Errorf("the example does not cover field %s", field.Name)
		}
	}
	data := encodeReport(expected)
	if actual, err := decodeReport(append(data, 1, 2)); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("report = %+v, %v; expected %+v", actual, err, expected)
	}
	for length := range data {
		if _, err := decodeReport(data[:length]); err == nil {
			t.Errorf("a report that was cut after %d of %d bytes was accepted", length, len(data))
		}
	}
}

func FuzzDecodeReport(f *testing.F) {
	f.Add(encodeReport(newExampleReport()))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := decodeReport(data)
		if err != nil {
			return
		}
		if actual, err := decodeReport(encodeReport(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("report = %+v, %v; expected %+v", actual, err, expected)
		}
	})
}

// measureLink sends one message for each of roundTrips. A negative one gets no reply.
func measureLink(roundTrips ...time.Duration) (meter *linkMeter, now time.Duration) {
	meter = &linkMeter{}
	for round, roundTrip := range roundTrips {
		now += Interval
		if meter.recordProbe(now, raft.Round(round)); roundTrip >= 0 {
			meter.recordReply(now+roundTrip, raft.Round(round))
		}
	}
	return meter, now + Interval
}

func TestLinkSeparatesDistanceFromJitter(t *testing.T) {
	const unit = time.Millisecond
	meter, now := measureLink(9*unit, 10*unit, 70*unit, 10*unit)
	if actual, expected := meter.summarize(now, membership.Incarnation{}, 0), (Link{Minimum: 9 * unit, Median: 10 * unit, Jitter: 30 * unit}); actual != expected {
		t.Errorf("link = %+v, expected %+v", actual, expected)
	}
	if actual := meter.summarize(now, membership.Incarnation{}, 0.25).Jitter; actual != retransmissionTimeout/2 {
		t.Errorf("jitter = %s with a quarter of the packets lost, expected %s", actual, retransmissionTimeout/2)
	}
}

func TestLinkForgetsAnOutage(t *testing.T) {
	const unit = time.Millisecond
	roundTrips := []time.Duration{unit, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1}
	if meter, now := measureLink(roundTrips...); meter.isConnected(now) {
		t.Error("the link is connected after 11 messages without a reply")
	}
	meter, now := measureLink(append(roundTrips, unit)...)
	if actual := meter.summarize(now+MaxSample, membership.Incarnation{}, 0); !meter.isConnected(now) || actual != (Link{Minimum: unit, Median: unit}) {
		t.Errorf("link = %+v after the outage, expected only its last round trip", actual)
	}
}
