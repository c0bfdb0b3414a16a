package placement

import (
	"fmt"
	"math"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/codec"
)

// Conditions are what a node measures about itself outside consensus.
type Conditions struct {
	// QueueDelay is the root mean square of the time for which a client's request waits for a processor.
	QueueDelay time.Duration
	// LastingQueueDelay is Window.ComputeLastingMean of that time.
	LastingQueueDelay time.Duration
	// DiskWait is the mean time for which a request finds the database waiting for its disk.
	DiskWait time.Duration
	// DiskProbeTime is the time of one step of a recent disk probe, or 0. A leader that has one asks
	// the other voters for theirs.
	DiskProbeTime time.Duration
	// ClientReadP99 and ClientWriteP99 describe the node's own clients, and are 0 without any.
	ClientReadP99, ClientWriteP99 time.Duration
	// UtilizationPercent is the CPU time of the process as a share of ProcessorCount.
	UtilizationPercent, ProcessorCount uint64
	// LossRates has the share of lost packets toward each peer address. A report carries it only within Link.Jitter.
	LossRates map[string]float64
	// CannotLead is set while the node stops or lacks disk space.
	CannotLead bool
	// IsCold is set while the node loads the pages that its clients would need.
	IsCold bool
	// IsInPreferredZone breaks ties between candidates.
	IsInPreferredZone bool
	// HasRunningJob is set while a change of leader would discard long work.
	HasRunningJob bool
}

// Report is the content of a health message.
type Report struct {
	Conditions
	// SyncTime is the mean time of a write to the log, and ApplyLag the mean of raft.Core.GetApplyLag.
	SyncTime, ApplyLag time.Duration
	LogBytesPerSecond  uint64
	// HandoverCount is how often the sender has recently given up the leadership for being slow, and
	// HandoverAge the time since the last. IsSuspended says that it should not lead again yet.
	HandoverCount uint64
	// FutileCount is the number of handovers directly before that one which did not help.
	FutileCount uint64
	HandoverAge time.Duration
	IsSuspended bool
	Links       []Link
	// Only a leader sets the verdicts: the order in which the voters campaign, and those that shed their clients.
	HasVerdicts          bool
	Successors, Shedding []membership.Incarnation
}

func (r *Report) findLink(peer membership.Incarnation) *Link {
	for offset := range r.Links {
		if r.Links[offset].Peer == peer {
			return &r.Links[offset]
		}
	}
	return nil
}

// The lists are part of the wire format. A later release may append fields to a report, which this one ignores.
func (r *Report) listDurations() []*time.Duration {
	return []*time.Duration{
		&r.QueueDelay, &r.DiskWait, &r.DiskProbeTime, &r.ClientReadP99, &r.ClientWriteP99, &r.SyncTime, &r.ApplyLag, &r.HandoverAge,
		&r.LastingQueueDelay,
	}
}

func (r *Report) listCounts() []*uint64 {
	return []*uint64{&r.UtilizationPercent, &r.ProcessorCount, &r.HandoverCount, &r.LogBytesPerSecond, &r.FutileCount}
}

func (r *Report) listFlags() []*bool {
	return []*bool{&r.CannotLead, &r.IsInPreferredZone, &r.HasRunningJob, &r.IsSuspended, &r.HasVerdicts, &r.IsCold}
}

func encodeReport(report *Report) []byte {
	buffer := make([]byte, 0, 256)
	for _, count := range report.listCounts() {
		buffer = codec.AppendUint(buffer, *count)
	}
	for _, duration := range report.listDurations() {
		buffer = appendDuration(buffer, *duration)
	}
	for _, flag := range report.listFlags() {
		buffer = codec.AppendBool(buffer, *flag)
	}
	buffer = codec.AppendUint(buffer, uint64(len(report.Links)))
	for _, link := range report.Links {
		buffer = appendDuration(appendDuration(appendDuration(append(buffer, link.Peer[:]...), link.Minimum), link.Median), link.Jitter)
	}
	return appendIncarnations(appendIncarnations(buffer, report.Successors), report.Shedding)
}

func decodeReport(data []byte) (*Report, error) {
	reader, report := codec.NewReader(data), &Report{}
	for _, count := range report.listCounts() {
		*count = min(reader.ReadUint(), math.MaxInt32)
	}
	for _, duration := range report.listDurations() {
		*duration = readDuration(&reader)
	}
	for _, flag := range report.listFlags() {
		*flag = reader.ReadBool()
	}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		report.Links = append(report.Links, Link{membership.ReadIdentifier(&reader), readDuration(&reader), readDuration(&reader), readDuration(&reader)})
	}
	report.Successors, report.Shedding = readIncarnations(&reader), readIncarnations(&reader)
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode health report: %w", err)
	}
	return report, nil
}

// maxEncodedDuration keeps sums of reported durations far from an overflow.
const maxEncodedDuration = time.Hour

func appendDuration(buffer []byte, duration time.Duration) []byte {
	return codec.AppendUint(buffer, uint64(min(max(duration, 0), maxEncodedDuration).Microseconds()))
}

func readDuration(reader *codec.Reader) time.Duration {
	return time.Duration(min(reader.ReadUint(), uint64(maxEncodedDuration.Microseconds()))) * time.Microsecond
}

func appendIncarnations(buffer []byte, incarnations []membership.Incarnation) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(incarnations)))
	for _, incarnation := range incarnations {
		buffer = append(buffer, incarnation[:]...)
	}
	return buffer
}

func readIncarnations(reader *codec.Reader) (incarnations []membership.Incarnation) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		incarnations = append(incarnations, membership.ReadIdentifier(reader))
	}
	return incarnations
}
