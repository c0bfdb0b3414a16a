//go:build mutation

package simulator

import (
	"slices"
	"testing"

	"quorate/internal/platform/mutation"
)

// randomSeeds in place of a scenario's name selects the first failing random seed.
const randomSeeds = "random seeds"

func findViolation(t *testing.T, detector string) *Violation {
	if detector == randomSeeds {
		for seed := range uint64(200) {
			if violation := RunSeed(seed, nil).Violation; violation != nil {
				t.Logf("seed %d", seed)
				return violation
			}
		}
	}
	for _, scripted := range slices.Concat(counterexamples, publicReports, interruptedChanges, escrowScenarios, readScenarios,
		missingDatabaseScenarios, formerHostScenarios, quorumReadScenarios, bootstrapScenarios, successionScenarios, inheritedViewScenarios,
		fenceScenarios, logDamageScenarios, oldImageScenarios) {
		if scripted.name == detector {
			return runScenario(scripted, 0)
		}
	}
	return nil
}

// The other tests show that each detector passes without the mutation.
func TestEveryMutationIsCaught(t *testing.T) {
	defer mutation.SetEnabled("")
	for _, test := range []struct {
		mutation mutation.Mutation
		detector string
		expected ViolationKind
	}{
		{mutation.ExecuteBeforeEarlierTerms, randomSeeds, ViolationDivergence},
		{mutation.PublishBeforeCommit, randomSeeds, ViolationDirtyRead},
		{mutation.AnswerBeforeCommit, randomSeeds, ViolationWrongOutcome},
		{mutation.RefuseBeforeLaterTerm, randomSeeds, ViolationWrongOutcome},
		{mutation.KeepSealedAfterTerm, randomSeeds, ViolationDivergence},
		{mutation.PublishUnfinishedChange, randomSeeds, ViolationDirtyRead},
		{mutation.KeepUnfinishedChange, randomSeeds, ViolationDirtyRead},
		{mutation.ReadOnLeaderBeforeApply, "follower applies before the leader", ViolationStaleRead},
		{mutation.ReadOnLeaderBeforeApply, randomSeeds, ViolationStaleRead},
		{mutation.ReadOnFollowerBeforeApply, randomSeeds, ViolationStaleRead},
		{mutation.ConfirmFollowerWithOldRound, "deposed leader with one follower", ViolationStaleRead},
		{mutation.AcceptAnyReadReply, "delayed confirmation", ViolationStaleRead},
		{mutation.ReuseReadRequestNumbers, "confirmation delayed across a restart", ViolationStaleRead},
		{mutation.ReadOnNonVoter, "reads on a wiped node", ViolationIdentity},
		{mutation.ConfirmReadForNonVoter, "reads on a voter that is unaware of its removal", violationExpectation},
		{mutation.ReadUnusableDatabase, "database damaged during a read", ViolationStaleRead},
		{mutation.SkipTermQuorum, "deposed leader answers at once", ViolationStaleRead},
		{mutation.IgnoreLaterTermInReply, "voters answer with a later term", ViolationStaleRead},
		{mutation.AcceptAnyTermReply, "delayed terms", ViolationStaleRead},
		{mutation.ReuseReadRequestNumbers, "terms delayed across a restart", ViolationStaleRead},
		{mutation.CountTermsByNodeID, "wiped voter forgets the later term", ViolationStaleRead},
		{mutation.SkipQuorumViewCheck, "follower misses a resize", ViolationStaleRead},
		{mutation.SkipReadFallback, "follower reaches only the leader", violationExpectation},
		{mutation.HoldReadsWhileLagging, "lagging voter", violationExpectation},
		{mutation.HoldReadsWithoutLeader, "leader killed during a read", violationExpectation},
		{mutation.SkipJointView, randomSeeds, ViolationViewChange},
		{mutation.ChangeBeforeTermCommit, "interrupted cold start", ViolationViewChange},
		{mutation.SkipClusterCheck, "neighbouring cluster at a listed address", violationExpectation},
		{mutation.SkipRecipientCheck, "replayed votes", ViolationTwoLeaders},
		{mutation.CountVotesByNodeID, "wiped voter beside two lagging ones", ViolationLostCommit},
		{mutation.CountMatchesByNodeID, "acknowledgements delayed across a wipe", violationExpectation},
		{mutation.CountLearners, "promotion then wipe", ViolationFalseQuorum},
		{mutation.IgnoreToken, "voter restored in place beside two lagging ones", ViolationIdentity},
		{mutation.KeepLineageAfterRollback, "majority restored in place", ViolationLostCommit},
		{mutation.IgnoreMarkedEntry, "unrepaired images return to their former hosts", ViolationLostCommit},
		{mutation.IgnoreMarkedEntry, "images restored in place after the return", ViolationLostCommit},
		{mutation.IgnoreMarkedVote, "image lacks only a vote", violationExpectation},
		{mutation.IgnoreEarlierTokens, "majority restored in place during the upgrade", ViolationLostCommit},
		{mutation.ForgetHighestEntry, "truncated disk returns to its former host", violationExpectation},
		{mutation.ForgetVoteAtStart, "vote across a restart", ViolationTwoLeaders},
		{mutation.SendBeforeSync, randomSeeds, ViolationUnsyncedVote},
		{mutation.AcknowledgeBeforeSync, randomSeeds, ViolationFalseQuorum},
		{mutation.VoteForOlderLog, "retired view with one image", ViolationLostCommit},
		{mutation.CommitOlderTerm, randomSeeds, ViolationFalseQuorum},
		{mutation.ColdWithoutAllSlots, "voter restored elsewhere beside two lagging ones", ViolationLostCommit},
		{mutation.ColdWithoutIntactMajority, "superseded process", ViolationLostCommit},
		{mutation.ColdCommitOnMajority, "bootstrap on a majority", violationExpectation},
		{mutation.ColdWithOneSlot, "image of a recovered node", ViolationTwoLeaders},
		{mutation.BootstrapWithoutRequest, "every host reimaged", violationExpectation},
		{mutation.IgnoreVetoes, "retired view with an objecting join address", ViolationLostCommit},
		{mutation.UnpinnedRoster, "votes collected over time", ViolationLostCommit},
		{mutation.MismatchedCampaigns, "newest log on a rolled-back disk", ViolationIdentity},
		{mutation.ServeBeforeTermCommit, randomSeeds, ViolationStaleRead},
		{mutation.ServeWithoutRow, "reads on a leader that removed itself", ViolationIdentity},
		{mutation.ReadWithOldRound, randomSeeds, ViolationStaleRead},
		{mutation.SkipRollbackCheck, "rollback that includes the token", ViolationInternalError},
		{mutation.PromoteWithoutCatchUp, "acknowledgements delayed across a wipe", ViolationEarlyPromotion},
		{mutation.BindWithoutDatabase, "cold start during two snapshots", ViolationEarlyPromotion},
		{mutation.BindWithoutDatabase, randomSeeds, ViolationEarlyPromotion},
		{mutation.CountVotersWithoutDatabase, "two voters with damaged databases", violationExpectation},
		{mutation.RevertInheritedView, "inherited joint view", ViolationViewChange},
		{mutation.RevertInheritedView, "voter of a reversal quorum stores nothing", ViolationViewChange},
		{mutation.LeadWhileStalled, randomSeeds, ViolationNoProgress},
		{mutation.SkipSuccessorProbe, "successor depends on the slow disk", violationExpectation},
		{mutation.SkipSuccessorProbe, "successor depends on the hung disk", violationExpectation},
		{mutation.IgnoreReportedLeader, "follower never hears the new leader", violationExpectation},
		{mutation.ElectImpairedAtOnce, "resigned leader has the first pre-votes", violationExpectation},
		{mutation.SkipViewConfirmation, "resize after two voters stopped", violationExpectation},
		{mutation.KeepJointView, "two voters stop during a resize", violationExpectation},
		{mutation.TrustEscrowedToken, "later image on the former host", ViolationIdentity},
		{mutation.EscrowDiskBeforeToken, "crash while writing the shutdown record", ViolationIdentity},
		{mutation.DeriveNonceFromDisk, "image during a redemption", ViolationIdentity},
		{mutation.RedeemAtAnyPosition, "shutdown record beside an earlier log", ViolationIdentity},
		{mutation.RedeemWithOneGrant, "clone, then restart in place", ViolationIdentity},
		{mutation.GrantShutdownRecordRepeatedly, "concurrent clones", ViolationIdentity},
		{mutation.GrantShutdownRecordRepeatedly, randomSeeds, ViolationIdentity},
		{mutation.GrantUnderAnyWitnessID, "rebooted witnesses", ViolationIdentity},
		{mutation.SkipRecipientCheck, "replayed grants", ViolationIdentity},
		{mutation.GrantSupersededShutdownRecord, "superseded shutdown records", ViolationTwoLeaders},
		{mutation.EscrowWithoutLostVoter, "healthy power-down", violationExpectation},
		{mutation.AbandonRedemptionOnTimeout, "slow restart in place", violationExpectation},
		{mutation.RedeemDespiteLeader, "silent witness and a leader", violationExpectation},
		{mutation.RedeemDespiteAllSlots, "degraded power-down", violationExpectation},
		{mutation.LeadWithoutQuorum, "followers reboot under a leader", violationExpectation},
		{mutation.LeadAsDuplicate, "clone as leader", violationExpectation},
		{mutation.EvictLiveIncumbent, randomSeeds, ViolationNoRecovery},
		{mutation.KeepFenceLocal, "one member meets the successor", violationExpectation},
		{mutation.ForgetFenceAtStart, "fenced cluster restarts without its successor", violationExpectation},
		{mutation.FenceEveryForeignCluster, "drill that replaces another cluster", violationExpectation},
		{mutation.ObeyAnyFence, "fence for another cluster", violationExpectation},
		{mutation.StopAtAnyLogDamage, "every other log is damaged when a lagging follower returns", violationExpectation},
		{mutation.DiscardBeforeCheckpoint, "scrub finds damage that only the memory covers", violationExpectation},
		{mutation.KeepUncommittedDamage, "damaged entry that may be uncommitted", violationExpectation},
		{mutation.IgnoreTimelines, "newer disk returns after a cold start from old images", ViolationLostCommit},
		{mutation.ConfirmReadForAnyReplica, "replica outlives a cold start from old images", violationExpectation},
		{mutation.StreamToAnyLearner, "replica outlives a cold start from old images", violationExpectation},
		{mutation.RepairFromAnyTimeline, "abandoned disk offers a snapshot", violationExpectation},
		{mutation.ColdStartFromOldLogs, "cold start from old logs", violationExpectation},
		{mutation.ConfirmAgeWhileBehind, "old logs beside a learner without entries", violationExpectation},
		{mutation.IgnoreEchoes, "restored memory beside a failed leader", ViolationLostCommit},
		{mutation.ForgetCountersAtStart, "restored memory and a restart of the process", ViolationLostCommit},
		{mutation.AcceptOutdatedAppends, "restored leader appends before it gets an echo", violationExpectation},
		{mutation.OmitEchoOfLeader, "restored leader appends before it meets its successor", ViolationLostCommit},
		{mutation.KeepEntriesAfterRestoration, "restored leader appends before it meets its successor", ViolationLostCommit},
		{mutation.OmitEchoOfReader, "restored memory is asked for its term", violationExpectation},
		{mutation.KeepFormerAddresses, "restored memory after two peers exchanged their addresses", violationExpectation},
		{mutation.CompareAnyEcho, "restart without the counter file", ViolationInternalError},
		{mutation.SkipLogAdoption, "newest log on a rolled-back disk", violationExpectation},
	} {
		t.Run(string(test.mutation), func(t *testing.T) {
			mutation.SetEnabled(test.mutation)
			violation := findViolation(t, test.detector)
			if violation == nil || violation.Kind != test.expected {
				t.Fatalf("%s: violation = %v, expected %s", test.detector, violation, test.expected)
			}
			t.Logf("%.120s", violation)
		})
	}
}
