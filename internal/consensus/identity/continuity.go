package identity

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
)

// ContinuityResult says what a starting process could prove about its disk.
type ContinuityResult string

// The continuity results.
const (
	// ContinuityEmpty: the disk has no Raft state. The process starts a new lineage.
	ContinuityEmpty ContinuityResult = "empty"
	// ContinuityContinued: the token proves that the disk lost nothing. The process keeps the incarnation.
	ContinuityContinued ContinuityResult = "continued"
	// ContinuityExtended: nothing proves or disproves a loss. The process appends a new incarnation.
	ContinuityExtended ContinuityResult = "extended"
	// ContinuityEscrowed: only witnesses can prove that the disk lost nothing. The process writes nothing, runs
	// under a temporary incarnation and asks them.
	ContinuityEscrowed ContinuityResult = "escrowed"
	// ContinuityErased: the disk lost state. The process starts a new lineage and keeps what is readable.
	ContinuityErased ContinuityResult = "erased"
)

// MaxLineageLength bounds Store.Lineage.
const MaxLineageLength = 64

type decision struct {
	verdict ContinuityResult
	reason  string
}

func newDecision(verdict ContinuityResult, format string, arguments ...any) decision {
	return decision{verdict, fmt.Sprintf(format, arguments...)}
}

// evaluateDisk returns the zero decision if the disk is consistent with itself.
func (d diskState) evaluateDisk() decision {
	sequence := d.log.Position.Sequence
	switch {
	case d.record != nil && len(d.record.lineage) == 0:
		return decision{ContinuityErased, d.record.erasureReason}
	case d.log.Damage != nil:
		return decision{ContinuityErased, d.log.Damage.Error()}
	case d.isRecordCorrupt:
		return decision{ContinuityErased, "the identity file has an invalid checksum"}
	case d.record == nil && sequence <= 1: // Group 1 is the empty state that creates a log.
		return decision{ContinuityEmpty, "the data directory has no Raft state"}
	case d.record == nil:
		return decision{ContinuityErased, "the identity file is missing"}
	case sequence == 0:
		return decision{ContinuityErased, "the log is missing"}
	case d.log.ID() != d.record.logID:
		return decision{ContinuityErased, "the log and the identity file come from different disks"}
	case sequence < d.record.logSequence:
		return newDecision(ContinuityErased, "the log is older than the identity file: it ends at group %d, expected at least %d",
			sequence, d.record.logSequence)
	case d.positionFile.incarnation == d.record.lineage[0] && sequence < d.positionFile.position.Sequence:
		return newDecision(ContinuityErased, "the log lost its tail: it ends at group %d, but group %d was durable",
			sequence, d.positionFile.position.Sequence)
	}
	return decision{}
}

// pruneLineage leaves room for one more incarnation. It keeps the first, which names the token. It drops
// the newest if that never wrote to the log, so a restart loop cannot displace the one that the view
// names; otherwise it drops the oldest.
func (d diskState) pruneLineage() membership.Lineage {
	lineage := d.record.lineage
	switch {
	case len(lineage) < MaxLineageLength:
		return lineage
	case d.isIncarnationUnused():
		return lineage[:len(lineage)-1]
	}
	return slices.Delete(lineage, 1, 2)
}

// isIncarnationUnused reports whether the current incarnation has written nothing to the log.
func (d diskState) isIncarnationUnused() bool { return d.record.logSequence == d.log.Position.Sequence }
