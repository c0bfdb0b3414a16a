package simulator

import (
	"fmt"
	"time"
)

// ViolationKind names the check that failed.
type ViolationKind string

// The checks.
const (
	ViolationLostCommit     ViolationKind = "lost commit"
	ViolationTwoLeaders     ViolationKind = "two leaders"
	ViolationStaleRead      ViolationKind = "stale read"
	ViolationDirtyRead      ViolationKind = "dirty read"
	ViolationWrongOutcome   ViolationKind = "wrong outcome"
	ViolationDivergence     ViolationKind = "divergence"
	ViolationFalseQuorum    ViolationKind = "false quorum"
	ViolationIdentity       ViolationKind = "identity"
	ViolationUnsyncedVote   ViolationKind = "unsynced vote"
	ViolationViewChange     ViolationKind = "invalid view change"
	ViolationEarlyPromotion ViolationKind = "early promotion"
	ViolationNoRecovery     ViolationKind = "no recovery"
	ViolationNoProgress     ViolationKind = "no progress"
	ViolationInternalError  ViolationKind = "internal error"
)

// Violation is the first failed check of a run.
type Violation struct {
	Kind   ViolationKind
	At     time.Duration
	Detail string
}

func (v *Violation) String() string { return fmt.Sprintf("%s at %s: %s", v.Kind, v.At, v.Detail) }

// Statistics counts what runs exercised.
type Statistics struct {
	EventCount, FaultCount, DiskLossCount              int
	ReadCount, FollowerReadCount                       int
	CommitCount, ViewChangeCount                       int
	ElectionCount, ColdStartCount                      int
	SnapshotCount, AdoptionCount, BeyondBudgetRunCount int
	DiscardedWriteCount                                int // Executed, and then reported as not committed.
	ShutdownRecordCount, RedemptionCount               int
	SimulatedTime                                      time.Duration
}

// Add adds other to s.
func (s *Statistics) Add(other Statistics) {
	s.DiscardedWriteCount += other.DiscardedWriteCount
	s.EventCount += other.EventCount
	s.FaultCount += other.FaultCount
	s.DiskLossCount += other.DiskLossCount
	s.CommitCount += other.CommitCount
	s.ReadCount += other.ReadCount
	s.FollowerReadCount += other.FollowerReadCount
	s.ViewChangeCount += other.ViewChangeCount
	s.ElectionCount += other.ElectionCount
	s.ColdStartCount += other.ColdStartCount
	s.SnapshotCount += other.SnapshotCount
	s.AdoptionCount += other.AdoptionCount
	s.BeyondBudgetRunCount += other.BeyondBudgetRunCount
	s.ShutdownRecordCount += other.ShutdownRecordCount
	s.RedemptionCount += other.RedemptionCount
	s.SimulatedTime += other.SimulatedTime
}

// Result is the outcome of one seed.
type Result struct {
	Seed       uint64
	Statistics Statistics
	// Violation is nil if every check passed.
	Violation *Violation
}
