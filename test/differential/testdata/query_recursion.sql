CREATE TABLE routes (origin text, destination text, hours numeric);
INSERT INTO routes VALUES ('a', 'b', 1), ('a', 'c', 2.0), ('b', 'c', 1.00), ('c', 'a', 4), ('c', 'd', 1), ('d', NULL, 1);

-- Recursive terms that need all rows of the previous iteration.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM (SELECT n + 1 AS n FROM r) s WHERE n < 4) SELECT * FROM r;
WITH RECURSIVE r (n) AS (VALUES (1), (2), (3) UNION ALL SELECT sum(n)::int FROM (TABLE r) s HAVING sum(n) < 50 AND count(*) > 1) TABLE r;
WITH RECURSIVE r (port, depth) AS (SELECT 'a', 0 UNION ALL SELECT DISTINCT destination, depth + 1 FROM r JOIN routes ON origin = port WHERE depth < 5) TABLE r;
WITH RECURSIVE r (port, total, place) AS (SELECT 'a', 0::numeric, 1::int8 UNION ALL
  SELECT destination, total + hours, rank() OVER (ORDER BY total + hours) FROM r JOIN routes ON origin = port WHERE place = 1 AND total < 9) TABLE r;
WITH RECURSIVE r (port) AS ((SELECT min(origin) FROM routes) UNION ALL (SELECT origin FROM routes, r WHERE origin > port ORDER BY 1 LIMIT 1)) TABLE r;
WITH RECURSIVE r (port) AS (VALUES ('d'), ('d') UNION (WITH last AS (TABLE r) SELECT destination FROM routes JOIN last ON origin = port UNION SELECT origin FROM routes JOIN last ON destination = port)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM (SELECT n + 1 AS n FROM r) s) SELECT * FROM r LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT 1 WHERE false UNION SELECT n FROM r GROUP BY n) TABLE r;
WITH RECURSIVE r (port) AS (SELECT 'b' UNION SELECT x.destination FROM routes x JOIN (r JOIN routes y ON y.origin = port) ON x.origin = y.destination) TABLE r;
SELECT g, (WITH RECURSIVE r (n) AS (SELECT g UNION SELECT n % 5 FROM (SELECT n * 2 AS n FROM r) s) SELECT array_agg(n ORDER BY n) FROM r) FROM generate_series(0, 3) g;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (SELECT n FROM r)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM routes LEFT JOIN (TABLE r) s ON true) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION (SELECT 2 EXCEPT TABLE r)) TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT max(n) FROM r GROUP BY n) TABLE r;

-- SEARCH and CYCLE.
WITH RECURSIVE r AS (SELECT * FROM routes WHERE origin = 'a' UNION ALL SELECT routes.* FROM routes JOIN r ON routes.origin = r.destination)
  SEARCH DEPTH FIRST BY origin, destination SET position CYCLE origin SET is_cycle USING path SELECT * FROM r ORDER BY position;
WITH RECURSIVE r (port) AS (SELECT 'a' UNION SELECT destination FROM routes, r WHERE origin = port AND cardinality(path) < 4)
  SEARCH BREADTH FIRST BY port SET position CYCLE port SET mark TO 'yes' DEFAULT 'no' USING path SELECT *, to_json(position) FROM r ORDER BY position, path;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT * FROM r) CYCLE n SET is_cycle USING path TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) CYCLE m SET is_cycle USING path TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT 2 FROM r) CYCLE n SET n USING path TABLE r;
WITH RECURSIVE r (n) AS (SELECT 1) SEARCH DEPTH FIRST BY n SET position TABLE r;
-- Mutual recursion is refused, and a forward reference is not.
WITH RECURSIVE x (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM y WHERE n < 5), y (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM x WHERE n < 5) TABLE x;
WITH RECURSIVE x AS (TABLE y), y AS (TABLE z), z AS (TABLE x) TABLE x;
WITH RECURSIVE x (n) AS (SELECT 1 UNION ALL SELECT x.n + 1 FROM y, x WHERE x.n < y.n), y (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM y WHERE n < 3) TABLE x;
WITH RECURSIVE x (n) AS (SELECT 1 UNION ALL (WITH inner_rows AS (TABLE x) SELECT n + 1 FROM inner_rows WHERE n < 3)) TABLE x;
