package translate

import "testing"

func TestNestedLockingClauseIsRefused(t *testing.T) {
	for sql, isRefused := range map[string]bool{
		"WITH locked AS (SELECT i FROM t FOR UPDATE) SELECT * FROM locked":                            true,
		"SELECT EXISTS (SELECT 1 FROM t FOR UPDATE)":                                                  true,
		"INSERT INTO u (other) SELECT s FROM t FOR UPDATE":                                            true,
		"DELETE FROM u WHERE other IN (SELECT s FROM t FOR UPDATE)":                                   true,
		"UPDATE t SET s = 'a' WHERE i = (SELECT i FROM t LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING i": false,
	} {
		if result, err := translateText(sql, 0); err != nil || (result.OmittedLockError != nil) != isRefused {
			t.Errorf("%s: error %v, expected a refusal in an interactive transaction: %t", sql, err, isRefused)
		}
	}
}
