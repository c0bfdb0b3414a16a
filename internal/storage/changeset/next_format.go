//go:build nextformat

package changeset

// LatestFormat makes this build stand for the next release in the test of rolling upgrades.
const LatestFormat = Format060 + 1
