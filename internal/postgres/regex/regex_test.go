package regex

import (
	"errors"
	"strings"
	"testing"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

func TestBacktrackingStopsAtItsLimits(t *testing.T) {
	for pattern, text := range map[string]string{`(?:a*)*(?=b)`: strings.Repeat("a", 100), `^a*(?=b)`: strings.Repeat("a", 10*maxRecursionDepth)} {
		expression, err := Compile(pattern, Options{})
		if err == nil {
			_, err = expression.Match([]byte(text))
		}
		if failure, _ := errors.AsType[*query.Error](err); failure == nil || failure.Code != sqlstate.ProgramLimitExceeded {
			t.Errorf("%s: error %v, expected SQLSTATE 54000", pattern, err)
		}
	}
}

// FuzzSearch checks that matches advance and lie on the boundaries of characters.
func FuzzSearch(f *testing.F) {
	for _, pattern := range []string{`(?i)(a|é)+?\m[^]b-d\w]{1,2}(?<!x)$`, `(\w)\1|`, `***=[`} {
		f.Add(pattern, "aé ]xx")
	}
	f.Fuzz(func(t *testing.T, pattern, text string) {
		expression, err := Compile(pattern, Options{})
		if err != nil || !utf8.ValidString(text) {
			return
		}
		search, err := expression.NewSearch([]byte(text), 0, false)
		if err != nil {
			return
		}
		for previousEnd, match := 0, search.FindNext(); match != nil; previousEnd, match = match[1], search.FindNext() {
			if match[0] < previousEnd || !utf8.ValidString(text[match[0]:match[1]]) || len(match) != 2*expression.CountGroups()+2 {
				t.Fatalf("%q matches %q at %v after offset %d", pattern, text, match, previousEnd)
			}
		}
	})
}
