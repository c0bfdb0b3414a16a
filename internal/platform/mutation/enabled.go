//go:build mutation

package mutation

var enabled Mutation

// IsEnabled reports whether the rule that mutation names is switched off.
func IsEnabled(mutation Mutation) bool { return mutation == enabled }

// SetEnabled switches off one rule, or none if mutation is empty. No replica may be running.
func SetEnabled(mutation Mutation) { enabled = mutation }
