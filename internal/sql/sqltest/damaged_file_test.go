package sqltest

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/importer"
	"quorate/internal/storage/pagestore"
)

// Offsets in an interior page of a b-tree.
const cellCountOffset, rightChildOffset = 3, 8

func TestDamagedTableCanBeBackedUpAndDroppedWithoutHarmToOthers(t *testing.T) {
	require.LongRun(t)
	intact := openPlainDatabase(t, 0, `CREATE TABLE t AS SELECT value AS id, zeroblob(3000) AS body FROM generate_series(1, 1500);
		CREATE TABLE other AS SELECT 'kept' AS note; CREATE TABLE freed (a); DROP TABLE freed`).readFile()
	setLastChild := func(number uint32) func([]byte) {
		return func(root []byte) {
			binary.BigEndian.PutUint32(root[rightChildOffset:], number)
		}
	}
	for name, damage := range map[string]func(pagesFromRoot []byte){
		"pointer beyond the file": setLastChild(1 << 20),
		"pointer to the schema":   setLastChild(1),
		"cycle":                   setLastChild(2),
		"invalid page type":       func(pages []byte) { pages[1400*pagestore.PageSize] = 0xff },
	} {
		t.Run(name, func(t *testing.T) {
			node, restored, file := newJobNode(t), newTestNode(t), slices.Clone(intact)
			damage(file[pagestore.PageSize:])
			node.installFile(file)
			requireContains(t, listImportWarnings(t, node.readBackup()), "the database was damaged when it was taken")
			for _, sql := range []string{"CREATE INDEX i ON t (id)", "VACUUM"} {
				t.Log(node.executeAtomic(sql)) // It may fail, but must end.
			}
			node.mustExecute("DROP TABLE t")
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.NoError(t, node.Jobs.WaitForCleanup(ctx))
			node.mustExecute("CREATE TABLE refilled AS SELECT zeroblob(3000) FROM generate_series(1, 1500)")
			require.NoError(t, restored.restoreFrom(node.readBackup(), false))
			requireEqual(t, restored.querySQL("SELECT note FROM other", "SELECT count(*) FROM refilled", "PRAGMA integrity_check"), "kept | 1500 | ok")
		})
	}
}

func TestConversionDoesNotHideTheDamageOfAFile(t *testing.T) {
	for pageSize, encoding := range map[int]string{8192: "UTF-8", 4096: "UTF-16"} {
		file := openPlainDatabase(t, 0, fmt.Sprintf("PRAGMA page_size = %d; PRAGMA encoding = '%s'; %s", pageSize, encoding, restoredSchema)).readFile()
		file[pageSize+cellCountOffset+1]-- // The root of t loses a leaf.
		_, err := importer.Import(bytes.NewReader(file), t.TempDir(), func() *query.Error { return nil })
		requireContains(t, err, "fails its integrity check")
	}
}
