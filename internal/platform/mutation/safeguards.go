package mutation

// Mutations of the rules for fences. The last two stop a cluster that must continue.
const (
	KeepFenceLocal           Mutation = "keep-fence-local"
	ForgetFenceAtStart       Mutation = "forget-fence-at-start"
	ObeyAnyFence             Mutation = "obey-any-fence"
	FenceEveryForeignCluster Mutation = "fence-every-foreign-cluster"
)

// Mutations of the rules for damaged logs.
const (
	StopAtAnyLogDamage      Mutation = "stop-at-any-log-damage"
	KeepUncommittedDamage   Mutation = "keep-uncommitted-damage"
	DiscardBeforeCheckpoint Mutation = "discard-before-checkpoint"
)

// Mutations of the rules against old images on every host.
const (
	IgnoreTimelines       Mutation = "ignore-timelines"
	ColdStartFromOldLogs  Mutation = "cold-start-from-old-logs"
	ConfirmAgeWhileBehind Mutation = "confirm-age-while-behind"
)

// Mutations of the rules against a restored memory. The last one blames a process that has only restarted.
const (
	IgnoreEchoes          Mutation = "ignore-echoes"
	ForgetCountersAtStart Mutation = "forget-counters-at-start"
	CompareAnyEcho        Mutation = "compare-any-echo"
)

// Mutations of the rules for the host mark. The last one erases a disk that has lost nothing.
const (
	IgnoreMarkedEntry   Mutation = "ignore-marked-entry"
	IgnoreMarkedVote    Mutation = "ignore-marked-vote"
	IgnoreEarlierTokens Mutation = "ignore-earlier-tokens"
	ForgetHighestEntry  Mutation = "forget-highest-entry"
)
