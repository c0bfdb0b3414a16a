// Package timestamp recognizes the dates and times that SQLite stores as text.
package timestamp

import (
	"strings"
	"time"
)

// IsTimeType reports whether declaredType, in lower case, is a type whose values clients expect as times.
func IsTimeType(declaredType string) bool {
	return declaredType == "date" || declaredType == "datetime" || declaredType == "timestamp"
}

// Parse parses SQLite's date formats: YYYY-MM-DD[( |T)HH:MM[:SS[.F]][Z|±HH:MM]].
func Parse(text string) (time.Time, bool) {
	const dateEnd, minuteEnd, secondEnd, maxFractionDigits = 10, 16, 19, 9
	layout := time.DateOnly
	if len(text) >= minuteEnd {
		layout = "2006-01-02 15:04:05Z07:00"
		if text[dateEnd] == 'T' {
			layout = time.RFC3339
		}
		zone := strings.TrimLeft(text[minuteEnd:], ":.0123456789")
		switch clockEnd := len(text) - len(zone); {
		case clockEnd > secondEnd+1+maxFractionDigits, strings.HasPrefix(zone, ","):
			return time.Time{}, false // time.Parse could drop digits.
		case zone == "":
			layout = layout[:min(clockEnd, secondEnd)]
		case clockEnd == minuteEnd:
			layout = layout[:minuteEnd] + layout[secondEnd:]
		}
	}
	instant, err := time.Parse(layout, text)
	return instant, err == nil
}
