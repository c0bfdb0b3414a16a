package sqltest

import (
	"bytes"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
)

const erasureSchema = `CREATE TABLE t AS SELECT value AS id, replace(hex(zeroblob(iif(value % 50, 100, 3000))), '00', 'secret') AS body
	FROM generate_series(1, 3000); CREATE TABLE other (body)`

// countPagesWithSecret also reads the free pages, which a backup omits.
func (n *testNode) countPagesWithSecret() (pageCount int) {
	n.requireIntegrity()
	version := n.Store.Acquire()
	defer version.Release()
	space, page := n.Database.Catalog().LiveSpace(), make([]byte, pagestore.PageSize)
	for number := range version.PageCount(space) {
		require.NoError(n.t, version.ReadPage(space, number, page))
		if bytes.Contains(page, []byte("secret")) {
			pageCount++
		}
	}
	return pageCount
}

func TestLongWriteErasesThePagesThatItReuses(t *testing.T) {
	node := newJobNode(t, erasureSchema)
	node.mustExecute("DELETE FROM t WHERE id > 0; INSERT INTO other SELECT zeroblob(4000 + value * 7) FROM generate_series(1, 400)")
	requireEqual(t, node.countPhase("executing") > 0, true)
	requireEqual(t, node.countPagesWithSecret(), 0)
}

func TestNextLeaderErasesThePagesOfALongWrite(t *testing.T) {
	node := newJobNode(t, erasureSchema)
	node.stopWriterAtPhase("freeing pages", func() { node.mustExecute("DELETE FROM t WHERE id > 0") })
	node.StartWriter()
	node.mustExecute("INSERT INTO other SELECT zeroblob(5000) FROM generate_series(1, 20)")
	requireEqual(t, node.countPagesWithSecret(), 0)
	requireEqual(t, node.querySQL("SELECT count(*) FROM other WHERE body = zeroblob(5000)"), "20")
}

func TestNextLeaderErasesThePagesOfAnInterruptedIndexBuild(t *testing.T) {
	node := newJobNode(t, "CREATE TABLE t AS SELECT 'terces' || value AS body FROM generate_series(1, 5000)")
	_, finish := node.pauseAtPhase("catching up", newRequest(true, "CREATE INDEX i ON t (replace(body, 'terces', 'sec' || 'ret'))"))
	node.restartWriter()
	requireContains(t, finish(), "not executed")
	requireEqual(t, node.countPagesWithSecret(), 0)
}
