package identity

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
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

// evaluateToken compares a consistent disk with its token.
func (d diskState) evaluateToken(token *tokenFile, isEvicted bool, bootHash uint64) decision {
	lineage, expected := d.record.lineage, token.state.position
	hash, isFound := d.log.FindHash(expected.Sequence)
	switch {
	case token.isEmpty && isEvicted:
		return newDecision(ContinuityErased, "at least %d other disks have served this node ID on this host since this one", maxTokenCount)
	case token.isEmpty:
		return decision{ContinuityExtended, "there is no continuity token: the host rebooted, or the disk moved to this host"}
	case token.state == tokenState{}:
		return decision{ContinuityErased, "both slots of the continuity token have an invalid checksum"}
	case token.state.bootHash != bootHash:
		return decision{ContinuityExtended, "the continuity token has another boot ID"}
	case !slices.Contains(lineage, token.state.incarnation):
		if len(lineage) >= MaxLineageLength && d.mayHavePruned(token.state) {
			return newDecision(ContinuityExtended, "the disk contains the state of incarnation %s, which its full lineage no longer lists",
				token.state.incarnation)
		}
		return newDecision(ContinuityErased, "the disk is an outdated copy: its lineage lacks the continuity token's incarnation %s",
			token.state.incarnation)
	case expected.Sequence > d.log.Position.Sequence:
		return newDecision(ContinuityErased,
			"the disk was rolled back or lost its tail: the log ends at group %d, the continuity token is at group %d",
			d.log.Position.Sequence, expected.Sequence)
	case expected.Sequence > d.findEndSequence(slices.Index(lineage, token.state.incarnation)), isFound && hash != expected.Hash:
		return newDecision(ContinuityErased, "the disk has another history than the continuity token at group %d", expected.Sequence)
	case token.state.incarnation != lineage[len(lineage)-1]:
		return newDecision(ContinuityExtended, "the disk ran elsewhere after incarnation %s ran on this host", token.state.incarnation)
	case !isFound:
		return newDecision(ContinuityExtended, "the continuity token is at group %d, before the newest log segment", expected.Sequence)
	case token.state.isEscrowed && !mutation.IsEnabled(mutation.TrustEscrowedToken):
		return decision{ContinuityExtended, "the continuity token is escrowed, and the witnesses did not confirm this disk"}
	}
	return decision{ContinuityContinued, "the disk contains the continuity token's state"}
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

// mayHavePruned reports whether pruneLineage may have removed the incarnation of token from a full lineage of this
// disk: the log has the token's position, and the disk's last incarnation started at or after it.
func (d diskState) mayHavePruned(token tokenState) bool {
	hash, isFound := d.log.FindHash(token.position.Sequence)
	return isFound && hash == token.position.Hash && token.incarnation != membership.Incarnation{} &&
		d.record.logSequence >= token.position.Sequence
}

// isIncarnationUnused reports whether the current incarnation has written nothing to the log.
func (d diskState) isIncarnationUnused() bool { return d.record.logSequence == d.log.Position.Sequence }
