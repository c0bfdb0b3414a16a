package catalog

import (
	"slices"
	"strings"
)

// The storage parameters that declare a Retention. All start with RetentionPrefix.
const (
	RetentionPrefix       = "retention_"
	RetentionColumnOption = RetentionPrefix + "column"
	RetentionPeriodOption = RetentionPrefix + "period"
	RetentionUnitOption   = RetentionPrefix + "unit"
)

// RetentionUnits has the values of RetentionUnitOption, each with its number in one second.
var RetentionUnits = map[string]int{"seconds": 1, "milliseconds": 1e3, "microseconds": 1e6}

// Retention says when the rows of a table expire: once the time in the column is older than Period, an interval.
// Unit is set if the column is an integer, which counts Unix time.
type Retention struct{ Column, Period, Unit string }

// GetRetention returns the zero value if r has none.
func (r *Relation) GetRetention() Retention {
	getOption := func(name string) string {
		if index := slices.IndexFunc(r.Options, func(option string) bool { return strings.HasPrefix(option, name+"=") }); index >= 0 {
			return r.Options[index][len(name)+1:]
		}
		return ""
	}
	return Retention{Column: getOption(RetentionColumnOption), Period: getOption(RetentionPeriodOption), Unit: getOption(RetentionUnitOption)}
}
