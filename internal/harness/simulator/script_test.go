package simulator

import (
	"flag"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

const (
	violationExpectation ViolationKind = "failed expectation"
	scriptTimeout                      = 20 * time.Second
)

var isTracing = flag.Bool("trace-scripts", false, "print each step of the scripted scenarios")

// scenario is a scripted schedule. It starts with hosts n1, n2, ... at full strength under leader n1.
type scenario struct {
	name       string
	voterCount int
	run        func(s *script, a, b, c *host)
}

type script struct{ *cluster }

// errScriptFailed unwinds a script after its first violation.
type errScriptFailed struct{}

// runScenario returns the first violation of the scenario, or nil.
func runScenario(scripted scenario, seed uint64) (violation *Violation) {
	var trace io.Writer
	if *isTracing {
		trace = os.Stdout
	}
	s := &script{newSimulation(seed, trace).addCluster("main", scripted.voterCount, true)}
	defer func() {
		if value := recover(); value != nil && value != (errScriptFailed{}) {
			s.reportViolation(ViolationInternalError, "panic: %v", value)
		}
		violation = s.violation
	}()
	s.restoreFullStrength()
	s.makeLeader(s.members[0])
	scripted.run(s, s.members[0], s.members[1], s.members[2])
	return nil
}

func runScenarios(t *testing.T, scenarios []scenario) {
	for _, scripted := range scenarios {
		t.Run(scripted.name, func(t *testing.T) {
			for seed := range uint64(10) {
				if violation := runScenario(scripted, seed); violation != nil {
					t.Fatalf("seed %d: %s", seed, violation)
				}
			}
		})
	}
}

func (s *script) expectTrue(condition bool, format string, arguments ...any) {
	if !condition {
		s.reportViolation(violationExpectation, "expected "+format+"%s", append(arguments, s.describeMembers())...)
	}
	if s.violation != nil {
		panic(errScriptFailed{})
	}
}

// waitUntil returns the simulated time that passed until isDone held.
func (s *script) waitUntil(description string, isDone func() bool) time.Duration {
	startedAt := s.now
	s.expectTrue(s.runUntil(scriptTimeout, isDone), "%s within %s", description, scriptTimeout)
	return s.now - startedAt
}

func (s *script) waitUntilReady(expected *host) time.Duration {
	return s.waitUntil(expected.String()+" to be ready", func() bool { return expected.process != nil && expected.process.state.IsReady })
}

func (s *script) waitForLeader() *process {
	s.waitUntil("a serving leader", func() bool { return s.findLeader() != nil && s.findLeader().versions.isExecuting })
	return s.findLeader()
}

// restoreFullStrength ends every fault. The write that follows makes the checker compare histories.
func (s *script) restoreFullStrength() {
	s.interceptPacket = nil
	s.healNetwork()
	s.startAll()
	s.runFor(time.Second)
	s.waitUntil("full strength", s.isAtFullStrength)
	s.commitWrites(1)
	s.runFor(200 * time.Millisecond)
}

func (s *script) makeLeader(target *host) {
	leader := s.waitForLeader()
	err := leader.replica.TransferLeadership(target.nodeID)
	s.expectTrue(err == nil, "a transfer to start, but: %v", err)
	leader.collectOutputs()
	s.waitUntil("the transfer", func() bool { return target.process.state.IsServing })
	s.runFor(200*time.Millisecond + s.drawDuration(50*time.Millisecond))
}

func (s *script) commitWrites(commandCount int) {
	leader := s.waitForLeader()
	index := leader.submitWrites(commandCount)
	s.waitUntil("a commit", func() bool { return leader.state.Commit >= index })
}

// connectOnly connects the given hosts to each other and isolates every other host.
func (s *script) connectOnly(connected ...*host) {
	for _, member := range s.members {
		member.links = links{}
		if slices.Contains(connected, member) {
			member.links = fullyConnected
		}
	}
}

// expectNoService fails if one of hosts serves within five seconds.
func (s *script) expectNoService(hosts ...*host) {
	s.expectTrue(!s.runUntil(5*time.Second, func() bool {
		return slices.ContainsFunc(hosts, func(member *host) bool { return member.process != nil && member.process.state.IsServing })
	}), "no serving leader among %v", hosts)
}

// holdPackets diverts the packets that satisfy isHeld into the returned slice.
func (s *script) holdPackets(isHeld func(*packet) bool) *[]packet {
	held := new([]packet)
	s.interceptPacket = func(sent *packet) bool {
		if isHeld(sent) {
			*held = append(*held, *sent)
		}
		return isHeld(sent)
	}
	return held
}

// holdPacketsFromNextView is holdPackets from the time at which leader appends its next view.
func (s *script) holdPacketsFromNextView(leader *host, isHeld func(*packet) bool) *[]packet {
	running, view := leader.process, leader.process.state.LatestView
	return s.holdPackets(func(sent *packet) bool { return running.replica.State().LatestView != view && isHeld(sent) })
}

func (s *script) deliverPackets(packets []packet, recipient *host) {
	for _, held := range packets {
		if s.findHost(held.Address) == recipient {
			recipient.process.replica.Step(&held.Message)
			recipient.process.collectOutputs()
		}
	}
}

type operatorRequest func(*replica.Replica) autopilot.Result

// finishRequest repeats request on the leader until it is done or refused.
func (s *script) finishRequest(request operatorRequest) (result autopilot.Result) {
	s.waitUntil("the end of an operator request", func() bool {
		leader := s.findLeader()
		if leader != nil {
			result = request(leader.replica)
			leader.collectOutputs()
		}
		return result.Outcome == autopilot.OutcomeDone || result.Outcome == autopilot.OutcomeRefused
	})
	return result
}

func (s *script) completeRequest(request operatorRequest) {
	result := s.finishRequest(request)
	s.expectTrue(result.Outcome == autopilot.OutcomeDone, "the request to succeed, but: %s", result.Reason)
}

func requestRemoval(removed *host) operatorRequest {
	return func(leader *replica.Replica) autopilot.Result {
		return leader.RemoveMember(removed.nodeID, membership.Incarnation{})
	}
}

func requestReplacement(removed, added *host) operatorRequest {
	return func(leader *replica.Replica) autopilot.Result {
		return leader.ReplaceMember(removed.nodeID, added.nodeID)
	}
}

func requestResize(voterCount int) operatorRequest {
	return func(leader *replica.Replica) autopilot.Result { return leader.ResizeCluster(voterCount) }
}

func (s *script) startNode() *host {
	added := s.addNode()
	added.startProcess()
	return added
}

func (s *script) expectPhase(subject *host, expected string) {
	actual := subject.process.replica.Status().Phase
	s.expectTrue(actual == expected, "%s in phase %q, not %q", subject, expected, actual)
}

// waitUntilAdmitted waits for a committed final view with a row for the process of subject.
func (s *script) waitUntilAdmitted(subject *host) {
	s.waitUntil("the admission of "+subject.String(), func() bool {
		return !s.checker.view.IsJoint() && s.checker.view.HasIncarnation(subject.process.self.Incarnation())
	})
}

func (s *script) rebootAll() {
	for _, member := range s.members {
		member.cutPower()
	}
	s.startAll()
}

func (s *script) isAppendTo(sent *packet, recipient *host) bool {
	return sent.Message.Kind == raft.MessageAppend && s.findHost(sent.Address) == recipient
}

func (h *host) rebootHost() {
	h.cutPower()
	h.startProcess()
}
