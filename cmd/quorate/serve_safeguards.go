package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"quorate/internal/consensus/membership"
	"quorate/internal/node"
)

func (f *serveFlags) registerSafeguards(flags *pflag.FlagSet) {
	config := &f.config.Node
	flags.StringSliceVar(&config.LiftedFenceIDs, "lift-fence", nil, "`IDS` of abandoned clusters that had replaced this one, which then serves again")
	flags.DurationVar(&config.MaxColdStartAge, "max-cold-start-age", node.DefaultMaxColdStartAge,
		"outage after which a cold start without the archive waits for 'quorate resume'; 0 never waits")
}

// resolveSafeguards refuses a mistyped cluster ID, which would silently fence or lift nothing.
func (f *serveFlags) resolveSafeguards() error {
	config := &f.config.Node
	if age := config.MaxColdStartAge; age != 0 && age < time.Second {
		return fmt.Errorf("--max-cold-start-age is %s, expected 0 or at least 1s", age)
	}
	for flagName, texts := range map[string][]string{"--discard-cluster": config.DiscardedClusterIDs, "--lift-fence": config.LiftedFenceIDs} {
		for offset, text := range texts {
			texts[offset] = strings.ToLower(strings.TrimSpace(text))
			if _, err := membership.ParseClusterID(texts[offset]); err != nil && (flagName == "--lift-fence" || texts[offset] != "unknown") {
				return fmt.Errorf("%s: %w", flagName, err)
			}
		}
	}
	config.Archive.LiftedFenceIDs = config.LiftedFenceIDs
	return nil
}
