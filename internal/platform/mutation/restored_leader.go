package mutation

// Mutations of the rules for a leader that was restored with its memory.
const (
	AcceptOutdatedAppends       Mutation = "accept-outdated-appends"
	OmitEchoOfLeader            Mutation = "omit-echo-of-leader"
	KeepEntriesAfterRestoration Mutation = "keep-entries-after-restoration"
)
