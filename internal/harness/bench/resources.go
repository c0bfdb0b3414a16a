package bench

import (
	"cmp"
	"context"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"quorate/api"
)

const (
	sectorBytes = 512
	megabyte    = 1e6
)

// Usage is the use of this machine during one period. CPU time is in seconds per second.
type Usage struct {
	MachineCores float64 `json:"machine_cores"`
	// StolenCores is the time in which a hypervisor did not run a processor that had work.
	StolenCores float64 `json:"stolen_cores"`
	// LeaderCores and FollowerCores, the mean of the other ready voters, are 0 for PostgreSQL.
	LeaderCores   float64 `json:"leader_cores"`
	FollowerCores float64 `json:"follower_cores"`
	// BenchCores covers this whole process.
	BenchCores float64 `json:"bench_cores"`
	// The disk figures are those of the block device that holds the data directory, or 0 if there is none.
	DiskWriteRate   float64 `json:"disk_write_mb_per_second"`
	DiskReadRate    float64 `json:"disk_read_mb_per_second"`
	DiskUtilization float64 `json:"disk_utilization"`
}

// NodeUsage covers all processes that ran as one node.
type NodeUsage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// PeakRSSBytes is the largest of the samples during the measurement. LifetimePeakRSSBytes is
	// the kernel's high-water mark, which includes loading. It is 0 for a node on another machine.
	PeakRSSBytes         uint64 `json:"peak_rss_bytes"`
	LifetimePeakRSSBytes uint64 `json:"lifetime_peak_rss_bytes"`
}

// Resources is the use of this machine during a measurement, sampled once per second.
type Resources struct {
	Usage
	// TermCount is the number of elections, won or not: the Raft terms that began during the measurement.
	TermCount uint64               `json:"new_terms"`
	Nodes     map[string]NodeUsage `json:"nodes,omitempty"`
	Timeline  []Usage              `json:"timeline,omitempty"`
}

// usageTotals holds cumulative values in the fields of Usage.
type usageTotals struct {
	Usage
	time time.Time
}

func (t usageTotals) getRatesSince(previous usageTotals) Usage {
	seconds := t.time.Sub(previous.time).Seconds()
	return Usage{
		MachineCores: (t.MachineCores - previous.MachineCores) / seconds, LeaderCores: (t.LeaderCores - previous.LeaderCores) / seconds,
		StolenCores:     (t.StolenCores - previous.StolenCores) / seconds,
		FollowerCores:   (t.FollowerCores - previous.FollowerCores) / seconds,
		BenchCores:      (t.BenchCores - previous.BenchCores) / seconds,
		DiskUtilization: (t.DiskUtilization - previous.DiskUtilization) / seconds,
		DiskWriteRate:   (t.DiskWriteRate - previous.DiskWriteRate) / seconds,
		DiskReadRate:    (t.DiskReadRate - previous.DiskReadRate) / seconds,
	}
}

// resourceMonitor reads /proc. It skips what it cannot read, because processes exit at any time.
type resourceMonitor struct {
	*system
	nodes                                map[string]NodeUsage
	processSeconds                       map[string]float64 // By processSample.identity.
	leaderCPUSeconds, followerCPUSeconds float64
	term                                 uint64
}

// monitorResources samples until ctx ends.
func (s *session) monitorResources(ctx context.Context) Resources {
	monitor := resourceMonitor{system: s.system, nodes: map[string]NodeUsage{}, processSeconds: map[string]float64{}}
	first := monitor.readTotals()
	clear(monitor.nodes)
	resources, previous, firstTerm := Resources{Nodes: monitor.nodes}, first, monitor.term
	for end := time.Second; s.load.WaitUntil(ctx, end) == nil; end += time.Second {
		current := monitor.readTotals()
		resources.Timeline, previous = append(resources.Timeline, current.getRatesSince(previous)), current
	}
	resources.Usage = monitor.readTotals().getRatesSince(first)
	resources.TermCount = monitor.term - firstTerm
	return resources
}

func (m *resourceMonitor) readTotals() usageTotals {
	if m.tracker != nil {
		m.sampleNodes()
	}
	totals := usageTotals{Usage: readDiskTotals(cmp.Or(m.options.Cluster.Directory, os.TempDir())), time: time.Now()}
	totals.LeaderCores, totals.FollowerCores = m.leaderCPUSeconds, m.followerCPUSeconds
	totals.MachineCores, totals.StolenCores = readMachineCPUSeconds()
	totals.BenchCores, _, _ = readProcess(os.Getpid())
	return totals
}

func (m *resourceMonitor) sampleNodes() {
	leaderStatus := m.tracker.getLeaderStatus()
	m.term = leaderStatus.Term
	increases := map[string]float64{}
	for nodeID, sample := range m.sampleProcesses() {
		increases[nodeID] = sample.CPUSeconds - m.processSeconds[sample.identity]
		m.processSeconds[sample.identity] = sample.CPUSeconds
		usage := m.nodes[nodeID]
		m.nodes[nodeID] = NodeUsage{
			CPUSeconds: usage.CPUSeconds + increases[nodeID], PeakRSSBytes: max(usage.PeakRSSBytes, sample.PeakRSSBytes),
			LifetimePeakRSSBytes: max(usage.LifetimePeakRSSBytes, sample.LifetimePeakRSSBytes),
		}
	}
	m.leaderCPUSeconds += increases[leaderStatus.NodeID]
	followers := slices.DeleteFunc(m.tracker.listReadyVoters(), func(voter api.MemberStatus) bool {
		return voter.NodeID == leaderStatus.NodeID
	})
	for _, follower := range followers {
		m.followerCPUSeconds += increases[follower.NodeID] / float64(len(followers))
	}
}

func readProcess(processID int) (cpuSeconds float64, status procfs.ProcStatus, err error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return 0, status, err
	}
	statistics, statisticsError := process.Stat()
	status, err = process.NewStatus()
	return statistics.CPUTime(), status, cmp.Or(statisticsError, err)
}

func readMachineCPUSeconds() (used, stolen float64) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	statistics, _ := filesystem.Stat()
	cpu := statistics.CPUTotal
	return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, cpu.Steal
}

func readDiskTotals(directory string) (totals Usage) {
	var file unix.Stat_t
	filesystem, err := blockdevice.NewDefaultFS()
	if err != nil || unix.Stat(directory, &file) != nil {
		return totals
	}
	disks, _ := filesystem.ProcDiskstats()
	for _, disk := range disks {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == file.Dev {
			totals.DiskWriteRate, totals.DiskReadRate = float64(disk.WriteSectors)*sectorBytes/megabyte,
				float64(disk.ReadSectors)*sectorBytes/megabyte
			totals.DiskUtilization = float64(disk.IOsTotalTicks) / 1000
		}
	}
	return totals
}
