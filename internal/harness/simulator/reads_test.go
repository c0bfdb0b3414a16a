package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/raft"
)

var readScenarios = []scenario{
	{"reads on every voter", 5, runReadsOnEveryVoter},
	{"follower applies before the leader", 3, runFollowerAppliesFirst},
	{"lagging voter", 3, runReadsOnLaggingVoter},
	{"deposed leader with one follower", 5, runReadsUnderDeposedLeader},
	{"delayed confirmation", 3, func(s *script, _, b, _ *host) { s.replayConfirmation(b, func() {}) }},
	{"confirmation delayed across a restart", 3, func(s *script, _, b, _ *host) {
		s.replayConfirmation(b, func() {
			b.killProcess()
			b.startProcess()
			s.waitUntilReady(b)
		})
	}},
	{"lost read request", 3, runLostReadRequest},
	{"reads on a wiped node", 3, runReadsOnWipedNode},
	{"reads on a voter that is unaware of its removal", 5, runReadsOnRemovedVoter},
	{"database damaged during a read", 3, runDamageDuringRead},
	{"leader killed during a read", 3, runLeaderKilledDuringRead},
}

func TestReadScenarios(t *testing.T) { runScenarios(t, readScenarios) }

func (s *script) startRead(reader *host) {
	s.expectTrue(reader.process.submitRead(), "%s to accept a read", reader)
}

// finishReads waits for the pending reads of reader and reports whether any was executed.
func (s *script) finishReads(reader *host) (isExecuted bool, elapsed time.Duration) {
	readCount := s.statistics.ReadCount
	elapsed = s.waitUntil("the end of the reads", func() bool { return len(reader.process.reads) == 0 })
	return s.statistics.ReadCount > readCount, elapsed
}

func (s *script) expectRead(reader *host) {
	s.startRead(reader)
	isExecuted, _ := s.finishReads(reader)
	s.expectTrue(isExecuted, "%s to execute a read", reader)
}

func (s *script) expectRefusalWithin(reader *host, limit time.Duration) {
	isExecuted, elapsed := s.finishReads(reader)
	s.expectTrue(!isExecuted && elapsed <= limit, "%s to refuse within %s; executed %t after %s", reader, limit, isExecuted, elapsed)
}

func (s *script) acknowledgeWrite(leader *host) {
	index := leader.process.submitWrites(1)
	s.waitUntil("an acknowledgement", func() bool { return s.checker.revealedIndex >= index })
}

func runReadsOnEveryVoter(s *script, a, _, _ *host) {
	for _, member := range s.members {
		s.acknowledgeWrite(a)
		a.process.submitPartialWrite(4, 2)
		s.expectRead(member)
	}
	s.expectTrue(s.statistics.FollowerReadCount == 4, "4 reads on followers, not %d", s.statistics.FollowerReadCount)
}

func runFollowerAppliesFirst(s *script, a, b, _ *host) {
	a.entryApplyDelay = 300 * time.Millisecond
	s.commitWrites(1)
	s.expectRead(b)
	s.expectRead(a)
}

func runReadsOnLaggingVoter(s *script, a, b, _ *host) {
	b.entryApplyDelay = 400 * time.Millisecond
	s.acknowledgeWrite(a)
	s.startRead(b)
	s.expectRefusalWithin(b, 100*time.Millisecond)
	s.expectTrue(!b.process.submitRead(), "the lagging voter to refuse at once")
	s.runFor(time.Second)
	s.expectRead(b)
}

// runReadsUnderDeposedLeader makes the request the first input of a leader that resumes from a pause.
func runReadsUnderDeposedLeader(s *script, a, b, _ *host) {
	s.expectRead(a)
	s.connectOnly(s.members[2:]...)
	a.process.pausedUntil, b.process.pausedUntil = s.now+3*time.Second, s.now+3*time.Second
	s.runFor(2 * time.Second)
	s.acknowledgeWrite(s.waitForLeader().host)
	held := s.holdPackets(func(sent *packet) bool { return sent.source == a || sent.source == b })
	s.startRead(b)
	s.deliverPackets(*held, a)
	s.deliverPackets(*held, b)
	s.expectRefusalWithin(b, 2*time.Second)
}

// replayConfirmation answers a read of reader with the reply to a request from before interruptReader.
func (s *script) replayConfirmation(reader *host, interruptReader func()) {
	replies := s.holdPackets(func(sent *packet) bool { return sent.Message.Kind == raft.MessageReadReply })
	s.startRead(reader)
	s.waitUntil("a reply", func() bool { return len(*replies) > 0 })
	oldReplies := *replies
	interruptReader()
	s.runFor(100 * time.Millisecond)
	s.acknowledgeWrite(s.waitForLeader().host)
	s.startRead(reader)
	s.deliverPackets(oldReplies, reader)
	s.expectTrue(len(reader.process.reads) == 1, "the later read to remain pending")
	s.expectRefusalWithin(reader, time.Second)
}

func runLostReadRequest(s *script, _, b, _ *host) {
	s.holdPackets(func(sent *packet) bool { return sent.Message.Kind == raft.MessageReadRequest })
	s.startRead(b)
	s.interceptPacket = nil
	isExecuted, elapsed := s.finishReads(b)
	s.expectTrue(isExecuted && elapsed < 150*time.Millisecond, "a repeated request; executed %t after %s", isExecuted, elapsed)
}

func runReadsOnWipedNode(s *script, _, b, _ *host) {
	b.wipeDisk()
	b.startProcess()
	s.waitUntil("a read on the promoted node", b.process.submitRead)
}

func runReadsOnRemovedVoter(s *script, _, b, _ *host) {
	s.holdPackets(func(sent *packet) bool {
		return s.findHost(sent.Address) == b && sent.Message.Kind != raft.MessageReadReply
	})
	s.completeRequest(requestRemoval(b))
	replies := s.holdPackets(func(sent *packet) bool { return sent.Message.Kind == raft.MessageReadReply })
	s.startRead(b)
	s.waitUntil("a reply", func() bool { return len(*replies) > 0 })
	s.expectTrue(!(*replies)[0].Message.IsGranted, "the leader to refuse the confirmation")
}

func runDamageDuringRead(s *script, a, b, _ *host) {
	s.acknowledgeWrite(a)
	s.expectRead(b)
	s.startRead(b)
	b.process.damageDatabase()
	s.expectRefusalWithin(b, 50*time.Millisecond)
}

func runLeaderKilledDuringRead(s *script, a, b, c *host) {
	c.killProcess()
	a.killProcess()
	s.startRead(b)
	s.expectRefusalWithin(b, 20*time.Millisecond)
}
