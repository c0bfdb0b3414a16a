package raft

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
)

// maxProcessCount bounds the contacts, answers and peers that one process tracks.
const maxProcessCount = 4 * membership.MaxMemberCount

// contact is a recently learned peer address. Contacts let a probe reach processes whose addresses
// are in neither the view nor the join list.
type contact struct {
	address string
	// seenAt is the last message from the address, and mentionedAt also covers third-party reports.
	// Only seen addresses are passed on, so that a dead one cannot circulate.
	seenAt, mentionedAt time.Duration
}

type contactList []contact

// addContact remembers address and, if it is new to a running probe, probes it.
func (c *Core) addContact(address string, isSender bool) {
	c.expireContacts()
	offset := slices.IndexFunc(c.contacts, func(known contact) bool { return known.address == address })
	if offset < 0 {
		if address == c.self.Addresses.Peer || len(c.contacts) >= maxProcessCount {
			return
		}
		offset = len(c.contacts)
		c.contacts = append(c.contacts, contact{address: address})
		if c.role == roleProber && !isSender {
			c.sendCampaignRequest(address)
		}
	}
	c.contacts[offset].mentionedAt = c.now
	if isSender {
		c.contacts[offset].seenAt = c.now
	}
}

func (c *Core) addContacts(message *Message) {
	c.addContact(message.From.Addresses.Peer, true)
	for _, address := range message.Referrals {
		c.addContact(address, false)
	}
}

func (c *Core) expireContacts() {
	oldest := c.now - c.config.contactTimeout()
	c.contacts = slices.DeleteFunc(c.contacts, func(known contact) bool { return known.mentionedAt < oldest })
}

// listReferrals returns the addresses that a prober should also ask: the leader's, if there is one.
func (c *Core) listReferrals() []string {
	if leader := c.findTrustedLeader(); leader != nil {
		return []string{leader.Addresses.Peer}
	}
	var addresses []string
	for _, known := range c.contacts {
		if c.now-known.seenAt <= c.config.contactTimeout() && !slices.Contains(c.config.Join, known.address) {
			addresses = append(addresses, known.address)
		}
	}
	return addresses
}

// listCampaignAddresses returns every address at which another process of the cluster may listen.
func (c *Core) listCampaignAddresses() []string {
	c.expireContacts()
	addresses := make([]string, 0, 2*len(c.config.Join))
	addAddress := func(address string) {
		if address != c.self.Addresses.Peer && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	for member := range c.log.latestView().AllRows {
		addAddress(member.Addresses.Peer)
	}
	for _, address := range c.config.Join {
		addAddress(address)
	}
	for _, known := range c.contacts {
		addAddress(known.address)
	}
	return addresses
}

// advertiseLeader makes the leader a contact of the processes at the join addresses while a member
// is silent. Its empty successor may be listening at the only join address that is still in use.
func (c *Core) advertiseLeader() {
	state := &c.leadership
	isSilentMember := func(peer *progress) bool {
		return peer.isReplicated && c.now-peer.answeredAt > c.config.contactTimeout()
	}
	if c.now < state.advertiseAt || !slices.ContainsFunc(state.peers, isSilentMember) {
		return
	}
	state.advertiseAt = c.now + c.config.ElectionTimeout
	for _, address := range c.config.Join {
		// A message for no incarnation has no other effect on its recipient.
		if address != c.self.Addresses.Peer {
			c.sendToAddress(address, &Message{Kind: MessageProbeReply})
		}
	}
}
