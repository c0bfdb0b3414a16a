package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
)

func (n *testNode) verifyReplicas() (verification api.Verification) {
	require.NoError(n.t, retryUnavailable(n.t, func() (err error) {
		verification, err = n.VerifyReplicas(n.t.Context())
		return err
	}))
	return verification
}

func (c testCluster) expectConsistency() {
	c[0].t.Helper()
	_, followers := c.waitUntilReady()
	if verification := followers[0].verifyReplicas(); !verification.Consistent || len(verification.Replicas) != len(c) {
		c[0].t.Fatalf("verification = %+v, expected %d equal digests", verification, len(c))
	}
}

func TestVerificationDetectsADivergedReplica(t *testing.T) {
	cluster := startCluster(t)
	leader, followers := cluster.waitUntilReady()
	index := leader.executeSQL("INSERT INTO items VALUES (1, 'replicated')")
	cluster.expectConsistency()

	diverged := followers[0]
	diverged.stopAfterCheckpoint(index)
	diverged.startWith(func(n *Node, ctx context.Context) error {
		const itemsPage = 1
		checkpoint, pages, page := n.machine.Store.LastCheckpoint(), n.machine.Store.Writer(), make([]byte, pagestore.PageSize)
		return errors.Join(pages.ReadPage(0, itemsPage, page),
			pages.WritePage(0, itemsPage, bytes.ReplaceAll(page, []byte("replicated"), []byte("only local"))),
			pages.Commit(checkpoint.Index, checkpoint.Metadata), n.Run(ctx))
	})
	cluster.waitUntilReady()

	verification, digests := leader.verifyReplicas(), map[string]string{}
	for _, replica := range verification.Replicas {
		digests[replica.NodeID] = replica.Digest
	}
	getDigest := func(n *testNode) string { return digests[string(n.settings.NodeID)] }
	if verification.Consistent || getDigest(diverged) == "" || getDigest(diverged) == getDigest(leader) ||
		getDigest(followers[1]) != getDigest(leader) {
		t.Fatalf("verification = %+v, expected only node %s to differ", verification, diverged.settings.NodeID)
	}
}

// corruptContent flips a bit of content, which must be incompressible, in the stopped node's page store.
func (n *testNode) corruptContent(content []byte) {
	paths, err := filepath.Glob(filepath.Join(n.settings.DataDirectory, "database", "*.segment"))
	require.NoError(n.t, err)
	corrupted, matchCount := bytes.Clone(content), 0
	corrupted[0] ^= 1
	for _, path := range paths {
		stored, err := os.ReadFile(path)
		require.NoError(n.t, err)
		matchCount += bytes.Count(stored, content)
		require.NoError(n.t, os.WriteFile(path, bytes.ReplaceAll(stored, content, corrupted), 0o600))
	}
	if matchCount == 0 {
		n.t.Fatalf("no segment of %v contains %x", paths, content)
	}
}

func TestLeaderWithACorruptPageResignsAndIsRepaired(t *testing.T) {
	cluster := startCluster(t)
	leader, followers := cluster.waitUntilReady()
	content := make([]byte, 3000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	damaged, incarnation := followers[0], followers[0].self.Incarnation()
	damaged.stopAfterCheckpoint(leader.executeSQL(fmt.Sprintf("INSERT INTO items VALUES (1, x'%x')", content)))
	damaged.corruptContent(content[1000:1032])
	damaged.start()
	cluster.waitUntilReady()
	require.WaitUntil(t, testTimeout, "the damaged node leads", func() bool {
		return damaged.TransferLeadership(t.Context(), string(damaged.settings.NodeID)) == nil
	})

	damaged.expectInteger(fmt.Sprintf("SELECT count(*) FROM items WHERE content = x'%x'", content), 1)
	require.WaitUntil(t, testTimeout, "the node is repaired", func() bool { return damaged.GetStatus().SnapshotCount > 0 })
	cluster.expectConsistency()
	if actual := damaged.self.Incarnation(); actual != incarnation {
		t.Errorf("incarnation = %s, expected %s", actual, incarnation)
	}
}

func TestReadErrorOfTheDiskStartsARepair(t *testing.T) {
	cluster := startCluster(t)
	leader, _ := cluster.waitUntilReady()
	_ = leader.router.ClassifyReadError(&os.PathError{Op: "read", Path: "00000001.segment", Err: syscall.EIO})
	require.WaitUntil(t, testTimeout, "the node is repaired", func() bool { return leader.GetStatus().SnapshotCount > 0 })
	cluster.expectConsistency()
}
