package api

// StateFenced is the Status.State of a member of a cluster that an operator has replaced.
const StateFenced = "fenced"

// OperationResume is a MemberChange.Operation. It permits a cold start from old logs, and needs no leader.
const OperationResume = "resume"
