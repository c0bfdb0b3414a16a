package node

import (
	"path/filepath"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/node/health"
	"quorate/internal/node/statemachine"
)

// minProtectedJobAge is the work from which a job is worth a slower change of leader.
const minProtectedJobAge = time.Second

func (n *Node) newHealthService() *health.Service {
	return health.New(health.Config{
		Replicator: n.replicator, Transport: n.transport, Traffic: &n.traffic, Logger: n.config.Logger, IsEnabled: n.UsesRelease060,
		DiskProbePath:     filepath.Join(statemachine.GetTemporaryDirectory(n.config.DataDirectory), "disk-probe.tmp"),
		IsInPreferredZone: n.config.PreferredLeaderZone != "" && n.config.PreferredLeaderZone == n.config.Addresses.Zone,
		IsCold:            n.machine.IsCold,
		IsWaitingForDisk: func() bool {
			_, isWaiting := n.machine.Store.GetWriterWait()
			return isWaiting
		},
		CanLead: func() bool {
			disk := n.disks.status.Load()
			return !n.hasResigned.Load() && disk.HeadroomBytes >= computeSpaceMargin(disk) && !n.machine.Store.IsWaitingForSpace()
		},
		HasRunningJob: func() bool {
			jobs, _ := n.ListLocalJobs() // It fails only on a leader without a writer, which has no job.
			return slices.ContainsFunc(jobs, func(job api.Job) bool {
				return job.Kind != api.JobBatched && job.Kind != api.JobCleanup && time.Since(job.StartedAt) >= minProtectedJobAge
			})
		},
	})
}

// IsSheddingClients is health.Service.IsSheddingClients.
func (n *Node) IsSheddingClients() bool { return n.health.IsSheddingClients() }
