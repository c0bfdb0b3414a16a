package scheduler

import (
	"fmt"
	"math"
	"os"
	"runtime"

	"github.com/petermattis/goid"

	"quorate/internal/platform/cgroup"
)

// Package goid assumes the runtime's layout for every later release of Go. A wrong ID would give one goroutine another's task.
func init() {
	var stack [64]byte
	if expected := goid.ExtractGID(stack[:runtime.Stack(stack[:], false)]); goid.Get() != expected {
		panic(fmt.Sprintf("goid.Get returns %d for goroutine %d under %s; build with the Go version in go.mod", goid.Get(), expected, runtime.Version()))
	}
}

// countProcessors is runtime.GOMAXPROCS, but also follows the quota of an ancestor cgroup. Like the runtime, it keeps at least 2.
func countProcessors() int {
	if os.Getenv("GOMAXPROCS") != "" {
		return runtime.GOMAXPROCS(0)
	}
	return int(min(float64(runtime.GOMAXPROCS(0)), max(math.Ceil(cgroup.ReadLimits().ProcessorQuota), 2)))
}
