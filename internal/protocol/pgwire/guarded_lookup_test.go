package pgwire

import "testing"

func TestChangeCountIsTestedBeforeALookupOfAnUnknownRowid(t *testing.T) {
	const condition = " WHERE changes() = 1 AND rowid = last_insert_rowid()"
	f := protocolFixture{T: t, send: startOtherProtocols(t, newTestNode(t))["HTTP"]}
	for _, marker := range []string{"", ", CONSTRAINT quorate_typed CHECK (1)"} {
		f.execute("CREATE TABLE tags (id INTEGER PRIMARY KEY, n INTEGER" + marker + "); CREATE TABLE posts (tag INTEGER)")
		f.execute("INSERT INTO tags VALUES (1, 0); INSERT INTO posts VALUES (0), (1), (1), (2)")
		f.execute("CREATE TRIGGER r AFTER UPDATE ON posts BEGIN INSERT OR IGNORE INTO tags VALUES (new.tag, 0); UPDATE tags SET n = n + 1" + condition + "; END")
		f.expectResult("[[0]]", "INSERT OR IGNORE INTO tags VALUES (1, 0); SELECT count(*) FROM tags"+condition)
		f.execute("UPDATE posts SET tag = tag + 1")
		f.expectResult("[[1,0],[2,1],[3,1]]", "SELECT * FROM tags")
		f.expectResult("error: non-deterministic", "CREATE INDEX i ON posts (tag + changes())")
		f.execute("DROP TABLE posts; DROP TABLE tags")
	}
}
