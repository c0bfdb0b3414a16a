package sqlite

import (
	"strings"
	"testing"

	"quorate/internal/query"
)

func TestAggregateThatIsFinalizedWithoutMemoryFailsItsStatement(t *testing.T) {
	conn, _ := openTestConn(t)
	_, err := conn.QueryInteger("SELECT pg_only_row(zeroblob(1000000)) OVER (ROWS UNBOUNDED PRECEDING)" +
		strings.Repeat(", zeroblob(500000 + value)", 60) + " FROM generate_series(1, 1)")
	if err == nil || query.GetClass(err) != query.ClassLimit {
		t.Fatalf("error = %v, expected the memory limit", err)
	}
}

func TestErrorMessageIsTruncated(t *testing.T) {
	conn, _ := openTestConn(t)
	_, err := conn.QueryInteger("SELECT json_extract('1', printf('%.*c', 1000000, 'x'))")
	if length := len(err.Error()); length > 20<<10 {
		t.Fatalf("the message has %d bytes", length)
	}
}
