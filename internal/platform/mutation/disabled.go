//go:build !mutation

package mutation

// IsEnabled is always false in this build.
func IsEnabled(Mutation) bool { return false }
