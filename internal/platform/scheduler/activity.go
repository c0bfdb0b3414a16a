package scheduler

import "time"

// GetActivityTime returns the monotonic time at which a task last started, or 0. Bulk work can tell from it whether
// requests compete for the processors.
func GetActivityTime() time.Duration { return time.Duration(sharedPool.activityTime.Load()) }
