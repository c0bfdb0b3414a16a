package httpclients

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func testExactValues(t *testing.T, cluster *localcluster.Cluster) {
	ctx, database := clustertest.NewContext(t), clustertest.NewClient(t, cluster)
	_, err := database.Execute(ctx, "CREATE TABLE samples (value)")
	require.NoError(t, err)
	for _, expected := range []any{
		nil, int64(math.MinInt64), int64(math.MaxInt64), 2.0, 0.1, 5e-324, math.MaxFloat64, math.Inf(-1),
		"", "x'cafe'", "Köln\x00🚚\u2028<", "K\xf6ln", []byte{}, bytes.Repeat([]byte{0, 202, 254}, 100_000),
	} {
		inserted, err := database.Execute(ctx, "INSERT INTO samples VALUES (?)", expected)
		require.NoError(t, err)
		result, err := database.Query(ctx, "SELECT value FROM samples WHERE rowid = ?", inserted.LastInsertID)
		if err != nil || !reflect.DeepEqual(result.Rows, [][]any{{expected}}) {
			t.Errorf("read %.100s with error %v, expected %.100s", fmt.Sprintf("%#v", result.Rows), err, fmt.Sprintf("%#v", expected))
		}
	}
}

func testLargeResult(t *testing.T, cluster *localcluster.Cluster) {
	const sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 100000) SELECT i, json(iif(i = ?, '{', '{}')) FROM n"
	_, follower := findLeaderAndFollower(t, cluster)
	database, err := client.New(client.Options{URLs: []string{follower.URL()}, DisableLeaderTracking: true})
	require.NoError(t, err)
	defer database.Close()
	for rowCount, expectedClass := range map[int64]client.ErrorClass{100_000: "", 90_000: client.ClassSQL} {
		var actualCount int64
		_, err := database.Run(clustertest.NewContext(t), client.Request{
			Statements: []client.Statement{client.NewStatement(sql, rowCount+1)},
			HandleRow: func(_ int, _ []string, row []any) error {
				if actualCount++; row[0] != actualCount {
					return fmt.Errorf("row %d is %v", actualCount, row)
				}
				return nil
			},
		})
		if expectClass(t, err, expectedClass); actualCount != rowCount {
			t.Errorf("received %d rows, expected %d", actualCount, rowCount)
		}
	}
}

func testAdministration(t *testing.T, cluster *localcluster.Cluster) {
	ctx, database := clustertest.NewContext(t), clustertest.NewClient(t, cluster)
	_, follower := findLeaderAndFollower(t, cluster)
	require.NoError(t, database.CheckReady(ctx))
	require.NoError(t, database.TransferLeadership(ctx, follower.ID))
	if members, err := database.GetMembers(ctx); err != nil || members.Leader != follower.ID || len(members.Members) != 5 {
		t.Errorf("members %+v with error %v, expected 5 led by %s", members, err, follower.ID)
	}
	if events, err := database.GetHistory(ctx); err != nil || len(events) < 5 {
		t.Errorf("history %+v with error %v, expected an event for each member", events, err)
	}
	if verification, err := database.VerifyReplicas(ctx); err != nil || !verification.Consistent {
		t.Errorf("verification %+v with error %v", verification, err)
	}
	require.NoError(t, database.ChangeMembers(ctx, api.MemberChange{Operation: api.OperationResize, VoterCount: 5}))
	expectClass(t, database.ChangeMembers(ctx, api.MemberChange{Operation: "promote"}), client.ClassInvalid)
	if metrics := fetchBody(t, follower.URL()+"/metrics", "", ""); !strings.Contains(metrics, "\nquorate_") {
		t.Errorf("/metrics has no quorate_ metric: %.300s", metrics)
	}
}

func testWritesAcrossLeaderKill(t *testing.T, cluster *localcluster.Cluster) {
	const writerCount, writeCount = 16, 30
	ctx, database := clustertest.NewContext(t), clustertest.NewClient(t, cluster)
	leader, _ := findLeaderAndFollower(t, cluster)
	_, err := database.Execute(ctx, "CREATE TABLE counter AS SELECT 0 AS value")
	require.NoError(t, err)
	var writers errgroup.Group
	for writerIndex := range writerCount {
		writers.Go(func() (err error) {
			for index := 0; index < writeCount && err == nil; index++ {
				if writerIndex == 0 && index == writeCount/3 {
					leader.Kill()
				}
				_, err = database.Execute(ctx, "UPDATE counter SET value = value + 1")
			}
			return err
		})
	}
	require.NoError(t, writers.Wait())
	if result, err := database.Query(ctx, "SELECT value FROM counter"); err != nil || result.Rows[0][0] != int64(writerCount*writeCount) {
		t.Fatalf("counter %v with error %v, expected %d", result.Rows, err, writerCount*writeCount)
	}
}

func testUsers(t *testing.T, cluster *localcluster.Cluster) {
	ctx, administrator := clustertest.NewContext(t), clustertest.NewClient(t, cluster)
	user, options := api.User{Name: "reports", Role: api.RoleRead}, cluster.GetClientOptions()
	options.User, options.Password = user.Name, "pässword: long enough"
	reader, err := client.New(options)
	require.NoError(t, err)
	defer reader.Close()
	// Each node authenticates against the users that it has applied.
	waitForClass := func(expected client.ErrorClass) {
		require.NoError(t, localcluster.WaitUntil(ctx, nil, func() error {
			if _, err := reader.Execute(ctx, "CREATE TABLE forbidden (id)"); client.GetErrorClass(err) != expected {
				return fmt.Errorf("the write of a reader has class %q, expected %q", client.GetErrorClass(err), expected)
			}
			return nil
		}))
	}
	require.NoError(t, administrator.PutUser(ctx, user, options.Password))
	waitForClass(client.ClassForbidden)
	_, err = reader.Query(ctx, "SELECT 1")
	require.NoError(t, err)
	if users, err := administrator.ListUsers(ctx); err != nil || !slices.Contains(users, user) {
		t.Errorf("users %v with error %v, expected %v among them", users, err, user)
	}
	require.NoError(t, administrator.DeleteUser(ctx, user.Name))
	waitForClass(client.ClassUnauthenticated)
}
