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

// ErrNeedsTransfer refuses a write for which the leader lacks space that another leader may have.
var ErrNeedsTransfer = query.NewError(query.ClassUnavailable, "not executed: the leader's disk is full; retry once a voter with more space leads")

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
	surplusBytes                int64
	chargedBytes                int64 // Since the last Reset.
	needsTransfer               bool  // Since the last Reset.
}

// Reset replaces the budget by a new measurement of the volume of nodeID. surplusBytes is the further
// headroom that another leader may have. It reports whether the old budget returned ErrNeedsTransfer.
func (b *GrowthBudget) Reset(nodeID string, headroomBytes, reserveBytes, surplusBytes int64) (needsTransfer bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.nodeID, b.headroomBytes, b.reserveBytes, b.surplusBytes = nodeID, headroomBytes, reserveBytes, surplusBytes
	needsTransfer, b.needsTransfer, b.chargedBytes = b.needsTransfer, false, 0
	return needsTransfer
}

// AdmitGrowth charges a transaction that enlarges the database by growthBytes, or refuses it with
// query.ClassLimit or ErrNeedsTransfer. It makes no system call, and admits any growthBytes that is not positive.
func (b *GrowthBudget) AdmitGrowth(growthBytes int64) *query.Error {
	return b.AdmitWrite(growthBytes, 0, true)
}

// AdmitWrite charges writtenBytes to a transaction that has already written earlierBytes. Growth must
// leave the reserve free. Other writes, whose old copies are reclaimed later, may use three quarters
// of it. After a refusal the transaction must roll back, and its charges are refunded.
func (b *GrowthBudget) AdmitWrite(writtenBytes, earlierBytes int64, isGrowth bool) *query.Error {
	if isGrowth {
		return b.chargeBytes(writtenBytes, earlierBytes, 0)
	}
	return b.chargeBytes(writtenBytes, earlierBytes, 3)
}

// AdmitCopy charges copiedBytes to a job that moves pages. Such jobs may use a quarter of the reserve, so that
// they never cause the refusal of an update or a delete.
func (b *GrowthBudget) AdmitCopy(copiedBytes int64) *query.Error {
	return b.chargeBytes(copiedBytes, 0, 1)
}

func (b *GrowthBudget) chargeBytes(writtenBytes, earlierBytes, reserveQuarters int64) *query.Error {
	if b == nil || writtenBytes <= 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	availableBytes := b.headroomBytes + b.reserveBytes*reserveQuarters/4
	// A measurement during a long transaction includes its pages, but not yet its log entries.
	requiredBytes := max(b.chargedBytes, earlierBytes) + copiesPerByte*writtenBytes
	if b.nodeID == "" || requiredBytes <= availableBytes {
		b.chargedBytes += copiesPerByte * writtenBytes
		return nil
	}
	b.chargedBytes = max(0, b.chargedBytes-copiesPerByte*earlierBytes)
	// The factor 2 excludes a surplus that the transaction's own pages have caused, as they would on any leader.
	if b.surplusBytes > 0 && 2*copiesPerByte*(earlierBytes+writtenBytes) <= availableBytes+b.surplusBytes {
		b.needsTransfer = true
		return ErrNeedsTransfer
	}
	return newFullError("disk is full: node %s has room for %d KiB of this kind of write; delete rows in small transactions or grow the volume",
		b.nodeID, max(availableBytes, 0)/copiesPerByte>>10)
}
