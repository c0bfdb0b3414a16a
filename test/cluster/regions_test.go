package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

// startRegions starts three voters in region east and three replicas in region west. Each node's join list names all six.
func startRegions(t *testing.T) (f fixture, east, west []*localcluster.Node) {
	f = startAccountFixture(t, localcluster.Options{NodeCount: 3, ChooseEnvironment: func(nodeID string) []string {
		return []string{"QUORATE_ZONE=" + map[bool]string{true: "east/", false: "west/"}[nodeID <= "n3"] + nodeID}
	}})
	east = f.Nodes()
	for number := 4; number <= 6; number++ {
		node, err := f.AddNode(fmt.Sprint("n", number))
		require.NoError(t, err)
		west = append(west, node)
	}
	f.JoinAllNodes()
	require.NoError(t, f.StartNodes())
	f.waitForRoles(east, west)
	return f, east, west
}

func (f fixture) waitForRoles(voters, replicas []*localcluster.Node) {
	f.t.Helper()
	for _, node := range slices.Concat(voters, replicas) {
		_, err := node.WaitForStatus(f.ctx, func(status api.Status) bool {
			return status.Ready && slices.ContainsFunc(status.Members, func(member api.MemberStatus) bool {
				return member.Incarnation == status.Incarnation && member.IsReplica == slices.Contains(replicas, node) && member.HasSlot != member.IsReplica
			})
		})
		require.NoError(f.t, err)
	}
}

func joinURLs(nodes []*localcluster.Node) string {
	var urls []string
	for _, node := range nodes {
		urls = append(urls, node.URL())
	}
	return "--url=" + strings.Join(urls, ",")
}

func TestSwitchoverUnderChurnLosesNoWriteAndServesNoStaleRead(t *testing.T) {
	f, east, west := startRegions(t)
	mirror := &accountMirror{}
	f.followAccounts(mirror)
	ctx, stop := context.WithCancel(f.ctx)
	var clients sync.WaitGroup
	for _, reader := range []*localcluster.Node{east[1], west[1]} {
		connection := f.connectTo(reader)
		clients.Go(func() {
			for count := int64(1); ctx.Err() == nil && !t.Failed(); count++ {
				_, writeError := f.client.Execute(f.ctx, "INSERT INTO others VALUES (?)", reader.ID)
				result, err := connection.Query(f.ctx, "SELECT count(*) FROM others WHERE body = ?", reader.ID)
				if err := errors.Join(writeError, err, f.transferAmount(f.ctx)); err != nil || result.Rows[0][0] != count {
					t.Errorf("rows on %s = %v with error %v, expected %d", reader.ID, result.Rows, err, count)
				}
			}
		})
	}
	defer clients.Wait()
	defer stop()
	f.runCommand(false, "has 0 reachable members", "region", "switch", "north", "--yes", joinURLs(east))
	f.runCommand(false, "loses nothing", "region", "promote", "west", "--yes", joinURLs(west))
	for _, region := range []string{"west", "east", "west"} {
		for _, node := range []*localcluster.Node{east[0], west[0]} {
			node.Kill()
			require.NoError(t, errors.Join(node.Wipe(), node.Start()))
			f.waitForState(node, api.StateLearner)
		}
		voters, replicas := west, east
		if region == "east" {
			voters, replicas = east, west
		}
		f.waitForRoles(replicas, voters)
		f.runCommand(true, "Region "+region+" has the voters", "region", "switch", region, "--yes", joinURLs(replicas))
		f.waitForRoles(voters, replicas)
	}
	stop()
	clients.Wait()
	f.waitForMirror(mirror)
}

func TestPromotedRegionContinuesAndFencesTheLostOne(t *testing.T) {
	f, east, west := startRegions(t)
	mirror := &accountMirror{}
	stopFollowing := f.followAccounts(mirror)
	f.waitForMirror(mirror)
	stopFollowing()
	west[0].Kill()
	require.NoError(t, f.transferAmount(f.ctx))
	f.createTable(east[0], "replicated")
	f.expectTables(west[2], "accounts,others,replicated")
	for _, node := range east {
		require.NoError(t, node.Pause())
	}
	f.waitForState(west[1], api.StateNoQuorum)
	f.waitForState(west[2], api.StateNoQuorum)
	f.runCommand(false, "n4 does not answer", "region", "promote", "west", "--yes", joinURLs(west[1:]))
	require.NoError(t, west[0].Start())
	for _, node := range west {
		require.NoError(t, node.Reboot())
	}
	for _, node := range west {
		f.waitForState(node, api.StateNoQuorum)
	}
	if output := f.runCommand(true, "written at 20", "region", "promote", "west", "--yes", joinURLs(west[:1])); strings.Contains(output, "n4 leads") {
		t.Errorf("output = %q, expected a newer replica than n4", output)
	}
	f.waitForRoles(west, nil)
	f.runCommand(true, "Nothing changed", "region", "promote", "west", "--yes", joinURLs(west))
	if paths, _ := filepath.Glob(filepath.Join(west[0].DataDirectory, "data-of-cluster-*", "database")); len(paths) != 1 {
		t.Errorf("former databases of n4 = %q, expected one", paths)
	}
	f.createTable(west[0], "promoted")

	for _, node := range east {
		node.Resume()
	}
	for _, node := range east {
		f.waitForState(node, api.StateFenced)
	}
	for _, node := range east {
		node.Kill()
		require.NoError(t, errors.Join(node.Wipe(), node.Start()))
	}
	f.waitForRoles(west, east)
	f.expectTables(east[0], "accounts,others,replicated,promoted")
	f.client = clustertest.NewClient(t, f.Cluster)
	f.followAccounts(mirror)
	f.waitForMirror(mirror)
	f.runCommand(true, "Region east has the voters", "region", "switch", "east", "--yes", joinURLs(west))
}
