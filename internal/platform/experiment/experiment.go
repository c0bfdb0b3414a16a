// Package experiment selects the variants that journal/follower-reads.md compares.
package experiment

import (
	"os"
	"strings"
)

func isSelected(name string) bool { return strings.Contains(os.Getenv("QUORATE_VARIANTS"), name) }

// The variants.
var (
	TwoRounds         = isSelected("two-rounds")
	FourRounds        = isSelected("four-rounds")
	QuorumOnly        = isSelected("quorum")
	Overlap           = isSelected("overlap")
	NoLoops           = isSelected("no-loops")
	NoGovernor        = isSelected("no-governor")
	NoHolder          = isSelected("no-holder")
	NoDescriptorOrder = isSelected("no-order")
)

// GetWindow returns the number of read rounds and requests in flight.
func GetWindow() int {
	if FourRounds {
		return 4
	}
	if TwoRounds {
		return 2
	}
	return 1
}
