package backupfile

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"quorate/internal/harness/require"
)

func TestReadRollsBackHotJournal(t *testing.T) {
	liveDirectory, crashedDirectory := t.TempDir(), t.TempDir()
	writer, err := sqlite3.Open(filepath.Join(liveDirectory, "a.db"))
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, writer.Exec(`PRAGMA cache_size=1; CREATE TABLE t(a); INSERT INTO t VALUES ('committed');
		BEGIN; UPDATE t SET a = 'pending'; CREATE TABLE filler AS SELECT zeroblob(500000)`))
	require.NoError(t, os.CopyFS(crashedDirectory, os.DirFS(liveDirectory)))
	path := filepath.Join(crashedDirectory, "a.db")
	require.NoError(t, Read(t.Context(), path, func(source io.Reader, _ int64) error {
		content, err := io.ReadAll(source)
		if !bytes.Contains(content, []byte("committed")) || bytes.Contains(content, []byte("pending")) {
			t.Error("the uploaded file does not hold the committed state")
		}
		return err
	}))
	_, err = os.Stat(path + "-journal")
	require.NoError(t, err)
}
