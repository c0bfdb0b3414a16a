package cluster_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

func (f fixture) postBody(node *localcluster.Node, path, body string) error {
	response, err := http.Post(node.URL()+path, "application/json", strings.NewReader(body))
	if err != nil {
		return fmt.Errorf("the body was refused before its end: %w", err)
	}
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 300))
	if _, err := io.Copy(io.Discard, response.Body); err != nil || strings.Contains(string(start), `"error"`) {
		return fmt.Errorf("%s: %s", response.Status, start)
	}
	return nil
}

func (f fixture) executeOverPostgres(node *localcluster.Node, sql string, arguments ...any) error {
	connection, err := pgx.Connect(f.ctx, node.PostgresURL())
	if err != nil {
		return err
	}
	defer connection.Close(f.ctx)
	_, err = connection.Exec(f.ctx, sql, arguments...)
	return err
}

func TestNoRequestTakesANodeBeyondItsMemory(t *testing.T) {
	const memoryMiB = 1024
	f := startFixtureWith(t, localcluster.Options{
		NodeCount: 3, ServeArguments: []string{fmt.Sprint("--memory-mib=", memoryMiB), "--blocking-timeout=0"},
	})
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	require.NoError(t, f.postBody(leader, "/db/execute", `["CREATE TABLE large (content TEXT)"]`))
	text := strings.Repeat("x", 64<<20)
	write := func(node *localcluster.Node, body string) func() error {
		return func() error { return f.postBody(node, "/db/request", body) }
	}
	insertText := func(length int) string { return `[["INSERT INTO large VALUES (?)", "` + text[:length] + `"]]` }
	concatenations := strings.Repeat("length(group_concat(substr(content, 1, 4000000), random())) + ", 40) + "0 FROM large WHERE rowid BETWEEN 2 AND 4"
	for _, load := range []struct {
		name                         string
		clientCount, minSuccessCount int
		send                         func() error
	}{
		{"the largest parameter", 1, 1, write(leader, insertText(len(text)))},
		{"a write larger than the cache", 1, 1, write(leader, `["INSERT INTO large SELECT hex(zeroblob(15e6)) FROM generate_series(1, 9)"]`)},
		{"concurrent large writes", 6, 1, write(leader, insertText(32<<20))},
		{"forwarded large writes", 6, 1, write(followers[0], insertText(32<<20))},
		{"large parameters over PostgreSQL", 8, 1, func() error { return f.executeOverPostgres(leader, "SELECT length($1::text)", text[:32<<20]) }},
		{"a long list over PostgreSQL", 2, 0, func() error {
			return f.executeOverPostgres(leader, "SELECT 1 IN (1"+strings.Repeat(",1", 5_000_000)+")")
		}},
		{"too many values", 4, 0, write(leader, `[["DELETE FROM large WHERE 0"`+strings.Repeat(",1234", 2_000_001)+"]]")},
		{"large results of writes", 6, 1, write(leader, `["DELETE FROM large WHERE 0", "SELECT zeroblob(1e6) FROM generate_series(1, 95)"]`)},
		{"large results of queries", 12, 0, write(leader, `["SELECT hex(zeroblob(30e6))"]`)},
		{"a query beyond the limit", 2, 0, write(leader, `["SELECT `+concatenations+`"]`)},
		{"a write beyond the limit", 1, 0, write(leader, `["INSERT INTO large SELECT `+concatenations+`"]`)},
	} {
		var clients sync.WaitGroup
		var successCount atomic.Int64
		for range load.clientCount {
			clients.Go(func() {
				if err := load.send(); err != nil {
					t.Logf("%s: %v", load.name, err)
				} else {
					successCount.Add(1)
				}
			})
		}
		clients.Wait()
		if actual := int(successCount.Load()); actual < load.minSuccessCount {
			t.Errorf("%s: %d requests succeeded, expected at least %d", load.name, actual, load.minSuccessCount)
		}
		for _, node := range f.Nodes() {
			process, err := procfs.NewProc(node.ProcessID())
			require.NoError(t, err)
			status, err := process.NewStatus()
			t.Logf("%s: the peak of node %s is %d MiB", load.name, node.ID, status.VmHWM>>20)
			if err != nil || status.VmHWM > memoryMiB<<20 {
				t.Fatalf("node %s exceeded %d MiB (error %v)", node.ID, memoryMiB, err)
			}
		}
		f.insertRows(1)
	}
}
