package query

import (
	"slices"
	"strings"
)

// hasPrefix reports whether name, an element of Statement.Names, starts with the prefix character of its placeholder.
func hasPrefix(name string) bool { return name != "" && strings.IndexByte(":@$?", name[0]) >= 0 }

// HasOptions reports whether s has a field that AppendStatement encodes among the options.
func (s Statement) HasOptions() bool { return s.LockTimeout > 0 || s.EnforcesTypes || s.HasCounters }

// removePrefixes also reports whether two of names differ only in their prefixes.
func removePrefixes(names []string) (bareNames []string, isAmbiguous bool) {
	if !slices.ContainsFunc(names, hasPrefix) {
		return names, false
	}
	fullNames := map[string]string{}
	for _, name := range names {
		bareName := name
		if hasPrefix(name) {
			bareName = name[1:]
		}
		if other, found := fullNames[bareName]; found && other != name {
			isAmbiguous = true
		}
		fullNames[bareName], bareNames = name, append(bareNames, bareName)
	}
	return bareNames, isAmbiguous
}
