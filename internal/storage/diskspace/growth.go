package diskspace

import (
	"fmt"
	"sync"

	"quorate/internal/sql/query"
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

// GrowthBudget admits writes that enlarge the database. It is safe for concurrent use. A nil budget,
// and one before its first Reset, admits every write.
type GrowthBudget struct {
	mutex         sync.Mutex
	nodeID        string // The voter with the least headroom. Empty before the first Reset.
	headroomBytes int64
}

// Reset replaces the budget by headroomBytes, which was measured on nodeID.
func (b *GrowthBudget) Reset(nodeID string, headroomBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.nodeID, b.headroomBytes = nodeID, headroomBytes
}

// AdmitGrowth charges a transaction that enlarges the database by growthBytes, or refuses it with
// query.ClassLimit. It makes no system call, and admits any growthBytes that is not positive.
func (b *GrowthBudget) AdmitGrowth(growthBytes int64) *query.Error {
	if b == nil || growthBytes <= 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	requiredBytes := copiesPerByte * growthBytes
	if b.nodeID != "" && requiredBytes > b.headroomBytes {
		return newFullError("disk is full: the write needs %d KiB, and node %s has %d KiB above its reserve; delete rows or grow the volume",
			requiredBytes>>10, b.nodeID, max(b.headroomBytes, 0)>>10)
	}
	b.headroomBytes -= requiredBytes
	return nil
}
