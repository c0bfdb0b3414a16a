package sqltest

import "testing"

func TestBatchedStatementMayNotReadATableThatItChanges(t *testing.T) {
	node := newJobNode(t, batchedSchema, `CREATE VIEW lowest AS SELECT id FROM v ORDER BY id LIMIT 100;
		CREATE VIEW other AS SELECT a FROM empty;
		CREATE TABLE child (parent_id INTEGER PRIMARY KEY REFERENCES t ON DELETE CASCADE);
		CREATE VIRTUAL TABLE search USING fts5(code);
		CREATE TRIGGER t_code AFTER UPDATE OF code ON t BEGIN DELETE FROM empty; DELETE FROM search WHERE rowid = old.id; END`)
	for sql, expectedTable := range map[string]string{
		"DELETE FROM t WHERE id IN (SELECT id FROM t ORDER BY id LIMIT 100)":          "t",
		`DELETE FROM t WHERE id < (SELECT avg(id) FROM main."T")`:                     "T",
		"DELETE FROM t WHERE id IN LOWEST":                                            "t",
		"WITH c(m) AS (SELECT sum(n) + 1 FROM t) UPDATE t SET n = (SELECT m FROM c)":  "t",
		"UPDATE t SET n = prior.n + 1 FROM t prior WHERE prior.id = t.id - 3":         "t",
		"DELETE FROM t WHERE id IN (SELECT parent_id FROM child LIMIT 100)":           "child",
		"UPDATE t SET code = (SELECT count(*) FROM other)":                            "empty",
		"UPDATE t SET code = '' WHERE id IN (SELECT rowid FROM search('c*') LIMIT 9)": "search",
	} {
		requireContains(t, sql+": "+node.executeRequest(newBatchedRequest(sql)), `reads table "`+expectedTable+`"`)
	}
	requireEqual(t, node.querySQL("SELECT count(*), sum(n) FROM t"), "3000,0")
	node.executeRequest(newBatchedRequest("UPDATE t SET n = 1 WHERE id NOT IN other AND id NOT IN child"))
	requireEqual(t, node.querySQL("SELECT count(*), sum(n) FROM t"), "3000,3000")
}
