package descriptor

import (
	"math"

	"golang.org/x/sys/unix"
)

// Budget divides RLIMIT_NOFILE among the descriptors whose number depends on clients and peers. The
// remaining quarter is for the log, the page store and outgoing connections, whose open calls must not fail.
type Budget struct {
	// ClientConnectionCount is the limit for each of the two client listeners.
	ClientConnectionCount int
	PeerConnectionCount   int
	TemporaryFileCount    int
}

// GetBudget returns the budget of this process. The Go runtime has raised its soft limit to the hard one.
func GetBudget() Budget {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource or address.
	totalCount := int(min(limit.Cur, math.MaxInt32))
	// A peer connection has two descriptors: see CloseFirstOnExit.
	return Budget{ClientConnectionCount: totalCount * 9 / 32, PeerConnectionCount: totalCount / 16, TemporaryFileCount: totalCount / 16}
}
