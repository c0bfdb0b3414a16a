package importer

import (
	"strings"
	"testing"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

func limitRequestMemory(t *testing.T, limitBytes int64) {
	takenBytes := memory.Requests.LimitBytes() - memory.Requests.UsedBytes() - limitBytes
	memory.Requests.Acquire(takenBytes)
	t.Cleanup(func() { memory.Requests.Release(takenBytes) })
}

func TestLargeLiteralsRestoreWithinTheMemoryOfTheirValues(t *testing.T) {
	blob := "X'" + strings.Repeat("00ff", 7<<20) + "'"
	script := "PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; CREATE TABLE t (a, b CHECK (b IS NULL)); INSERT INTO t VALUES (" + blob + ", NULL);" +
		"INSERT INTO t VALUES (CAST(X'" + strings.Repeat("41", 1<<20) + "' AS TEXT), '" + strings.Repeat("x''", 1<<20) + "'); COMMIT;"
	limitRequestMemory(t, 100<<20)
	actual := queryImported(t, strings.NewReader(script),
		"SELECT group_concat(concat_ws(' ', typeof(a), length(a), hex(substr(a, -2)), length(b), substr(b, -2))) FROM t")
	if expected := "blob 14680064 00FF,text 1048576 4141 2097152 x'"; actual != expected {
		t.Errorf("content = %q, expected %q", actual, expected)
	}
}

func TestPendingTextCountsAsRequestMemory(t *testing.T) {
	limitRequestMemory(t, 4<<20)
	script := scriptReader{source: strings.NewReader("SELECT '" + strings.Repeat("x", 8<<20) + "';")}
	defer script.reservation.Resize(0)
	if _, err := script.readStatement(); query.GetClass(err) != query.ClassLimit {
		t.Errorf("error = %v, expected the class limit", err)
	}
}
