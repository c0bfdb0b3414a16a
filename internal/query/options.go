package query

import (
	"slices"
	"strings"
)

var errNeedsUpgrade = NewError(ClassUnavailable,
	"not executed: the statement needs the counters of an earlier request or the prefixes of its parameter names, and the leader still runs release 0.3.0")

// hasPrefix reports whether name, an element of Statement.Names, starts with the prefix character of its placeholder.
func hasPrefix(name string) bool { return name != "" && strings.IndexByte(":@$?", name[0]) >= 0 }

// HasOptions reports whether s uses what release 0.4.0 added to a statement.
func (s Statement) HasOptions() bool { return s.LockTimeout > 0 || s.EnforcesTypes || s.HasCounters }

// RemoveOptions makes s a statement for release 0.3.0, and fails if it would then read a wrong counter or parameter.
func (s *Statement) RemoveOptions() error {
	if s.Analysis.NeedsLastInsertID && s.Counters.LastInsertID != 0 || s.Analysis.NeedsChangeCount && s.Counters.ChangeCount != 0 {
		return errNeedsUpgrade
	}
	s.EnforcesTypes, s.HasCounters, s.Counters = false, false, Counters{}
	s.LockTimeout = 0
	names, isAmbiguous := removePrefixes(s.Names)
	if isAmbiguous {
		return errNeedsUpgrade
	}
	s.Names = names
	return nil
}

// RemoveOptions applies Statement.RemoveOptions to a copy of statements.
func RemoveOptions(statements []Statement) ([]Statement, error) {
	statements = slices.Clone(statements)
	var inherited Counters // The counters of an earlier request that no statement has replaced.
	for index := range statements {
		statement := &statements[index]
		if statement.HasCounters {
			inherited = statement.Counters
		}
		statement.Counters = inherited
		if err := statement.RemoveOptions(); err != nil {
			return nil, err
		}
		if statement.Analysis.InsertsRows {
			inherited.LastInsertID = 0
		}
		if statement.Analysis.ChangesRows {
			inherited.ChangeCount = 0
		}
	}
	return statements, nil
}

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
