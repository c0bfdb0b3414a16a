package sqltest

import "testing"

func TestReturningLocksNoRowOfAShadowTable(t *testing.T) {
	node := newNodeWithShortLockTimeout(t, `CREATE TABLE port (id INTEGER PRIMARY KEY); CREATE VIRTUAL TABLE area USING rtree(id, low, high);
		CREATE TRIGGER index_port AFTER INSERT ON port BEGIN INSERT INTO area VALUES (new.id, 0, 1); END`)
	requireEqual(t, node.beginTransaction().runSQL("INSERT INTO port VALUES (1) RETURNING id"), "1")
	requireEqual(t, node.beginTransaction().runSQL("INSERT INTO port VALUES (2) RETURNING id"), "2")
	node.mustExecute("INSERT INTO port VALUES (3)")
}

func TestLockingClauseThatCannotLockEveryRowIsRefused(t *testing.T) {
	node := newTestNode(t, accountSchema)
	for _, sql := range []string{
		"SELECT sum(balance) FROM account FOR UPDATE",
		"SELECT 1 + (SELECT max(account.balance)) FROM account FOR UPDATE",
		"SELECT * FROM account a, account b FOR SHARE OF a FOR UPDATE OF b NOWAIT",
	} {
		t.Run(sql, func(t *testing.T) {
			transaction := node.beginTransaction()
			defer transaction.Rollback()
			requireContains(t, transaction.runSQL(sql), "is not allowed")
		})
	}
	requireEqual(t, node.beginTransaction().runSQL("SELECT max(id, 0), (SELECT count(*) FROM account) FROM account FOR UPDATE"), "1,2; 2,2")
}
