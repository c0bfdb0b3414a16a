package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

// listUnknownVariables returns the names in environment that begin with QUORATE_, and that no command below root reads.
func listUnknownVariables(root *cobra.Command, environment []string) (names []string) {
	for _, pair := range environment {
		name, _, _ := strings.Cut(pair, "=")
		suffix, hasPrefix := strings.CutPrefix(name, "QUORATE_")
		if hasPrefix && suffix != "PASSWORD" && !hasFlag(root, strings.ToLower(strings.ReplaceAll(suffix, "_", "-"))) {
			names = append(names, name)
		}
	}
	return names
}

func hasFlag(command *cobra.Command, name string) bool {
	for _, subcommand := range command.Commands() {
		if hasFlag(subcommand, name) {
			return true
		}
	}
	return command.Flags().Lookup(name) != nil
}

// checkEnvironment only warns, because other programs share the prefix: Kubernetes derives variables from a Service's name.
// A node must not run without the archive that its operator meant to give it, however.
func (f *serveFlags) checkEnvironment(root *cobra.Command) error {
	names := listUnknownVariables(root, os.Environ())
	for _, name := range names {
		isServiceLink := strings.Contains(name, "_PORT") || strings.Contains(name, "_SERVICE_")
		if strings.HasPrefix(name, "QUORATE_ARCHIV") && !isServiceLink && f.archive.url == "" {
			return fmt.Errorf("the environment variable %s is unknown, and no archive is set; set QUORATE_ARCHIVE_URL, or remove it", name)
		}
	}
	if len(names) > 0 {
		f.config.Node.Logger.Warn("ignoring environment variables that name no flag", "variables", strings.Join(names, ","))
	}
	return nil
}
