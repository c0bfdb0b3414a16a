// Package placement compares the members with each other, and moves the leadership and the clients away
// from a slow one. It has no I/O, clock or goroutine, so the simulator runs it too. It never affects
// which answers count.
//
// Every member sends every other a health message ten times a second. The reply measures the link, and
// the message carries the sender's Report: its own Conditions, its links and, from the leader, the verdicts.
// Each member thus has the same table, from which it derives two figures for every voter:
//
//   - Member.LeaderDelay estimates what a request would wait if that voter led. The leader transfers
//     the leadership once another voter has been clearly better for confirmationTime (leaderPolicy), and
//     publishes the order in which the voters campaign after a failure.
//   - Member.Delay is what the member adds to the requests of its own clients. The leader tells a follower
//     to shed its clients once that has been clearly above the median for confirmationTime (clientPolicy).
//
// A follower's share of clients goes through these states:
//
//	full --slow, and the others have room--> none --healthy for the hold time--> rising --rampTime--> full
//	                                           ^------------slow again; the hold time doubles--'
//
// journal/decisions/slow-members.md has the measurements and the rejected rules.
package placement
