package descriptor

import (
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Budget limits the descriptors whose number depends on clients and peers. It leaves at least an eighth
// of RLIMIT_NOFILE to new storage files and to connections between members, which must not fail.
type Budget struct {
	// ClientConnectionCount covers all protocols together.
	ClientConnectionCount int
	// SurplusConnectionCount further connections for each protocol receive a refusal or carry a probe.
	SurplusConnectionCount int
	// PeerHandshakeCount connections may be unidentified. Each has two descriptors: see CloseFirstOnExit.
	PeerHandshakeCount int
	TemporaryFileCount int
}

var storageFileCount atomic.Int64

// ClientConnectionCount counts the open client connections of all protocols.
var ClientConnectionCount atomic.Int64

// ExceedsClientBudget reports whether more client connections are open than RLIMIT_NOFILE has room for.
func ExceedsClientBudget() bool {
	return ClientConnectionCount.Load() > int64(GetBudget().ClientConnectionCount)
}

// GetLimit returns RLIMIT_NOFILE, which the Go runtime raises to its hard limit at start.
var GetLimit = sync.OnceValue(func() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an invalid resource or address.
	return int(min(limit.Cur, math.MaxInt32))
})

// SetStorageFileCount excludes the open files of the log and the page store from the budget.
func SetStorageFileCount(fileCount int64) { storageFileCount.Store(fileCount) }

// GetBudget returns the current budget of this process.
func GetBudget() Budget {
	totalCount := GetLimit() - int(storageFileCount.Load())
	return Budget{
		ClientConnectionCount: totalCount * 5 / 8, SurplusConnectionCount: min(max(totalCount/32, 1), 256),
		PeerHandshakeCount: min(max(totalCount/16, 1), 512), TemporaryFileCount: totalCount / 16,
	}
}
