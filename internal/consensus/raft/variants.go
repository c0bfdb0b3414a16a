package raft

// Spare is the number of term requests beyond a quorum, and RoundFanOut the number of voters that a
// round for reads asks. Both exist for the comparison in journal/quorum-reads.md.
var Spare, RoundFanOut = 0, 15
