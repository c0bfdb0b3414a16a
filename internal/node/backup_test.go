package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/klauspost/compress/zstd"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service/backup"
)

func TestBackupAndRestoreThroughFollowers(t *testing.T) {
	cluster := startCluster(t)
	leader, followers := cluster.waitUntilReady()
	leader.executeSQL("INSERT INTO items VALUES (1, zeroblob(1500000)), (2, 'second')")
	backup, err := followers[0].OpenBackup(t.Context())
	require.NoError(t, err)
	leader.executeSQL("DELETE FROM items")
	image, err := io.ReadAll(backup)
	require.NoError(t, backup.Close())
	if err != nil || int64(len(image)) != backup.SizeBytes {
		t.Fatalf("read %d bytes with error %v, expected %d", len(image), err, backup.SizeBytes)
	}

	_, err = followers[1].Restore(t.Context(), bytes.NewReader(image), false)
	requireClass(t, err, query.ClassInvalid)
	leader.expectItemCount(0)
	_, err = followers[1].Restore(t.Context(), bytes.NewReader(image), true)
	require.NoError(t, err)
	leader.expectItemCount(2)
	cluster.expectConsistency()
}

func TestLaggingFollowerServesNoOutdatedBackup(t *testing.T) {
	leader, followers := startCluster(t).waitUntilReady()
	followers[0].restartWithStalledApplier()
	leader.executeSQL("INSERT INTO items DEFAULT VALUES")
	followers[0].expectItemCount(1)
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if backup, err := followers[0].OpenBackup(ctx); err == nil {
		backup.Close()
		t.Fatal("a follower without the acknowledged write served a backup")
	}
}

// A backup of this size is replicated before its checksum has arrived.
func TestStreamedBackupReplacesTheDatabaseOnlyIfItIsIntact(t *testing.T) {
	require.LongRun(t)
	const rowCount = minStreamedFileBytes>>20 + 1
	cluster := startCluster(t)
	leader, followers := cluster.waitUntilReady()
	leader.executeSQL(fmt.Sprintf("INSERT INTO items SELECT value, zeroblob(1 << 20) FROM generate_series(1, %d)", rowCount))
	image, err := followers[0].OpenBackup(t.Context())
	require.NoError(t, err)
	intact, err := io.ReadAll(image)
	require.NoError(t, errors.Join(err, image.Close()))
	leader.executeSQL("DELETE FROM items WHERE id > 1")

	flipped, databaseBytes := bytes.Clone(intact), len(intact)-backup.TrailerBytes
	flipped[len(flipped)/2] ^= 1
	corruptWithoutTrailer := bytes.Clone(intact[:databaseBytes])
	clear(corruptWithoutTrailer[len(corruptWithoutTrailer)/2:])
	for name, damaged := range map[string][]byte{
		"checksum": flipped, "truncated": intact[:3<<20], "does not match": intact[:len(intact)-1], "restore: ": corruptWithoutTrailer,
	} {
		if _, err := leader.Restore(t.Context(), bytes.NewReader(damaged), true); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("error = %v, expected one with %q", err, name)
		}
		leader.expectItemCount(1)
	}
	for n, source := range map[*testNode][]byte{followers[1]: intact, leader: intact[:databaseBytes]} {
		_, err = n.Restore(t.Context(), bytes.NewReader(source), true)
		require.NoError(t, err)
		leader.expectItemCount(rowCount)
		leader.executeSQL("DELETE FROM items WHERE id > 1")
	}
	cluster.expectConsistency()
}

func TestStreamedSQLiteFileReplacesTheDatabaseOnlyIfItPassesItsCheck(t *testing.T) {
	require.LongRun(t)
	const rowCount = minStreamedFileBytes>>20 + 1
	n := startStandalone(t)
	n.executeSQL(fmt.Sprintf("INSERT INTO items SELECT value, zeroblob(1 << 20) FROM generate_series(1, %d)", rowCount))
	n.executeSQL("CREATE TABLE parcels (weight INTEGER, label TEXT)")
	n.executeSQL("CREATE INDEX by_label ON parcels (upper(label))")
	n.executeSQL("INSERT INTO parcels VALUES (1, 'fragile')")
	image, err := n.OpenBackup(t.Context())
	require.NoError(t, err)
	intact, err := io.ReadAll(image)
	require.NoError(t, errors.Join(err, image.Close()))
	n.executeSQL("DELETE FROM items WHERE id > 1")
	// SQLite has committed to the file in WAL mode, and the former trailer follows its pages.
	intact[18], intact[19], intact[27], intact[95] = 2, 2, 1, 1

	corrupt := bytes.Clone(intact)
	clear(corrupt[len(corrupt)/2:][:1<<20])
	for message, source := range map[string]io.Reader{
		"truncated": bytes.NewReader(intact[:3<<20]), "integrity check": bytes.NewReader(corrupt),
		"withheld": io.MultiReader(bytes.NewReader(intact), iotest.ErrReader(errors.New("withheld"))),
	} {
		if _, err := n.Restore(t.Context(), source, true); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("error = %v, expected one with %q", err, message)
		}
		n.expectItemCount(1)
	}
	for warningCount, source := range [][]byte{intact, bytes.Replace(intact, []byte("FRAGILE"), []byte("FRAGILe"), 1)} {
		warnings, err := n.Restore(t.Context(), bytes.NewReader(source), true)
		if require.NoError(t, err); len(warnings) != warningCount {
			t.Errorf("warnings = %q, expected %d", warnings, warningCount)
		}
		n.expectItemCount(rowCount)
		n.expectInteger("SELECT count(*) FROM parcels WHERE upper(label) = 'FRAGILE'", 1)
		n.executeSQL("DELETE FROM items WHERE id > 1")
	}
}

func TestCompressedInputIsRestoredOnlyIfItIsComplete(t *testing.T) {
	n := startStandalone(t)
	encoder, err := zstd.NewWriter(nil)
	require.NoError(t, err)
	firstFrame := encoder.EncodeAll([]byte("CREATE TABLE items (id); INSERT INTO items VALUES (1);\n"), nil)
	frames := encoder.EncodeAll([]byte("INSERT INTO items VALUES (2);\n"), bytes.Clone(firstFrame))
	flipped := bytes.Clone(frames)
	flipped[len(flipped)-8] ^= 1
	for name, source := range map[string]io.Reader{
		"truncated": bytes.NewReader(frames[:len(frames)-10]), "flipped": bytes.NewReader(flipped),
		"withheld": io.MultiReader(bytes.NewReader(firstFrame), iotest.ErrReader(errors.New("withheld"))),
	} {
		if _, err := n.Restore(t.Context(), source, true); query.GetClass(err) != query.ClassInvalid || !strings.Contains(err.Error(), "Zstandard") {
			t.Errorf("%s: error = %v, expected invalid Zstandard input", name, err)
		}
		n.expectItemCount(0)
	}
	_, err = n.Restore(t.Context(), bytes.NewReader(frames), true)
	require.NoError(t, err)
	n.expectItemCount(2)
}
