package sqltest

import (
	"testing"

	"quorate/api"
)

func TestPanicOfAJobFailsOnlyItsStatement(t *testing.T) {
	node := newJobNode(t, "CREATE TABLE t AS SELECT value AS n, zeroblob(300) AS body FROM generate_series(1, 3000)")
	raisePanic := func(api.Job) { panic("injected") }
	for phase, sql := range map[string]string{"executing": "UPDATE t SET n = 0", "building": "CREATE INDEX i ON t (n)", "changing rows": "DELETE FROM t"} {
		request := newRequest(true, sql)
		request.Batched = phase == "changing rows"
		node.runAtPhase(phase, raisePanic)
		requireContains(t, node.executeRequest(request), "internal error in job")
		requireEqual(t, node.querySQL("SELECT count(*), max(n) FROM t"), "3000,3000")
	}
	node.waitForCleanup()
	node.runAtPhase("freeing pages", raisePanic)
	node.mustExecute("DROP TABLE t")
	node.requireIntegrity()
}
