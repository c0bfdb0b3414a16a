package mutation

// Mutations of the rules for a leader or a voter that was restored with its memory.
const (
	AcceptOutdatedAppends       Mutation = "accept-outdated-appends"
	OmitEchoOfLeader            Mutation = "omit-echo-of-leader"
	OmitEchoOfReader            Mutation = "omit-echo-of-reader"
	KeepFormerAddresses         Mutation = "keep-former-addresses"
	KeepEntriesAfterRestoration Mutation = "keep-entries-after-restoration"
)
