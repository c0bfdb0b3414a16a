package scheduler

// GetLoad returns the number of tasks that wait for a worker, and the greatest number of workers.
func GetLoad() (readyTaskCount, maxWorkerCount int) {
	p := getPool()
	return int(p.countReadyTasks()), int(p.maxWorkerCount)
}

// HasIdleWorker reports whether a worker is polling, so that a task would start without the wakeup of a thread.
func HasIdleWorker() bool { return sharedPool.searchingCount.Load() > 0 }
