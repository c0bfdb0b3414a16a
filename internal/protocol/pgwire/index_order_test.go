package pgwire

import (
	"fmt"
	"strings"
	"testing"
)

func TestLimitedSortByNullableColumnsSearchesIndex(t *testing.T) {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	executeSQL(t, client, `CREATE TABLE t (id INTEGER PRIMARY KEY, c INTEGER, d DATE, tenant INTEGER); CREATE INDEX by_c ON t (c, d);
		INSERT INTO t SELECT value, nullif(value % 4, 0), DATE '2026-03-01' + nullif(value * 5 % 7, 0), value % 3 FROM generate_series(1, 90);
		CREATE TABLE u AS SELECT * FROM t; CREATE INDEX by_tenant ON u (tenant, c, d);
		CREATE TABLE tenants (id INTEGER PRIMARY KEY); INSERT INTO tenants VALUES (1), (2);
		CREATE VIEW plain AS SELECT * FROM t;
		CREATE VIEW swapped (id, d, c) AS SELECT id, c, d FROM plain AS p WHERE tenant > 0;
		CREATE VIEW nested AS SELECT id, d AS c, c AS d FROM (SELECT * FROM swapped) AS s;
		CREATE VIEW filtered AS SELECT id, c, d FROM u WHERE tenant = 1;
		CREATE VIEW joined AS SELECT t.id, c, d, tenants.id AS tenant FROM t LEFT JOIN tenants ON tenants.id = tenant;
		CREATE VIEW limited AS SELECT * FROM t ORDER BY id LIMIT 40;
		CREATE VIEW grouped AS SELECT min(id) AS id, c, d FROM t GROUP BY c, d;
		CREATE VIEW nullable AS SELECT u.id, t.c, t.d FROM u LEFT JOIN t ON t.id = 2 * u.id`)
	executeUntranslated(t, node, "CREATE VIEW untranslated AS SELECT * FROM plain")
	for source, expectsSearch := range map[string]bool{
		"t": true, "plain": true, "nested": true, "filtered AS f": true, "joined": true, "untranslated": true, "(SELECT * FROM t) AS s": true,
		"limited": false, "grouped": false, "nullable": false,
	} {
		for _, order := range []string{"c, d, id", "c DESC, d DESC, id DESC"} {
			sql := "SELECT * FROM " + source + " ORDER BY " + order
			for _, offset := range []int{0, 6, 19, 66} {
				limit := fmt.Sprint(" LIMIT 7 OFFSET ", offset)
				expected := runGenerated(t, client, strings.Replace(sql, "BY c", "BY c + 0", 1)+limit, nil).text
				for _, prefix := range []string{"", "WITH u AS (SELECT 1 AS id) "} {
					if actual := runGenerated(t, client, prefix+sql+limit, nil).text; actual != expected || offset == 0 && !strings.Contains(actual, "2026") && expectsSearch {
						t.Errorf("%s = %s, expected %s", prefix+sql+limit, actual, expected)
					}
				}
			}
			if steps := runGenerated(t, client, "EXPLAIN QUERY PLAN "+sql+" LIMIT 5", nil).text; expectsSearch &&
				(!strings.Contains(steps, "LIST SUBQUERY") || strings.Contains(steps, "MATERIALIZE quorate_")) {
				t.Errorf("%s: plan %s, expected a search for the leading rowids", sql, steps)
			}
		}
	}
}
