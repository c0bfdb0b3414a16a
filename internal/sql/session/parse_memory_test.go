package session

import (
	"strings"
	"testing"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

func TestQueryIsParsedOnlyWithinRequestMemory(t *testing.T) {
	sql := "SELECT /* /* */ a FROM t WHERE a IN (" + strings.Repeat("1, ", 100_000) + "1) FOR UPDATE"
	usedBytes := memory.Requests.UsedBytes()
	if tree, _, err := parseQuery(sql); tree == nil || memory.Requests.UsedBytes() > usedBytes {
		t.Fatalf("error %v with %d reserved bytes, expected a tree and %d", err, memory.Requests.UsedBytes(), usedBytes)
	}
	occupiedBytes := memory.Requests.LimitBytes() - 4<<20
	memory.Requests.Acquire(occupiedBytes)
	defer memory.Requests.Release(occupiedBytes)
	if _, _, err := parseQuery(sql); query.GetClass(err) != query.ClassOverloaded {
		t.Errorf("error = %v, expected the class overloaded", err)
	}
}

func TestDefinitionIsParsedOnlyWithinRequestMemory(t *testing.T) {
	occupiedBytes := memory.Requests.LimitBytes() - 1<<20
	memory.Requests.Acquire(occupiedBytes)
	defer memory.Requests.Release(occupiedBytes)
	list := "(" + strings.Repeat(strings.Repeat("(", 200)+"1"+strings.Repeat(")", 200)+",", 100) + "1)"
	_, _, queryError := parseQuery("SELECT 1 IN " + list)
	_, alterError := new(Session).buildFormIndexDrops("ALTER TABLE t ADD c CHECK (c IN " + list + ")")
	createError := new(Session).checkQueryNames(`CREATE TABLE "t" (c CHECK (c IN ` + list + "))")
	for verb, err := range map[string]error{"SELECT": queryError, "ALTER": alterError, "CREATE": createError} {
		if err == nil || query.GetClass(err) != query.ClassOverloaded {
			t.Errorf("%s: error = %v, expected the class overloaded", verb, err)
		}
	}
}
