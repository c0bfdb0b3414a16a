package cluster_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// accountMirror is a consumer that stores a batch and its position atomically. It fails on a change that does not fit its rows, and
// on a batch after which the balances do not sum to zero.
type accountMirror struct {
	mutex             sync.Mutex
	balances, pending map[int64]int64
	position          string
}

func (m *accountMirror) applyChange(change *client.Change) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch change.Type {
	case api.ChangeBegin:
		if m.pending = map[int64]int64{}; !change.IsSnapshot {
			maps.Copy(m.pending, m.balances)
		}
	case api.ChangeCommit:
		var sum int64
		for _, balance := range m.pending {
			sum += balance
		}
		if m.balances, m.position = m.pending, change.Position; sum != 0 {
			return fmt.Errorf("balances at position %s sum to %d", change.Position, sum)
		}
	}
	if change.Old != nil {
		id := change.Old["id"].(int64)
		if balance, found := m.pending[id]; !found || balance != change.Old["balance"] {
			return fmt.Errorf("after position %s: old row = %v, expected the balance %d", m.position, change.Old, balance)
		}
		delete(m.pending, id)
	}
	if change.New != nil {
		id := change.New["id"].(int64)
		if _, found := m.pending[id]; found {
			return fmt.Errorf("after position %s: row %d is inserted again", m.position, id)
		}
		m.pending[id] = change.New["balance"].(int64)
	}
	return nil
}

// followAccounts continues from the mirror's position until the result is called.
func (f fixture) followAccounts(mirror *accountMirror) (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var follower errgroup.Group
	follower.Go(func() error {
		err := f.client.FollowChanges(ctx, client.FeedOptions{Slot: "mirror", After: mirror.position, HasSnapshot: true}, mirror.applyChange)
		if ctx.Err() == nil {
			f.t.Errorf("the stream ended: %v", err)
		}
		return nil
	})
	stop = func() { cancel(); _ = follower.Wait() }
	f.t.Cleanup(stop)
	return stop
}

func startAccountFixture(t *testing.T, options localcluster.Options) fixture {
	f := startEmptyFixture(t, options)
	_, err := f.client.Execute(f.ctx, `CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance INTEGER, note TEXT); CREATE TABLE others (body);
		INSERT INTO accounts SELECT value, 0, '' FROM generate_series(1, 200)`)
	require.NoError(t, err)
	_, err = f.client.CreateSlot(f.ctx, api.Slot{Name: "mirror", Tables: []string{"accounts"}})
	require.NoError(t, err)
	return f
}

func (f fixture) transferAmount(ctx context.Context) error {
	_, err := f.client.Run(ctx, client.Request{Statements: []client.Statement{
		client.NewStatement("UPDATE accounts SET balance = balance - 7 WHERE id = ?", 1+rand.IntN(200)),
		client.NewStatement("INSERT INTO accounts (balance, note) VALUES (3, hex(randomblob(100)))"),
		client.NewStatement("UPDATE accounts SET balance = balance + 4 WHERE id = ?", 1+rand.IntN(200)),
	}})
	return err
}

func (f fixture) startTransfers() (stop func()) {
	ctx, cancel := context.WithCancel(f.ctx)
	var writers sync.WaitGroup
	for range 3 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_ = f.transferAmount(ctx) // The mirror is compared with the table, whatever has committed.
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

func (f fixture) waitForMirror(mirror *accountMirror) {
	f.t.Helper()
	require.WaitUntil(f.t, clustertest.Timeout, "the mirror equals the table", func() bool {
		result, err := f.client.Query(f.ctx, "SELECT id, balance FROM accounts")
		expected := map[int64]int64{}
		for _, row := range result.Rows {
			expected[row[0].(int64)] = row[1].(int64)
		}
		mirror.mutex.Lock()
		defer mirror.mutex.Unlock()
		return f.t.Failed() || err == nil && maps.Equal(mirror.balances, expected)
	})
}

func (f fixture) wipeNode(node *localcluster.Node) {
	f.t.Helper()
	node.Kill()
	require.NoError(f.t, errors.Join(node.Wipe(), node.Start(), f.WaitForFullStrength(f.ctx)))
}

func TestFeedDeliversEachChangeOnceThroughWipesOfEveryNode(t *testing.T) {
	f, mirror := startAccountFixture(t, localcluster.Options{NodeCount: 5}), &accountMirror{}
	stopTransfers := f.startTransfers()
	stopFollowing := f.followAccounts(mirror)
	for range 3 {
		leader, err := f.FindLeader(f.ctx)
		require.NoError(t, err)
		f.wipeNode(leader)
	}
	require.NoError(t, f.Nodes()[0].Pause())
	time.Sleep(time.Second)
	f.Nodes()[0].Resume()
	// The consumer is away while every disk that decoded its changes is replaced.
	stopFollowing()
	for _, node := range f.Nodes() {
		f.wipeNode(node)
	}
	stopTransfers()
	if mirror.position == "" {
		t.Fatal("the mirror has no position")
	}
	f.followAccounts(mirror)
	f.waitForMirror(mirror)
}

func TestFeedSurvivesAPowerFailureOfAllNodes(t *testing.T) {
	frequentCheckpoints := []string{"--checkpoint-interval=200ms"}
	// Without a checkpoint, a node applies the creation of the slot again.
	for _, options := range []localcluster.Options{{NodeCount: 1}, {NodeCount: 1, ServeArguments: frequentCheckpoints}, {NodeCount: 3, ServeArguments: frequentCheckpoints}} {
		f := startAccountFixture(t, options)
		mirror := &accountMirror{}
		stopFollowing := f.followAccounts(mirror)
		f.waitForMirror(mirror)
		stopFollowing()
		for range 2 {
			stopTransfers := f.startTransfers()
			time.Sleep(time.Second)
			for _, node := range f.Nodes() {
				require.NoError(t, node.PowerOff())
			}
			stopTransfers()
			require.NoError(t, errors.Join(f.StartNodes(), f.WaitForFullStrength(f.ctx)))
		}
		stopFollowing = f.followAccounts(mirror)
		f.waitForMirror(mirror)
		stopFollowing()
	}
}

func (f fixture) expectPositionLost(position, expectedText string) {
	f.t.Helper()
	err := f.client.FollowChanges(f.ctx, client.FeedOptions{Slot: "mirror", After: position, DisableConfirmation: true}, func(change *client.Change) error {
		return fmt.Errorf("received %s", change.Line)
	})
	if failure, _ := errors.AsType[*client.Error](err); failure == nil || failure.Reason != api.ReasonPositionLost || !strings.Contains(failure.Message, expectedText) {
		f.t.Fatalf("error after position %q = %v, expected the reason position_lost and %q", position, err, expectedText)
	}
}

func measureFeedBytes(node *localcluster.Node) (totalBytes int64) {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "feed", "*"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			totalBytes += info.Size()
		}
	}
	return totalBytes
}

func TestStalledConsumerIsRefusedInsteadOfFillingTheDisk(t *testing.T) {
	f, mirror := startAccountFixture(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--max-feed-mib=16"}}), &accountMirror{}
	for range 40 {
		_, err := f.client.Execute(f.ctx, "UPDATE accounts SET note = randomblob(500000) WHERE id = 1")
		require.NoError(t, err)
	}
	require.WaitUntil(t, clustertest.Timeout, "the slot is lost", func() bool {
		slots, err := f.client.ListSlots(f.ctx)
		return err == nil && slots[0].IsLost
	})
	for _, node := range f.Nodes() {
		require.WaitUntil(t, clustertest.Timeout, "the feed fits its limit", func() bool { return measureFeedBytes(node) <= 17<<20 })
	}
	f.expectPositionLost("", "retention")
	stopFollowing := f.followAccounts(mirror)
	require.NoError(t, f.transferAmount(f.ctx))
	f.waitForMirror(mirror)
	stopFollowing()
	stalePosition := mirror.position
	stopFollowing = f.followAccounts(mirror)
	require.NoError(t, f.transferAmount(f.ctx))
	f.waitForMirror(mirror)
	stopFollowing()
	f.expectPositionLost(stalePosition, "precedes the confirmed position")
	parts := strings.Split(mirror.position, "-")
	f.expectPositionLost(parts[0]+"-abc-"+parts[2], "history")
	f.expectPositionLost(parts[0]+"-"+parts[1]+"-99999999", "history")

	require.NoError(t, f.client.DropSlot(f.ctx, "mirror"))
	for _, node := range f.Nodes() {
		require.WaitUntil(t, clustertest.Timeout, "the feed is empty", func() bool { return measureFeedBytes(node) == 0 })
	}
	f.expectPositionLost(mirror.position, "does not exist any more")
	_, err := f.client.CreateSlot(f.ctx, api.Slot{Name: "mirror"})
	require.NoError(t, err)
	f.expectPositionLost(mirror.position, "another slot")
}

func TestChangesCommandPrintsTheRowsOfAPostgresDatabase(t *testing.T) {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 1})
	runSQL := func(sql string) {
		_, err := f.runPostgres("postgres", sql)
		require.NoError(t, err)
	}
	runSQL(`CREATE TYPE state AS ENUM ('open', 'paid');
		CREATE TABLE invoices (id uuid PRIMARY KEY, net numeric(8,2), is_due boolean, states state[], unused int, sent timestamptz);
		CREATE TABLE ignored (id int);
		INSERT INTO invoices VALUES ('00000000-0000-0000-0000-000000000001', 1.5, true, '{open}', 1, '2026-03-01 10:00+02')`)
	url := "--url=" + f.URLs()[0]
	f.runCommand(false, `no table "public.absent"`, "changes", "create", "warehouse", url, "--database=postgres", "--table=absent")
	f.runCommand(false, "does not exist", "changes", "create", "warehouse", url, "--database=absent")
	f.runCommand(true, "starts at position", "changes", "create", "warehouse", url, "--database=postgres", "--table=invoices")
	f.runCommand(false, "already exists", "changes", "create", "warehouse", url)
	f.runCommand(true, "public.invoices", "changes", "list", url)
	command := exec.CommandContext(f.ctx, clustertest.BuildBinary(t), "changes", "follow", "warehouse", "--snapshot", url)
	output, err := command.StdoutPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	defer func() { _ = command.Process.Signal(os.Interrupt); require.NoError(t, command.Wait()) }()
	lines := bufio.NewScanner(output)
	expectBatch := func(expected ...string) {
		t.Helper()
		for _, text := range append(append([]string{`"begin"`}, expected...), `"commit"`) {
			if !lines.Scan() || !strings.Contains(lines.Text(), text) {
				t.Fatalf("line = %s, expected %s in it", lines.Text(), text)
			}
		}
	}
	const id = `"id":"00000000-0000-0000-0000-000000000001"`
	expectBatch(`"columns":[{"name":"id","type":"uuid","number":1,"key":true},{"name":"net","type":"numeric(8,2)","number":2}`,
		`{"type":"insert","schema":"public","table":"invoices","new":{`+id+`,"net":"1.50","is_due":true,"states":"{open}","unused":1,"sent":"2026-03-01 08:00:00+00"}}`)
	runSQL("INSERT INTO ignored VALUES (1)")
	runSQL("ALTER TABLE invoices DROP unused, DROP sent, DROP states, ADD state state DEFAULT 'paid'; UPDATE invoices SET net = 2")
	expectBatch(`{"name":"state","type":"state","number":7,"fill":"paid"}`, `"old":{`+id+`,"net":"1.50","is_due":true,"state":"paid"},"new":{`+id+`,"net":"2.00"`)
	runSQL("ALTER TABLE invoices ALTER net TYPE integer")
	expectBatch(`"alter"`, `"truncate"`, `"net":2,`)
	runSQL("TRUNCATE invoices")
	expectBatch(`"truncate"`)
	runSQL("DROP TABLE invoices")
	expectBatch(`{"type":"drop","schema":"public","table":"invoices"}`)
}

func TestFeedContinuesAfterARecoveryOnlyFromPositionsThatSurvived(t *testing.T) {
	f := startAccountFixture(t, localcluster.Options{NodeCount: 3})
	survivor, retained, lost := f.Nodes()[2], &accountMirror{}, &accountMirror{}
	follow := func(mirror *accountMirror) {
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		go func() { f.waitForMirror(mirror); cancel() }()
		err := f.client.FollowChanges(ctx, client.FeedOptions{Slot: "mirror", After: mirror.position, HasSnapshot: true, DisableConfirmation: true}, mirror.applyChange)
		if ctx.Err() == nil {
			t.Fatalf("the stream ended: %v", err)
		}
	}
	follow(retained)
	require.NoError(t, f.transferAmount(f.ctx))
	_, err := f.client.VerifyReplicas(f.ctx)
	require.NoError(t, err)
	require.NoError(t, f.WaitUntilDurable(f.ctx, survivor))
	survivor.Kill()
	require.NoError(t, f.transferAmount(f.ctx))
	follow(lost)
	f.KillNodes()
	f.recoverNode(survivor, true, "is now the only voter", "--force")
	require.NoError(t, survivor.Start())
	f.waitForState(survivor, api.StateLeader)
	f.client = f.connectTo(survivor)
	for range 20 { // The new history passes the index of the lost position.
		require.NoError(t, f.transferAmount(f.ctx))
	}
	f.expectPositionLost(lost.position, "history")
	follow(retained)
}

// hideSealedSegments makes each copy of those segments fail until the result is called.
func (f fixture) hideSealedSegments(nodes []*localcluster.Node) (restore func()) {
	var paths []string
	for _, node := range nodes {
		matches, err := filepath.Glob(filepath.Join(node.DataDirectory, "feed", "*.[0-9]*"))
		require.NoError(f.t, err)
		paths = append(paths, matches...)
	}
	paths = slices.DeleteFunc(paths, func(path string) bool { return os.Rename(path, path+".hidden") != nil }) // It may have been trimmed.
	return func() {
		for _, path := range paths {
			require.NoError(f.t, os.Rename(path+".hidden", path))
		}
	}
}

func TestReplacementIsReadyOnlyOnceItHasCopiedTheFeed(t *testing.T) {
	const noteBytes = 25_000 // One update of all rows fills a segment.
	f, mirror := startAccountFixture(t, localcluster.Options{NodeCount: 5}), &accountMirror{}
	stopFollowing := f.followAccounts(mirror)
	f.waitForMirror(mirror)
	stopFollowing()
	_, err := f.client.Execute(f.ctx, "UPDATE accounts SET note = randomblob(?)", noteBytes)
	require.NoError(t, errors.Join(err, f.transferAmount(f.ctx)))
	for range 1000 { // Below this number of entries, a replacement replays the log and derives the changes itself.
		_, err := f.client.Execute(f.ctx, "INSERT INTO others VALUES (1)")
		require.NoError(t, err)
	}
	_, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	for pair := range slices.Chunk(followers, 2) {
		restoreSegments := f.hideSealedSegments(slices.DeleteFunc(f.Nodes(), func(node *localcluster.Node) bool { return slices.Contains(pair, node) }))
		for _, node := range pair {
			node.Kill()
			require.NoError(t, errors.Join(node.Wipe(), node.Start()))
		}
		for _, node := range pair {
			_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.Ready || status.AwaitsFeedBacklog })
			require.NoError(t, err)
		}
		restoreSegments()
		for _, node := range pair {
			require.NoError(t, node.WaitUntilReady(f.ctx))
			if feedBytes := measureFeedBytes(node); feedBytes < 200*noteBytes {
				t.Errorf("node %s is ready with only %d bytes of the feed", node.ID, feedBytes)
			}
		}
	}
	f.followAccounts(mirror)
	f.waitForMirror(mirror)
}
