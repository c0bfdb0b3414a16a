package syntax

import (
	"slices"
	"strings"
)

// The Go client sends a time in UTC, where a midnight east of UTC belongs to the previous day. A comment in
// the statement lists the UTC times of day of such parameters, so that a date parameter keeps its day.
const localMidnightPrefix = " /* quorate_local_midnight "

// AddLocalMidnights puts the comment with timesOfDay, which have the layout time.TimeOnly, in each statement of script.
// It follows the first token, because CutStatement omits a leading comment.
func AddLocalMidnights(script string, timesOfDay []string) string {
	if len(timesOfDay) == 0 {
		return script
	}
	comment := localMidnightPrefix + strings.Join(slices.Compact(slices.Sorted(slices.Values(timesOfDay))), " ") + " */"
	var marked strings.Builder
	for FindStatementStart(script) >= 0 {
		_, rest := CutStatement(script)
		scanner := NewScanner(script)
		verb := scanner.skipEmptyStatements()
		if verb.Kind != KindWord { // The statement is invalid.
			break
		}
		verbEnd := verb.EndOffset()
		marked.WriteString(script[:verbEnd] + comment + script[verbEnd:len(script)-len(rest)])
		script = rest
	}
	return marked.String() + script
}

// ListLocalMidnights returns the timesOfDay that AddLocalMidnights has put in sql.
func ListLocalMidnights(sql string) []string {
	scanner := NewScanner(sql)
	list, found := strings.CutPrefix(sql[scanner.Next().EndOffset():], localMidnightPrefix)
	if !found {
		return nil
	}
	list, _, _ = strings.Cut(list, "*/")
	return strings.Fields(list)
}
