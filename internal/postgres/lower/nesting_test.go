package lower_test

import (
	"runtime/metrics"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlstate"
)

// nestedForms holds integer expressions around the integer expression @. The column id is in scope.
var nestedForms = strings.Split(`(@);@ + 1;- @;abs(@);(@)::bigint::int;coalesce(@, 1);nullif(@, 1);greatest(1, @);CASE @ WHEN 1 THEN 2 WHEN 2.5 THEN 3 END;CASE WHEN id > 0 THEN @ END;`+
	`((@) BETWEEN 1 AND 2)::int;((@) BETWEEN SYMMETRIC 1 AND 2)::int;((@) IN (id, 1, 2))::int;(1 IN (@, id))::int;((@) = ANY (ARRAY[1, id]))::int;(1 <> ALL (ARRAY(SELECT @)))::int;`+
	`((@, 1) < (1, 2))::int;((@, 1) IN ((1, 2), (3, 4)))::int;((@, 1) NOT IN (SELECT k, j FROM a))::int;((1, 2) NOT IN (SELECT @, j FROM a))::int;(ROW(@, 1) IS NULL)::int;`+
	`(date '2000-01-01' + (@) IS DISTINCT FROM now())::int;(ARRAY[@])[1];('{1}'::int[])[@];(ROW(@, 1)).f1;length(substring((@)::text FROM 1 FOR 2));length(overlay((@)::text PLACING 'x' FROM 1));`+
	`length(JSON_OBJECT('a': @)::text);JSON_VALUE(to_jsonb(@), '$' RETURNING int);(jsonb_populate_record(NULL::a, to_jsonb(@))).k;twice(@);`+
	`(SELECT @);((SELECT @) + 1);(SELECT @ FROM a);(SELECT max(@) FROM a);(SELECT @ FROM a GROUP BY ROLLUP (id, k));(SELECT count(*)::int FROM a WHERE k = @ GROUP BY CUBE (id, j));`+
	`(SELECT DISTINCT ON (k) @ FROM a ORDER BY k, 1);(SELECT @ FROM a ORDER BY k LIMIT 1);(SELECT @ FROM a ORDER BY 1);(SELECT @ FROM a GROUP BY 1);(SELECT id FROM a ORDER BY @ FETCH FIRST ROW WITH TIES);(SELECT 1 LIMIT @);`+
	`(SELECT sum(@) OVER (ORDER BY n RANGE 1 PRECEDING)::int FROM a);(SELECT lag(1, @, 2) OVER () FROM a);(SELECT min(id) + max(id) FROM a WHERE k = @);`+
	`(SELECT 1 FROM a WHERE id IN (SELECT @ FROM b));(SELECT 1 FROM a WHERE EXISTS (SELECT FROM b WHERE a_id = a.id AND id = 1 AND k = @));(SELECT 1 FROM a WHERE NOT (k <> @ OR 1 = 2));`+
	`(SELECT 1 FROM a WHERE k > 0 AND 1 / (@) > 0 AND 2 / j > 0);(SELECT 1 FROM a WHERE d = now() + (@) * interval '1 day');(SELECT 1 FROM jobs WHERE state = 'x' AND priority = @ ORDER BY id LIMIT 1);`+
	`(SELECT x FROM (SELECT @ AS x FROM a) s FULL JOIN b ON k = x);(SELECT x FROM a, LATERAL (SELECT @ AS x, k FROM b) s WHERE s.k = a.k);(SELECT x FROM a LEFT JOIN (SELECT @ AS x FROM b GROUP BY id) s ON x = id WHERE id = 1);`+
	`(SELECT x + x FROM (SELECT @ AS x) s);(SELECT x FROM (VALUES (@), (1)) s (x));(SELECT x FROM generate_series(1, @) x);(SELECT generate_series(1, @) + generate_series(1, 2));`+
	`(SELECT @ UNION SELECT 1);(SELECT 1 EXCEPT ALL SELECT @);(WITH w AS NOT MATERIALIZED (SELECT @ AS x) SELECT s.x FROM w, w s);(WITH RECURSIVE w (x) AS (SELECT 1 UNION SELECT DISTINCT ON (x) @ FROM w) TABLE w);`+
	`(SELECT x FROM JSON_TABLE(to_jsonb(@), '$' COLUMNS (x int, NESTED '$' COLUMNS (y int))))`, ";")

func countAllocatedBytes() uint64 {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

// FuzzNestedStatements repeats a sequence of forms around each other. The compilation cannot be canceled, so it must
// succeed or refuse within a bounded amount of work, which the allocated bytes stand for.
func FuzzNestedStatements(f *testing.F) {
	const maxAllocatedBytes, maxFormCount = 1 << 30, 4
	for index := range nestedForms {
		f.Add([]byte{byte(index)}, uint16(40))
	}
	database := createDatabase(f)
	database.MustRun("CREATE FUNCTION twice(integer) RETURNS integer LANGUAGE sql IMMUTABLE AS 'SELECT $1 + $1'")
	connection := database.Leader.Database.NewConnection(session.ModeSpeculative, func() *query.Error { return nil }, nil)
	defer connection.Close()
	f.Fuzz(func(t *testing.T, choices []byte, depth uint16) {
		sql := "id"
		for level := 0; level < int(depth%1200) && len(choices) > 0; level++ {
			sql = strings.Replace(nestedForms[int(choices[level%min(len(choices), maxFormCount)])%len(nestedForms)], "@", sql, 1)
		}
		version, err := database.Leader.Database.AcquireLatest()
		require.NoError(t, err)
		require.NoError(t, connection.Attach(version))
		defer connection.Detach()
		start := countAllocatedBytes()
		outcome, err := connection.Session.Run(database.NewStatement("EXPLAIN SELECT "+sql+" FROM a"), &session.Environment{}, discardedResults{})
		require.NoError(t, err)
		if failure := outcome.Error; failure != nil && (failure.Code == sqlstate.InternalError || strings.Contains(failure.Message, "internal error")) {
			t.Errorf("%.300s: %v", sql, failure)
		}
		if allocatedBytes := countAllocatedBytes() - start; allocatedBytes > maxAllocatedBytes {
			t.Errorf("%.300s: allocated %d MiB for a text of %d bytes", sql, allocatedBytes>>20, len(sql))
		}
	})
}
