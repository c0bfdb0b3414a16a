package hrana

import (
	"testing"

	"quorate/internal/query"
)

func TestOnlyKnexInsertGetsTrailingNulls(t *testing.T) {
	const insert = "insert into `t` (`a`, `b`) select ? as `a`, ? as `b` union all select ? as `a`, ? as `b`"
	for text, expectedCount := range map[string]int{
		"with `c` as (select 1) " + insert: 4, "with recursive `c` as (select ?) " + insert: 5,
		"with `c` as (select ? as `a`, ? as `b` union all select ? as `a`, ? as `b`) select * from `c`": 3,
		insert: 4, insert + " returning `a`": 4,
		insert + " where true on conflict (`a`) do update set `b` = ?": 3, "insert into `t` values (?, ?), (?, ?)": 3,
	} {
		current := step{source: sqlSource{text: text}, values: make([]query.Value, 3)}
		if actual := current.buildStatement().Parameters; len(actual) != expectedCount {
			t.Errorf("%s: %d values, expected %d", text, len(actual), expectedCount)
		}
	}
}
