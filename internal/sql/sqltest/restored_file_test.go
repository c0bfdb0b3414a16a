package sqltest

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/importer"
	"quorate/internal/sql/job"
	"quorate/internal/storage/pagestore"
)

const restoredSchema = "CREATE TABLE t AS SELECT value AS id, zeroblob(200) AS body FROM generate_series(1, 4000)"

func appendUnusedPages(file []byte, pageCount int) []byte {
	return slices.Concat(file, make([]byte, pageCount*pagestore.PageSize))
}

// invalidatePageCount gives file the header that SQLite before 3.7.0 leaves when it extends a database.
func invalidatePageCount(file []byte) []byte {
	const pageCountOffset, versionValidForOffset = 28, 92
	file = slices.Clone(file)
	binary.BigEndian.PutUint32(file[pageCountOffset:], 2)
	file[versionValidForOffset]++
	return file
}

// installFile bypasses the importer, to reach the states that an earlier release could store.
func (n *testNode) installFile(content []byte) {
	require.NoError(n.t, job.RestoreSender{Overwrite: true, Send: n.Jobs.RunRestoreStep}.SendFile(bytes.NewReader(content), int64(len(content))))
}

func TestJobsAndBackupsKeepUnusualFilesValid(t *testing.T) {
	require.LongRun(t)
	ordinary := openPlainDatabase(t, 0, restoredSchema).readFile()
	for name, test := range map[string]struct {
		file        []byte
		isInstalled bool
		statements  []string
	}{
		"reserved bytes": {openPlainDatabase(t, 32, restoredSchema).readFile(), false, []string{
			"CREATE TABLE large AS SELECT zeroblob(3000) FROM generate_series(1, 7000)", "DROP TABLE large", "VACUUM",
		}},
		"invalid page count":             {invalidatePageCount(ordinary), false, []string{"CREATE INDEX i ON t (id)"}},
		"trailing pages":                 {appendUnusedPages(ordinary, 50), false, []string{"CREATE INDEX i ON t (id)"}},
		"stored trailing pages, a job":   {appendUnusedPages(ordinary, 50), true, []string{"CREATE INDEX i ON t (id)"}},
		"stored trailing pages, VACUUM":  {appendUnusedPages(ordinary, 50), true, []string{"VACUUM"}},
		"stored trailing pages, no jobs": {appendUnusedPages(openPlainDatabase(t, 0, restoredSchema+"; DELETE FROM t").readFile(), 50), true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			node := newJobNode(t)
			if test.isInstalled {
				node.installFile(test.file)
			} else {
				require.NoError(t, node.restoreFrom(test.file, false))
			}
			for _, sql := range test.statements {
				node.mustExecute(sql)
				node.requireIntegrity()
			}
			requireEqual(t, len(listImportWarnings(t, node.readBackup())), 0)
		})
	}
}

func listImportWarnings(t testing.TB, source []byte) []string {
	file, err := importer.Import(bytes.NewReader(source), t.TempDir(), func() *query.Error { return nil })
	require.NoError(t, err)
	file.Reset()
	return file.Warnings
}

func TestConversionOfAFileKeepsItsRowids(t *testing.T) {
	for _, pragma := range []string{"page_size = 1024", "auto_vacuum = FULL"} {
		node := newTestNode(t)
		file := openPlainDatabase(t, 0, "PRAGMA "+pragma+"; CREATE TABLE t (a); INSERT INTO t (rowid) VALUES (5), (9)").readFile()
		require.NoError(t, node.restoreFrom(file, false))
		requireEqual(t, node.querySQL("SELECT rowid FROM t", "SELECT name FROM sqlite_schema"), "5; 9 | t")
	}
}

func TestBackupOfADamagedDatabaseIsRestoredWithAWarning(t *testing.T) {
	for damageSQL, expected := range map[string]struct{ warning, report string }{
		"CREATE TABLE leaked (a); DELETE FROM sqlite_schema WHERE name = 'leaked'": {"never used", "ok"},
		"ALTER TABLE t ADD COLUMN x NOT NULL DEFAULT (CAST(NULL AS INT))":          {"NULL value in t.x", "NULL value in t.x"},
		"ALTER TABLE t ADD COLUMN x AS (json('[' || id)) /* */; UPDATE sqlite_schema SET sql = replace(sql, '|| id))', '|| id)) NOT NULL')": {
			"malformed JSON", "malformed JSON",
		},
		"CREATE VIRTUAL TABLE f USING fts5(a); INSERT INTO f VALUES ('apple'); UPDATE f_content SET c0 = 'pear'": {"fts5", "fts5"},
	} {
		node, restored := newTestNode(t), newTestNode(t)
		file := openPlainDatabase(t, 0, restoredSchema+"; DELETE FROM t WHERE id < 9; PRAGMA writable_schema = ON;"+damageSQL).readFile()
		_, err := importer.Import(bytes.NewReader(file), t.TempDir(), func() *query.Error { return nil })
		requireContains(t, err, expected.warning) // Only a checksum shows that the damage is not that of a bad copy.
		node.installFile(file)
		backup := node.readBackup()
		requireContains(t, listImportWarnings(t, backup), expected.warning)
		require.NoError(t, restored.restoreFrom(backup, false))
		requireContains(t, restored.querySQL("PRAGMA integrity_check(1)"), expected.report)
		requireEqual(t, restored.querySQL("SELECT count(*) FROM t WHERE rowid = id"), "3992")
	}
}
