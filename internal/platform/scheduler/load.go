package scheduler

// GetLoad returns the number of tasks that wait for a worker, and the greatest number of workers.
func GetLoad() (readyTaskCount, maxWorkerCount int) {
	p := getPool()
	return int(p.countReadyTasks()), int(p.maxWorkerCount)
}
