package raft

import "time"

// Endpoint is what another protocol of the same process shares with its Core: the clock, the peer
// addresses and the outbox. Its messages have no term and do not wait for the disk.
type Endpoint struct{ core *Core }

// Endpoint returns the endpoint of c.
func (c *Core) Endpoint() Endpoint { return Endpoint{c} }

// Now returns a monotonic time that stands still while the process is paused. Zero is long past.
func (e Endpoint) Now() time.Duration { return e.core.now }

// ResendInterval is the time after which an unanswered request is repeated.
func (e Endpoint) ResendInterval() time.Duration { return e.core.config.HeartbeatInterval }

// AnswerTimeout is the time within which a responsive peer answers.
func (e Endpoint) AnswerTimeout() time.Duration { return e.core.config.lagLimit() }

// ContactTimeout is the silence after which a peer counts as absent.
func (e Endpoint) ContactTimeout() time.Duration { return e.core.config.contactTimeout() }

// QuorumTimeout is how long a leader continues without hearing from a quorum.
func (e Endpoint) QuorumTimeout() time.Duration { return e.core.config.quorumTimeout() }

// Round returns a number that no earlier run of this incarnation has used.
func (e Endpoint) Round() Round { return e.core.round }

// IsEstablished reports whether the process leads, and an exact quorum holds a commit of its term.
func (e Endpoint) IsEstablished() bool { return e.core.isEstablished() }

// AdmitMessage reports whether the Core runs, and message is meant for its cluster and incarnation.
func (e Endpoint) AdmitMessage(message *Message) bool {
	return e.core.err == nil && e.core.admitMessage(message)
}

// SendMessage adds message to the result of the next Core.TakeMessages.
func (e Endpoint) SendMessage(address string, message Message) {
	e.core.identifySender(&message)
	e.core.attachCounters(address, &message)
	e.core.outbox.ready = append(e.core.outbox.ready, Envelope{Address: address, Message: message})
}

// AddContacts remembers the addresses of the sender of message and of its referrals.
func (e Endpoint) AddContacts(message *Message) { e.core.addContacts(message) }

// ListPeerAddresses returns every address at which another process of the cluster may listen.
func (e Endpoint) ListPeerAddresses() []string { return e.core.listCampaignAddresses() }

// ListReferrals returns the leader's address, or else the recently seen ones outside the join list.
func (e Endpoint) ListReferrals() []string { return e.core.listReferrals() }

// Withdraw ends the Core's part in Raft for good. If isReadOnly, it also persists nothing more.
func (e Endpoint) Withdraw(isReadOnly bool) {
	e.core.becomeFollower()
	e.core.isWithdrawn, e.core.isReadOnly = true, e.core.isReadOnly || isReadOnly
}

// StopWithError makes Core.Err return err.
func (e Endpoint) StopWithError(err error) { e.core.stopWithError(err) }
