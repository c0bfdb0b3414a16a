package job

import (
	"time"

	"quorate/internal/storage/pagestore"
)

// spaceTimeout limits the wait of one step for checkpoints to reclaim the old copies of moved pages.
const spaceTimeout = 15 * time.Second

// waitForSpace charges the disk budget for copies of pageCount pages. It must not run in a step.
func (j *job) waitForSpace(pageCount int) error {
	for deadline := time.Now().Add(spaceTimeout); ; {
		refusal := j.epoch.Options.GrowthBudget.AdmitCopy(int64(pageCount) * pagestore.PageSize)
		if refusal == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return refusal
		}
		progress := j.getStatus().Progress
		j.reportProgress(phase{"waiting for disk space", progress, progress}, 0, 0)
		if err := j.sleep(pollInterval); err != nil {
			return err
		}
	}
}
