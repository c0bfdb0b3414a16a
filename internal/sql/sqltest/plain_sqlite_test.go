package sqltest

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"

	"quorate/internal/harness/require"
)

// plainDatabase is SQLite on an ordinary file, through a binding that shares no code with package sqlite.
type plainDatabase struct {
	*sqlite3.Conn
	t    testing.TB
	path string
}

// openPlainDatabase creates a file that has reservedBytes at the end of each page.
func openPlainDatabase(t testing.TB, reservedBytes int, setup string) *plainDatabase {
	path := filepath.Join(t.TempDir(), "plain.db")
	conn, err := sqlite3.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, conn.Close()) })
	_, err = conn.FileControl("", sqlite3.FCNTL_RESERVE_BYTES, reservedBytes)
	require.NoError(t, errors.Join(err, fts5.Register(conn), rtree.Register(conn), conn.Exec("PRAGMA synchronous=OFF;"+setup)))
	return &plainDatabase{Conn: conn, t: t, path: path}
}

func (d *plainDatabase) readFile() []byte {
	content, err := os.ReadFile(d.path)
	require.NoError(d.t, err)
	return content
}
