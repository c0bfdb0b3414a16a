package sqltest

import (
	"fmt"
	"math"
	"strconv"
	"testing"

	"quorate/internal/query"
	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlite"
)

func TestCompareValuesAgreesWithSQLite(t *testing.T) {
	node := newTestNode(t)
	values := []query.Value{query.NewBlob([]byte("a")), query.NewBlob([]byte("B"))}
	for _, integer := range []int64{math.MinInt64, 1, 1<<53 + 1, math.MaxInt64} {
		values = append(values, query.NewInteger(integer), query.NewReal(float64(integer)))
	}
	for _, text := range []string{"9", "10", "a", "a ", "a\t", "B", "_", "É", "é", "a\x00b", "A\x00c"} {
		values = append(values, query.NewText(text))
	}
	names := []string{"BINARY", "nocase", "RTRIM"}
	for name := range function.Collations {
		names = append(names, function.Prefix+name)
	}
	for _, name := range names {
		request := newRequest(false, fmt.Sprintf("SELECT (?1 > ?2 COLLATE %[1]s) - (?1 < ?2 COLLATE %[1]s)", name))
		for _, left := range values {
			for _, right := range values {
				request.Statements[0].Parameters = []query.Value{left, right}
				if actual, expected := sqlite.CompareValues(left, right, sqlite.FindCollation(name)), node.queryRequest(request); strconv.Itoa(actual) != expected {
					t.Errorf("order of %v and %v under %s is %d, expected %s", left, right, name, actual, expected)
				}
			}
		}
	}
}
