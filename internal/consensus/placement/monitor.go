package placement

import (
	"maps"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// peer is what a Monitor knows about another member.
type peer struct {
	link        linkMeter
	nextProbeAt time.Duration
	report      *Report
	reportRound raft.Round
	reportedAt  time.Duration
}

func (p *peer) hasRecentReport(now time.Duration) bool {
	return p.report != nil && now-p.reportedAt < silenceTimeout
}

// Monitor exchanges the health messages of one process and runs the policy. It is not safe for concurrent use.
type Monitor struct {
	self      *membership.Process
	core      *raft.Core
	endpoint  raft.Endpoint
	readClock func() time.Duration

	// conditions is nil until the Monitor may send.
	conditions    *Conditions
	peers         map[membership.Incarnation]*peer
	round         raft.Round
	syncs, lags   Window
	isSyncing     bool
	syncStartedAt time.Duration
	// logBytes sums the entries written, and loses one part in windowLength in each Interval.
	logBytes uint64

	evaluateAt time.Duration
	assessment *Assessment
	report     *raft.HealthFields
	leadership leaderPolicy
	// leaderTerm is the last term in which an evaluation found a leader.
	leaderTerm raft.Term
	failures   leaderFailures
	clients    clientPolicy
	// shedding is the verdict of a leader at verdictAt.
	shedding  []membership.Incarnation
	verdictAt time.Duration
}

// NewMonitor returns the Monitor of core. If readClock is nil, it uses the clock of core.
func NewMonitor(self *membership.Process, core *raft.Core, readClock func() time.Duration) *Monitor {
	endpoint := core.Endpoint()
	if readClock == nil {
		readClock = endpoint.Now
	}
	return &Monitor{
		self: self, core: core, endpoint: endpoint, readClock: readClock, round: endpoint.Round(),
		peers: map[membership.Incarnation]*peer{}, assessment: &Assessment{}, clients: clientPolicy{}, failures: leaderFailures{},
	}
}

// SetConditions updates the node's own measurements. Until its first call the Monitor only replies.
func (m *Monitor) SetConditions(conditions Conditions) { m.conditions = &conditions }

// GetAssessment returns the result of the last evaluation.
func (m *Monitor) GetAssessment() *Assessment { return m.assessment }

// BeginSync marks the start of writes to the log.
func (m *Monitor) BeginSync(writes []raft.Write) {
	m.isSyncing, m.syncStartedAt = true, m.readClock()
	for _, write := range writes {
		for offset := range write.Entries {
			m.logBytes += uint64(len(write.Entries[offset].Data))
		}
	}
}

// EndSync marks its end.
func (m *Monitor) EndSync() {
	if m.isSyncing {
		m.isSyncing = false
		m.syncs.AddSample(m.readClock() - m.syncStartedAt)
	}
}

// Step processes a health message or its reply.
func (m *Monitor) Step(message *raft.Message) {
	if !m.endpoint.AdmitMessage(message) {
		return
	}
	now, sender := m.readClock(), m.peers[message.From.Incarnation()]
	if message.Kind == raft.MessageHealth {
		m.endpoint.SendMessage(message.From.Addresses.Peer, raft.Message{
			Kind: raft.MessageHealthReply, To: message.From.Incarnation(), Round: message.Round, Health: &raft.HealthFields{},
		})
	}
	switch {
	case sender == nil:
	case message.Kind == raft.MessageHealthReply:
		sender.link.recordReply(now, message.Round)
	case message.Round > sender.reportRound || !sender.hasRecentReport(now): // A restart begins at a random round.
		if report, err := decodeReport(message.Health.Report); err == nil {
			sender.report, sender.reportRound, sender.reportedAt = report, message.Round, now
		}
	}
}

// Tick sends the messages that are due, and evaluates the policy once in each Interval.
func (m *Monitor) Tick() {
	if m.conditions == nil || m.core.Err() != nil {
		return
	}
	now, state := m.readClock(), m.core.State()
	if state.LatestView.IsStandalone() || !state.IsMember {
		if len(m.assessment.Members) > 0 {
			m.assessment = &Assessment{}
		}
		return
	}
	m.lags.AddSample(m.core.GetApplyLag())
	if now >= m.evaluateAt {
		m.evaluateAt = advanceDeadline(m.evaluateAt, now)
		m.trackMembers(now, state.LatestView)
		m.evaluate(now, &state)
	}
	for _, row := range state.LatestView.Members {
		if target := m.peers[row.Incarnation]; target != nil && now >= target.nextProbeAt {
			m.round++
			target.nextProbeAt = advanceDeadline(target.nextProbeAt, now)
			target.link.recordProbe(now, m.round)
			m.endpoint.SendMessage(row.Addresses.Peer, raft.Message{Kind: raft.MessageHealth, To: row.Incarnation, Round: m.round, Health: m.report})
		}
	}
}

// advanceDeadline returns the first time after now that is a whole number of intervals after deadline.
func advanceDeadline(deadline, now time.Duration) time.Duration {
	return now + Interval - (now-deadline)%Interval
}

// trackMembers spreads the messages to new members over an Interval, so that each samples another moment.
func (m *Monitor) trackMembers(now time.Duration, view *membership.View) {
	for offset, row := range view.Members {
		if m.clients[row.Incarnation] == nil {
			m.clients[row.Incarnation] = &clientState{}
		}
		if row.Incarnation != m.self.Incarnation() && m.peers[row.Incarnation] == nil {
			m.peers[row.Incarnation] = &peer{nextProbeAt: now + Interval*time.Duration(offset)/time.Duration(len(view.Members))}
		}
	}
	maps.DeleteFunc(m.peers, func(incarnation membership.Incarnation, _ *peer) bool { return !view.HasIncarnation(incarnation) })
	maps.DeleteFunc(m.clients, func(incarnation membership.Incarnation, _ *clientState) bool {
		return !view.HasIncarnation(incarnation)
	})
}

func (m *Monitor) buildReport(now time.Duration, state *raft.State) *Report {
	report := &Report{Conditions: *m.conditions, SyncTime: m.syncs.ComputeMean(), ApplyLag: m.lags.ComputeMean()}
	if elapsed := now - m.syncStartedAt; m.isSyncing && elapsed >= Interval {
		report.SyncTime = max(report.SyncTime, min(elapsed, MaxSample))
	}
	report.CannotLead = report.CannotLead || !state.IsReady
	report.LogBytesPerSecond = m.logBytes * uint64(time.Second/Interval) / windowLength
	m.logBytes -= m.logBytes / windowLength
	m.syncs.Advance()
	m.lags.Advance()
	m.leadership.describeHandovers(now, report)
	for _, row := range state.LatestView.Members {
		if known := m.peers[row.Incarnation]; known != nil && known.link.isConnected(now) {
			report.Links = append(report.Links, known.link.summarize(now, row.Incarnation, report.LossRates[row.Addresses.Peer]))
		}
	}
	return report
}

// collectReports returns an assessment that has only the members' own statements.
func (m *Monitor) collectReports(now time.Duration, state *raft.State, own *Report) *Assessment {
	a := &Assessment{Members: make([]Member, 0, len(state.LatestView.Members)), Handover: m.assessment.Handover}
	for _, row := range state.LatestView.Members {
		member := Member{
			NodeID: row.NodeID, Incarnation: row.Incarnation, PeerAddress: row.Addresses.Peer, IsVoter: row.Role == membership.RoleVoter,
			IsLeader: state.Leader != nil && state.Leader.Incarnation() == row.Incarnation, suspicion: m.clients[row.Incarnation].getSuspicion(),
		}
		switch known := m.peers[row.Incarnation]; {
		case known == nil:
			member.Report = *own
		case known.hasRecentReport(now):
			member.Report = *known.report
		default:
			continue
		}
		member.IsSuspended = member.IsSuspended || m.failures.isSuspended(now, row.NodeID)
		if link := own.findLink(row.Incarnation); link != nil {
			member.RoundTrip = link.Median
		}
		a.Members = append(a.Members, member)
	}
	if a.Self = a.FindMember(m.self.Incarnation()); state.Leader != nil {
		a.Leader = a.FindMember(state.Leader.Incarnation())
	}
	return a
}

// observeLeader notices the first evaluation under a new leader.
func (m *Monitor) observeLeader(now time.Duration, state *raft.State) {
	if state.Leader == nil || state.IsLeaderSuspected {
		return
	}
	suspectID := m.core.TakeSuspectedLeader()
	if state.Term == m.leaderTerm {
		return
	}
	if suspectID != "" {
		m.failures.recordFailure(now, suspectID)
	}
	m.leaderTerm, m.leadership.term = state.Term, leaderTerm{startedAt: now}
	m.core.SetLeaderBusy(false)
}

func (m *Monitor) evaluate(now time.Duration, state *raft.State) {
	m.observeLeader(now, state)
	report := m.buildReport(now, state)
	a := m.collectReports(now, state, report)
	a.computeDelays(state.LatestView.Members.QuorumSize())
	m.placeClients(now, a, state.LatestView.Members.CountSlots())
	if a.Leader != nil { // The last report of a silent leader stays in force.
		m.core.SetLeaderBusy(a.Leader.HasRunningJob)
	}
	m.core.SetPathRoundTrip(a.PathRoundTrip)
	if state.IsLeader {
		report.HasVerdicts, report.Successors, report.Shedding = true, m.placeLeadership(now, a), m.shedding
		m.core.SetSuccessionOrder(report.Successors)
	} else if a.Leader != nil && a.Leader.HasVerdicts {
		m.core.SetSuccessionOrder(a.Leader.Successors)
	}
	m.assessment, m.report = a, &raft.HealthFields{Report: encodeReport(report)}
}

// placeClients makes or adopts the leader's verdict. A verdict outlasts an election, but not a partition.
func (m *Monitor) placeClients(now time.Duration, a *Assessment, slotCount int) {
	for offset := range a.Members {
		m.clients[a.Members[offset].Incarnation].observe(now, &a.Members[offset])
	}
	switch {
	case a.Leader == a.Self:
		m.shedding, m.verdictAt = m.clients.selectShedding(now, a, slotCount), now
	case a.Leader != nil && a.Leader.HasVerdicts:
		m.shedding, m.verdictAt = a.Leader.Shedding, now
	case now-m.verdictAt >= silenceTimeout:
		m.shedding = nil
	}
	for incarnation, state := range m.clients {
		state.applyVerdict(now, slices.Contains(m.shedding, incarnation))
	}
	for offset := range a.Members {
		a.Members[offset].ClientShare = m.clients[a.Members[offset].Incarnation].computeShare(now)
	}
}

// placeLeadership starts a transfer if one is due, and returns the succession order.
func (m *Monitor) placeLeadership(now time.Duration, a *Assessment) (order []membership.Incarnation) {
	targets, cause := m.leadership.selectTargets(now, a)
	startTransfer := m.core.TransferImpairedLeadership
	if cause == "" {
		startTransfer = m.core.TransferLeadership
	}
	for _, target := range targets {
		if startTransfer(target.NodeID) == nil {
			m.leadership.recordTransfer(now, cause)
			a.Handover = &Handover{Target: target.NodeID, Cause: cause, Delay: a.Leader.LeaderDelay, TargetDelay: target.LeaderDelay}
			break
		}
	}
	for _, successor := range rankSuccessors(a) {
		order = append(order, successor.Incarnation)
	}
	return order
}
