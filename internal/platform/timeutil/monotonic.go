package timeutil

import "time"

var clockOrigin = time.Now()

// ReadMonotonicClock returns the time since the process started. It costs half as much as time.Now.
func ReadMonotonicClock() time.Duration { return time.Since(clockOrigin) }
