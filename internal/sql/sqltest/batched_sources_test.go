package sqltest

import (
	"strings"
	"testing"
)

func TestBatchedStatementMayNotReadATableThatItChanges(t *testing.T) {
	node := newJobNode(t, batchedSchema, `CREATE VIEW lowest AS SELECT id FROM v ORDER BY id LIMIT 100;
		CREATE VIEW other AS SELECT a FROM empty;
		CREATE TABLE child (parent_id INTEGER PRIMARY KEY REFERENCES t ON DELETE CASCADE);
		CREATE VIRTUAL TABLE search USING fts5(code);
		CREATE VIRTUAL TABLE external USING fts5(n, content = 't', content_rowid = id);
		CREATE VIRTUAL TABLE abbreviated USING fts5(n, cont = v, content_rowid = id);
		CREATE VIRTUAL TABLE terms USING fts5vocab(search, instance);
		CREATE TRIGGER t_code AFTER UPDATE OF code ON t BEGIN DELETE FROM empty; DELETE FROM search WHERE rowid = old.id; END`)
	for sql, expectedTable := range map[string]string{
		"DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id LIMIT 100)":              "t",
		`DELETE FROM t WHERE id < (SELECT avg(id) FROM main."T")`:                         "T",
		"DELETE FROM t WHERE id IN LOWEST":                                                "t",
		"WITH c(m) AS (SELECT sum(n) + 1 FROM t) UPDATE t SET n = (SELECT m FROM c)":      "t",
		"UPDATE t SET n = prior.n + 1 FROM t prior WHERE prior.id = t.id - 3":             "t",
		"DELETE FROM t WHERE id IN (SELECT parent_id FROM child LIMIT 100)":               "child",
		"UPDATE t SET code = (SELECT count(*) FROM other)":                                "empty",
		"UPDATE t SET code = '' WHERE id IN (SELECT rowid FROM search('c*') LIMIT 9)":     "search",
		"UPDATE t SET n = 1 WHERE id IN (SELECT rowid FROM external WHERE n = 0 LIMIT 9)": "t",
		"DELETE FROM t WHERE id IN (SELECT rowid FROM abbreviated LIMIT 9)":               "t",
		"UPDATE t SET code = '' WHERE id IN (SELECT doc FROM terms LIMIT 9)":              "terms",
		"UPDATE t SET code = '' WHERE id IN (SELECT id FROM search_content LIMIT 9)":      "search_content",
		"DELETE FROM child WHERE rowid IN (SELECT rowid FROM pragma_foreign_key_check)":   "child",
	} {
		if result := node.executeRequest(newBatchedRequest(sql)); !strings.Contains(result, `reads table "`+expectedTable+`"`) {
			t.Errorf("%s: %s, expected a refusal that names table %s", sql, result, expectedTable)
		}
	}
	requireEqual(t, node.querySQL("SELECT count(*), sum(n) FROM t"), "3000,0")
	node.executeRequest(newBatchedRequest("UPDATE t SET n = 1 WHERE id NOT IN other AND id NOT IN child"))
	requireEqual(t, node.querySQL("SELECT count(*), sum(n) FROM t"), "3000,3000")
}
