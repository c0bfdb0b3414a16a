// Package mutation names the protocol rules that a test can switch off, to prove that the checks
// notice. Without the build tag "mutation", IsEnabled is constant false and the compiler removes
// every mutated branch.
package mutation

// Mutation names the removal of one rule.
type Mutation string

// Mutations of the safety rules.
const (
	SkipJointView              Mutation = "skip-joint-view"
	ChangeBeforeTermCommit     Mutation = "change-before-term-commit"
	SkipClusterCheck           Mutation = "skip-cluster-check"
	SkipRecipientCheck         Mutation = "skip-recipient-check"
	CountVotesByNodeID         Mutation = "count-votes-by-node-id"
	CountMatchesByNodeID       Mutation = "count-matches-by-node-id"
	CountLearners              Mutation = "count-learners"
	IgnoreToken                Mutation = "ignore-token"
	KeepLineageAfterRollback   Mutation = "keep-lineage-after-rollback"
	ForgetVoteAtStart          Mutation = "forget-vote-at-start"
	SendBeforeSync             Mutation = "send-before-sync"
	AcknowledgeBeforeSync      Mutation = "acknowledge-before-sync"
	VoteForOlderLog            Mutation = "vote-for-older-log"
	CommitOlderTerm            Mutation = "commit-older-term"
	ColdWithoutAllSlots        Mutation = "cold-without-all-slots"
	ColdWithoutIntactMajority  Mutation = "cold-without-intact-majority"
	ColdCommitOnMajority       Mutation = "cold-commit-on-majority"
	ColdWithOneSlot            Mutation = "cold-with-one-slot"
	BootstrapWithoutRequest    Mutation = "bootstrap-without-request"
	IgnoreVetoes               Mutation = "ignore-vetoes"
	UnpinnedRoster             Mutation = "unpinned-roster"
	MismatchedCampaigns        Mutation = "mismatched-campaigns"
	ServeBeforeTermCommit      Mutation = "serve-before-term-commit"
	ServeWithoutRow            Mutation = "serve-without-row"
	SkipRollbackCheck          Mutation = "skip-rollback-check"
	RevertInheritedView        Mutation = "revert-inherited-view"
	PromoteWithoutCatchUp      Mutation = "promote-without-catch-up"
	BindWithoutDatabase        Mutation = "bind-without-database"
	CountVotersWithoutDatabase Mutation = "count-voters-without-database"
)

// Mutations of the rules for reads. The last three affect only liveness.
const (
	ReadWithOldRound            Mutation = "read-with-old-round"
	ConfirmFollowerWithOldRound Mutation = "confirm-follower-with-old-round"
	ConfirmReadForNonVoter      Mutation = "confirm-read-for-non-voter"
	ConfirmReadForAnyReplica    Mutation = "confirm-read-for-any-replica"
	StreamToAnyLearner          Mutation = "stream-to-any-learner"
	RepairFromAnyTimeline       Mutation = "repair-from-any-timeline"
	ReadOnNonVoter              Mutation = "read-on-non-voter"
	ReadOnLeaderBeforeApply     Mutation = "read-on-leader-before-apply"
	ReadOnFollowerBeforeApply   Mutation = "read-on-follower-before-apply"
	ReadUnusableDatabase        Mutation = "read-unusable-database"
	AcceptAnyReadReply          Mutation = "accept-any-read-reply"
	ReuseReadRequestNumbers     Mutation = "reuse-read-request-numbers"
	SkipTermQuorum              Mutation = "skip-term-quorum"
	SkipQuorumViewCheck         Mutation = "skip-quorum-view-check"
	AcceptAnyTermReply          Mutation = "accept-any-term-reply"
	IgnoreLaterTermInReply      Mutation = "ignore-later-term-in-reply"
	CountTermsByNodeID          Mutation = "count-terms-by-node-id"
	SkipReadFallback            Mutation = "skip-read-fallback"
	HoldReadsWhileLagging       Mutation = "hold-reads-while-lagging"
	HoldReadsWithoutLeader      Mutation = "hold-reads-without-leader"
)

// Mutations of the rules of package pipeline.
const (
	ExecuteBeforeEarlierTerms Mutation = "execute-before-earlier-terms"
	PublishBeforeCommit       Mutation = "publish-before-commit"
	AnswerBeforeCommit        Mutation = "answer-before-commit"
	RefuseBeforeLaterTerm     Mutation = "refuse-before-later-term"
	KeepSealedAfterTerm       Mutation = "keep-sealed-after-term"
	PublishUnfinishedChange   Mutation = "publish-unfinished-change"
	KeepUnfinishedChange      Mutation = "keep-unfinished-change"
)

// Mutations of the liveness rules.
const (
	LeadWithoutQuorum    Mutation = "lead-without-quorum"
	LeadAsDuplicate      Mutation = "lead-as-duplicate"
	EvictLiveIncumbent   Mutation = "evict-live-incumbent"
	SkipSuccessorProbe   Mutation = "skip-successor-probe"
	IgnoreReportedLeader Mutation = "ignore-reported-leader"
	ElectImpairedAtOnce  Mutation = "elect-impaired-at-once"
	LeadWhileStalled     Mutation = "lead-while-stalled"
	SkipViewConfirmation Mutation = "skip-view-confirmation"
	KeepJointView        Mutation = "keep-joint-view"
	SkipLogAdoption      Mutation = "skip-log-adoption"
)

// Mutations of the token escrow's safety rules.
const (
	TrustEscrowedToken            Mutation = "trust-escrowed-token"
	EscrowDiskBeforeToken         Mutation = "escrow-disk-before-token"
	DeriveNonceFromDisk           Mutation = "derive-nonce-from-disk"
	RedeemAtAnyPosition           Mutation = "redeem-at-any-position"
	RedeemWithOneGrant            Mutation = "redeem-with-one-grant"
	GrantShutdownRecordRepeatedly Mutation = "grant-shutdown-record-repeatedly"
	GrantUnderAnyWitnessID        Mutation = "grant-under-any-witness-id"
	GrantSupersededShutdownRecord Mutation = "grant-superseded-shutdown-record"
)

// Mutations of the token escrow's liveness rules.
const (
	EscrowWithoutLostVoter     Mutation = "escrow-without-lost-voter"
	AbandonRedemptionOnTimeout Mutation = "abandon-redemption-on-timeout"
	RedeemDespiteLeader        Mutation = "redeem-despite-leader"
	RedeemDespiteAllSlots      Mutation = "redeem-despite-all-slots"
)
