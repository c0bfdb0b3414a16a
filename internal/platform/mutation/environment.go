//go:build mutation

package mutation

import "os"

// A server that is built with the tag gets its mutation from the environment.
func init() { SetEnabled(Mutation(os.Getenv("ENABLED_MUTATION"))) }
