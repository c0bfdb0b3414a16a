package scheduler

// IsShortClientTask reports whether the caller is a task of PriorityClient that has not released its worker.
func IsShortClientTask() bool {
	t := getCurrentTask()
	return t != nil && t.priority == PriorityClient && t.worker.state.Load() != workerLeft
}
