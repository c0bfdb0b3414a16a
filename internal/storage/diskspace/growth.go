package diskspace

import (
	"fmt"
	"sync"

	"quorate/internal/query"
)

const (
	// copiesPerByte counts the log entry and the checkpoint, which both hold new data for a while.
	copiesPerByte = 2
	// codeFull is SQLITE_FULL, which the PostgreSQL protocol reports as disk_full.
	codeFull = 13
)

func newFullError(format string, arguments ...any) *query.Error {
	return &query.Error{Class: query.ClassLimit, SQLiteCode: codeFull, Message: fmt.Sprintf(format, arguments...)}
}

// IsFullError reports whether failure is a refusal for lack of space, after which a retry may succeed.
func IsFullError(failure *query.Error) bool {
	return failure.Class == query.ClassLimit && failure.SQLiteCode == codeFull
}

// GrowthBudget admits the writes for which the leader and a quorum have space. It is safe for concurrent use. A nil
// budget, and one before its first Reset, admits every write.
type GrowthBudget struct {
	mutex                       sync.Mutex
	nodeID                      string // The voter whose headroom is the limit. Empty before the first Reset.
	headroomBytes, reserveBytes int64
	chargedBytes                int64 // Since the last Reset.
}

// Reset replaces the budget by a new measurement of the volume of nodeID.
func (b *GrowthBudget) Reset(nodeID string, headroomBytes, reserveBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.nodeID, b.headroomBytes, b.reserveBytes, b.chargedBytes = nodeID, headroomBytes, reserveBytes, 0
}

// AdmitGrowth charges a transaction that enlarges the database by growthBytes, or refuses it with
// query.ClassLimit. It makes no system call, and admits any growthBytes that is not positive.
func (b *GrowthBudget) AdmitGrowth(growthBytes int64) *query.Error {
	return b.AdmitWrite(growthBytes, 0, true)
}

// AdmitWrite charges writtenBytes to a transaction that has already written earlierBytes. Growth must
// leave the reserve free. Other writes, whose old copies are reclaimed later, may use three quarters
// of it. After a refusal the transaction must roll back, and its charges are refunded.
func (b *GrowthBudget) AdmitWrite(writtenBytes, earlierBytes int64, isGrowth bool) *query.Error {
	if b == nil || writtenBytes <= 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	availableBytes := b.headroomBytes
	if !isGrowth {
		availableBytes += b.reserveBytes * 3 / 4
	}
	// A measurement during a long transaction includes its pages, but not yet its log entries.
	requiredBytes := max(b.chargedBytes, earlierBytes) + copiesPerByte*writtenBytes
	if b.nodeID == "" || requiredBytes <= availableBytes {
		b.chargedBytes += copiesPerByte * writtenBytes
		return nil
	}
	b.chargedBytes = max(0, b.chargedBytes-copiesPerByte*earlierBytes)
	return newFullError("disk is full: node %s has room for %d KiB of this kind of write; delete rows in small transactions or grow the volume",
		b.nodeID, max(availableBytes, 0)/copiesPerByte>>10)
}
