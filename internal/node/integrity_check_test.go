package node

import (
	"context"
	"sync"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestIntegrityCheckOnANewLeaderWaitsForThePagesOfADroppedTable(t *testing.T) {
	cluster := startCluster(t)
	leader, _ := cluster.waitUntilReady()
	paused, resumeCleanup := context.WithCancel(t.Context())
	defer resumeCleanup()
	isFreeing := make(chan struct{}, 16)
	for _, n := range cluster {
		n.machine.Jobs.OnPhase = func(job api.Job) {
			if job.Phase == "freeing pages" && paused.Err() == nil {
				isFreeing <- struct{}{}
				for paused.Err() == nil && n.IsLeader() {
					time.Sleep(time.Millisecond)
				}
			}
		}
	}
	for range 12 {
		leader.executeSQL("INSERT INTO items (content) SELECT zeroblob(3000) FROM generate_series(1, 400)")
	}
	// On a fast machine, the statement becomes a job only if another write waits for it.
	leader.executeSQL("CREATE TABLE events (id INTEGER PRIMARY KEY)")
	writing, stopWrites := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for writing.Err() == nil {
				_, _ = leader.Execute(writing, newRequest("INSERT INTO events DEFAULT VALUES"), &query.Collector{})
			}
		})
	}
	// The blocking timeout counts wall time, which a loaded machine can exceed before the statement becomes a job.
	drop := newRequest("DROP TABLE items")
	drop.BlockingTimeout = query.NoTimeout
	var dropResults query.Collector
	_, err := leader.Execute(t.Context(), drop, &dropResults)
	stopWrites()
	writers.Wait()
	require.NoError(t, err)
	if failure := dropResults.Results[0].Error; failure != nil {
		t.Fatal(failure)
	}
	require.WaitUntil(t, testTimeout, "a job frees the pages", func() bool { return len(isFreeing) > 0 })
	<-isFreeing

	_, followers := cluster.waitUntilReady() // The writes can cause an election on a loaded machine.
	var results query.Collector
	checkError := make(chan error, 1)
	go func() { checkError <- followers[0].Query(t.Context(), newRequest("PRAGMA quick_check"), &results) }()
	require.WaitUntil(t, testTimeout, "the check is forwarded", func() bool { return followers[0].traffic.ForwardedReadCount.Load() > 0 })
	followers[0].takeLeadership()
	<-isFreeing
	time.AfterFunc(200*time.Millisecond, resumeCleanup)
	require.NoError(t, <-checkError)
	if actual := string(results.Results[0].Rows[0][0].Bytes()); actual != "ok" {
		t.Fatalf("quick_check = %.80q, expected ok", actual)
	}
}
