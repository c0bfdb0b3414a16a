package syntax

import (
	"slices"
	"strings"
	"testing"
)

func TestLocalMidnightsChangeNoToken(t *testing.T) {
	for _, script := range []string{
		"", ";;", "-- comment", "'unterminated", "/* a */ SELECT*FROM t; ; VALUES(?); -- b", "SELECT " + strings.Repeat("(", 5000) + "; SELECT 1",
		"CREATE TRIGGER w AFTER INSERT ON t BEGIN SELECT 1; END; DELETE FROM t",
	} {
		marked := AddLocalMidnights(script, []string{"23:00:00", "22:00:00", "23:00:00"})
		if !slices.EqualFunc(Tokenize(script), Tokenize(marked), func(left, right Token) bool { return left.Text == right.Text }) {
			t.Errorf("%.80q became %.200q", script, marked)
		}
	}
}
