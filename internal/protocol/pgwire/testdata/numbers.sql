-- FLOAT4 has single precision
CREATE TABLE m (id INTEGER PRIMARY KEY, r FLOAT4 DEFAULT 0.123456789, f FLOAT4, p FLOAT(24), d FLOAT(25), n NUMERIC(9,2))
CREATE INDEX by_r ON m (r)
INSERT INTO m VALUES (1, 0.1, 0.2, 0.3, 0.1, 0.1), (2, 3.141592653589793, '19.99', 1e20, 0.5, 19.99), (3, 0.5, 16777216, 1234567, 3.141592653589793, 0.5)
INSERT INTO m (id) VALUES (4); SELECT * FROM m ORDER BY id
SELECT r = 0.1, r = '0.1', '0.1' = r, r = 0.1::float4, r > 0.1, 0.1 < r, r <= 0.5, r = 0.5, r = d, d < r, r = n, n < r, r + f = p, r < 1e300, r > 1e-300 FROM m ORDER BY id
SELECT r IN (0.1), r IN (0.1, 7), r IN (0.1, n), r IN (0.1, 7::float8), n IN (0.1, 7::float4), r BETWEEN 0.05 AND 0.1, (r, id) > (0.1, 5) FROM m ORDER BY id
SELECT r IN (SELECT d FROM m), d IN (SELECT r FROM m), r IN (SELECT r FROM m), CASE r WHEN 0.1 THEN 1 WHEN '0.1' THEN 2 END FROM m ORDER BY id
SELECT r + f, r * 3, r * '3', r / f, r - 0.1, r + d, -r, abs(r), abs(-(r - r)), round(r), floor(p), sqrt(r), r::float8, r::numeric, r::numeric(9,8), r::int, p::text, p || '' FROM m ORDER BY id
SELECT coalesce(r, 1) * 1, coalesce(r, d), greatest(r, n) * 1, nullif(r, 0.1) * 1, nullif(r, '0.1'), nullif(n, r), nullif(id, r), nullif(r, d) FROM m ORDER BY id
SELECT sum(r) AS a, sum(f) AS b, sum(r) * 1, avg(r) AS c, min(r) * 1, max(p), sum(DISTINCT f) AS d, count(DISTINCT r) FROM (SELECT * FROM m ORDER BY id LIMIT 9) AS s
SELECT r FROM m UNION SELECT d FROM m ORDER BY 1
SELECT r FROM m UNION SELECT n FROM m ORDER BY 1
SELECT r, r * 1 FROM m JOIN (SELECT r FROM m) AS s USING (r) ORDER BY 1
SELECT 16777217::float4, 33554448::float4, 1004359168::float4, -1004359168::float4, 9e9::float4, 0.1::float(10) * 1, 'Infinity'::float4, 1e-45::float4, 3.4028235e38::float4
SELECT 1e39::float4
SELECT 1e-46::float4
SELECT p * p FROM m
CREATE VIEW mv AS SELECT id, r, r + f AS s FROM m; SELECT r * 1, s * 1, s = '0.3' FROM mv ORDER BY id
CREATE TABLE copied AS SELECT id, r, r + f AS s FROM m; SELECT r * 1, s * 1 FROM copied ORDER BY id
ALTER TABLE copied ADD COLUMN added FLOAT4 DEFAULT 0.123456789
ALTER TABLE copied DROP COLUMN r
ALTER TABLE copied RENAME COLUMN s TO renamed
SELECT renamed * 1, added, added * 1 FROM copied ORDER BY id
UPDATE m SET d = r, f = r * 1.1, p = r WHERE id = 1 RETURNING *
CREATE TABLE keyed (r FLOAT4 UNIQUE CHECK (r > 0.1)); INSERT INTO keyed VALUES (0.1)
INSERT INTO keyed VALUES (0.1000000001)
refused INSERT INTO m (id, r) VALUES (9, 1712345678.5)
refused INSERT INTO m (id, r) VALUES (9, 1234567.89)
refused UPDATE m SET r = d
UPDATE m SET r = d::float4, f = 1234567.89::float4 WHERE id = 3 RETURNING r, f

-- REAL has double precision, as in SQLite
postgres CREATE TABLE sites (latitude FLOAT8, amount FLOAT8)
quorate CREATE TABLE sites (latitude REAL); ALTER TABLE sites ADD COLUMN amount REAL
INSERT INTO sites VALUES (52.520008123, 12345.67), (0.1, 1234567.89); SELECT *, amount = 12345.67, round(amount::numeric, 2) FROM sites ORDER BY 1
quorate SELECT 1 / count(*) WHERE CAST(123456789 AS REAL) / CAST(100 AS REAL) = 1234567.89

-- So does a FLOAT4 column of another protocol or release
postgres CREATE TABLE dumped (r FLOAT8)
quorate CREATE TABLE dumped (/* quorate_typed */ r FLOAT4)
INSERT INTO dumped VALUES (0.1), (1712345678.123); SELECT r, r = 0.1, r * 1 FROM dumped ORDER BY r
untranslated CREATE TABLE old (id INTEGER PRIMARY KEY, r REAL); INSERT INTO old VALUES (1, 0.1)
INSERT INTO old VALUES (2, CAST(0.1 AS REAL)); INSERT INTO old SELECT 3, r FROM m WHERE id = 1; CREATE VIEW old_view AS SELECT * FROM old
SELECT o.r, o.r = 0.1::real, 0.1::float4 = o.r, o.r - 0.1::real, coalesce(o.r, 1) = m.r, o.r IN (0.1::real, 2) FROM old_view o, m WHERE m.id = 1 ORDER BY o.id

-- A floating-point sum rounds after each addition
CREATE TABLE addends (id INTEGER PRIMARY KEY, d DOUBLE PRECISION); INSERT INTO addends VALUES (1, 0.1), (2, 0.2), (3, 0.3), (4, NULL), (5, 1e16), (6, 1), (7, -1e16), (8, 0.1)
SELECT sum(d) AS s, avg(d) AS a, sum(d) FILTER (WHERE id < 4) = 0.6, sum(d) FILTER (WHERE id = 4) FROM addends
-- From version 16, PostgreSQL feeds all aggregates of a query in the order that one of them names
SELECT sum(d ORDER BY id DESC) AS reversed FROM addends
SELECT sum(d) OVER w AS s, avg(d) OVER w AS a, sum(d::float4) OVER w AS r, sum(d) OVER (ORDER BY id) AS running FROM addends WINDOW w AS (ORDER BY id ROWS 2 PRECEDING) ORDER BY id
SELECT sum(d) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) AS s, sum(d) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW) AS e FROM addends ORDER BY id
SELECT sum(1e308::float8) FROM addends
SELECT sum('Infinity'::float8) FROM addends

-- A shift that wraps in PostgreSQL is refused
CREATE TABLE bits (i INTEGER, s SMALLINT, b BIGINT); INSERT INTO bits VALUES (1, 1, 1), (-5, -5, -5), (NULL, NULL, NULL)
SELECT i << 28, i >> 1, s << 12, b << 40, b >> 33, i::bigint << 40, 1 << abs(i), 0 << 40, 4294967296 << 1 FROM bits ORDER BY i
refused SELECT i << 31 FROM bits
refused SELECT 1 << 32
refused SELECT i >> 32 FROM bits
refused SELECT s << 15 FROM bits
refused UPDATE bits SET b = i << 40
quorate INSERT INTO bits (i) VALUES (1712345678000); SELECT i + 1, i << 4 FROM bits WHERE i > 1

-- The text of a NUMERIC column without a scale reaches no stored value and no condition
CREATE TABLE prices (id INTEGER PRIMARY KEY, n NUMERIC, label TEXT, j JSONB); INSERT INTO prices (id, n) VALUES (1, 1.50), (2, 2.25)
CREATE VIEW doubled AS SELECT id, n * 2 AS n FROM prices
refused UPDATE prices SET label = n
refused UPDATE prices SET label = n || ' EUR'
refused UPDATE prices SET label = concat(coalesce(n, 0) + 1)
refused UPDATE prices SET j = n::text::jsonb
refused UPDATE prices SET label = (SELECT max(n) FROM doubled)
refused INSERT INTO prices (id, label) SELECT id + 2, n FROM prices UNION ALL SELECT 9, 1.0
refused DELETE FROM prices WHERE n::text = '1.5'
refused SELECT id FROM doubled WHERE length(n::text) = 4
refused SELECT id FROM (SELECT id, n::text AS s FROM (SELECT * FROM prices) AS p) AS q WHERE s LIKE '%0'
refused SELECT (SELECT count(*) FROM prices WHERE n::text = '1.50')
SELECT (SELECT n::text FROM prices WHERE id = 2), (SELECT string_agg(n || ' EUR', ', ') FROM prices WHERE id = 2)
WITH labels AS (SELECT id, n || ' EUR' AS s FROM prices) SELECT upper(s) FROM labels WHERE id = 2
CREATE VIEW labels AS SELECT id, n || ' EUR' AS s FROM prices; SELECT * FROM labels WHERE id = 2
refused SELECT id FROM labels WHERE s LIKE '1.50%'
refused SELECT DISTINCT * FROM labels
refused SELECT count(*) FROM labels GROUP BY s
refused SELECT * FROM labels EXCEPT SELECT 1, '1.50 EUR'
refused SELECT id FROM labels JOIN (SELECT '1.50 EUR' AS s) AS other USING (s)
refused SELECT 1 WHERE (1, '1.50 EUR') IN (SELECT * FROM labels)
refused SELECT * FROM (SELECT 'none' AS s UNION ALL SELECT n::char(4) FROM prices) AS u WHERE length(s) = 4
refused INSERT INTO prices (id, label) SELECT id + 2, s FROM labels
refused CREATE TABLE label_copy AS SELECT * FROM labels
SELECT n::text AS s FROM prices WHERE id = 2 ORDER BY s
SELECT max(n::text), min(n::text) = '2.25' FROM prices WHERE id = 2
SELECT n || ' EUR' FROM prices WHERE n > 2 AND id::text = '2'
UPDATE prices SET label = round(n, 2) || ' ' || trim_scale(n * 10) || ' ' || n::numeric(5,1) || ' ' || n::int || (n > 2); SELECT label FROM prices ORDER BY id
quorate EXPLAIN SELECT n::text FROM prices
SELECT trim_scale(100.00), trim_scale(0.0), trim_scale(-1.10), trim_scale(7)
untranslated CREATE TABLE accounts (number NUMERIC, label TEXT); INSERT INTO accounts VALUES (4711, NULL)
UPDATE accounts SET label = 'no. ' || number WHERE number::text LIKE '47%' RETURNING label

-- CHAR(n) ignores trailing spaces after any expression
CREATE TABLE codes (id INTEGER PRIMARY KEY, c CHAR(4), e CHAR(2), one CHAR, v VARCHAR(5), s TEXT); INSERT INTO codes VALUES (1, 'ab', 'ab', 'a', 'ab ', 'ab '), (2, NULL, 'x', ' ', 'x', 'x')
CREATE VIEW code_view AS SELECT id, c, coalesce(c, e) AS merged FROM codes
SELECT coalesce(c, e) = 'ab ' FROM codes ORDER BY id
SELECT coalesce(c, 'x ') = 'x', coalesce(c, 'x ') || '|' FROM codes ORDER BY id
SELECT CASE WHEN id = 1 THEN c END = 'ab ' FROM codes ORDER BY id
SELECT max(c) = 'ab ', max(c) LIKE 'ab' FROM codes
SELECT (SELECT c FROM codes WHERE id = 1) = 'ab ', (SELECT c FROM codes WHERE id = 1) LIKE 'ab'
SELECT nullif(c, 'ab ') IS NULL, CASE c WHEN 'ab ' THEN 1 END, greatest(c, e) = 'ab ' FROM codes ORDER BY id
SELECT c = v, v = c, c = s, s = c, c = e, c < s FROM codes ORDER BY id
SELECT c IN (s, 'q'), c IN (SELECT s FROM codes), (c, id) = (s, id), CASE c WHEN s THEN 1 END FROM codes ORDER BY id
SELECT 'ab ' IN (c, e), 'ab ' IN (SELECT c FROM codes), v IN (SELECT c FROM codes) FROM codes ORDER BY id
SELECT c = 'ab ', c LIKE 'ab', concat(c, '|'), merged = 'ab ' FROM code_view ORDER BY id
SELECT c = 'ab ', c LIKE 'ab' FROM (SELECT c FROM codes UNION ALL SELECT c FROM codes) AS u ORDER BY 1
SELECT lag(c) OVER (ORDER BY id) = 'ab ' FROM codes ORDER BY id
SELECT coalesce(c, v) = 'ab ', coalesce(v, c) = 'ab', coalesce(c, s) = 'ab ', coalesce(s, c) = 'ab' FROM codes ORDER BY id
SELECT one = 'a ', one = '', length(one) FROM codes ORDER BY id
SELECT string_agg(c, ','), max(upper(c)) = 'AB ', 'ab' LIKE max(c) FROM codes
CREATE TABLE collated (c CHAR(3) COLLATE "C"); INSERT INTO collated VALUES ('a'); SELECT c = 'a ', c COLLATE "C" = 'a ' FROM collated
untranslated CREATE VIEW casts AS SELECT id, CAST(id / 10.0 AS FLOAT4) AS r, CAST(s AS CHAR(4)) AS c FROM codes
SELECT r * 1, c = 'ab' FROM casts ORDER BY id
CREATE TABLE code_copy AS SELECT id, c FROM codes; SELECT c = 'ab ', c LIKE 'ab' FROM code_copy ORDER BY id
SELECT coalesce(c, e) LIKE 'ab', concat(coalesce(c, 'x  '), '|'), concat(one, '|'), s::bpchar LIKE 'ab_', c = s::varchar FROM codes ORDER BY id
refused SELECT merged LIKE 'ab' FROM code_view
quorate INSERT INTO codes (id, one) VALUES (3, 'ab')

-- PostgreSQL has no statement that mixes a boolean with an integer, except for the casts
CREATE TABLE flags (b BOOLEAN, i INTEGER); INSERT INTO flags VALUES (true, 2), (false, 0)
SELECT b::int + i, i::boolean, b = i::boolean, b = '1' FROM flags ORDER BY i
invalid INSERT INTO flags (b) VALUES (2)
invalid UPDATE flags SET b = i
invalid SELECT * FROM flags WHERE b = 2
quorate INSERT INTO flags VALUES (1, true); SELECT sum(b) FROM flags WHERE b = 1

-- least and greatest yield the first of equal values
SELECT least(i, 2.00), least(2.0, i, NULL), least(NULL, 2.0, 2.00), greatest(i, 2.00), least(INTERVAL '1 month', INTERVAL '30 days') + DATE '2026-01-01' FROM flags WHERE i = 2
