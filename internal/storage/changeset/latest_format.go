//go:build !nextformat

package changeset

// LatestFormat is the newest format that this build reads and writes.
const LatestFormat = Format060
