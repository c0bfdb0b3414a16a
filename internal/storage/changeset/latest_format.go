//go:build !nextformat

package changeset

// LatestFormat is the newest format that this build reads and writes. Format 3 has the layout of
// format 2, and states that every member runs release 0.4.0 or later.
const LatestFormat = FirstFormat + 1
