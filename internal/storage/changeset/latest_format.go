//go:build !nextformat

package changeset

// LatestFormat is the newest format that this build reads and writes. Formats 3 and 4 have the layout of
// format 2, and state that every member runs at least release 0.4.0 and 0.5.0, respectively.
const LatestFormat = FirstFormat + 2
