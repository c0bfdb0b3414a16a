-- Common tables
CREATE TABLE t (a INTEGER); INSERT INTO t VALUES (1), (2)
WITH t AS (SELECT 0 a UNION SELECT a FROM t) SELECT sum(a) FROM t
WITH s AS (SELECT sum(a) n FROM t), t AS (SELECT 100 a) SELECT n, a FROM s, t
WITH t AS (SELECT a + 1 a FROM t) SELECT (WITH t AS (SELECT a * 10 a FROM t) SELECT sum(t.a) FROM t), sum(a) FROM t
WITH RECURSIVE s AS (SELECT sum(a) n FROM t), t AS (SELECT 100 a) SELECT n FROM s
quorate WITH n AS (SELECT 1 a UNION ALL SELECT a + 1 FROM n WHERE a < 3) SELECT * FROM n
CREATE VIEW shadowed AS WITH t AS (SELECT 0 a UNION SELECT a FROM t) SELECT sum(a) FROM t; SELECT * FROM shadowed

-- Volatile functions
WITH j AS (SELECT gen_random_uuid() id FROM t) SELECT id = id FROM j
WITH j AS NOT MATERIALIZED (SELECT gen_random_uuid() id FROM t) SELECT count(*) FROM j JOIN j k USING (id)
SELECT r = r, r >= 0 AND r < 1 FROM (SELECT random() r FROM t) s
SELECT count(*) FROM (VALUES (random()), (random())) s WHERE column1 = column1
CREATE VIEW keys AS SELECT gen_random_uuid() id FROM t; SELECT id = id FROM keys
CREATE TABLE pairs (debit UUID, credit UUID); INSERT INTO pairs SELECT id, id FROM (SELECT gen_random_uuid() id FROM t) s; SELECT debit = credit FROM pairs
SELECT count(*) FROM t WHERE random() BETWEEN 0 AND 1
refused SELECT floor(random() * 3), count(*) FROM t GROUP BY 1
refused INSERT INTO t VALUES (abs(random()))
refused CREATE TABLE tokens (n BIGINT DEFAULT (random()))
refused SELECT random() / 18446744073709551616.0 + 0.5

-- Names
DELETE FROM t WHERE EXISTS (SELECT 0 a WHERE a = 0)
SELECT (SELECT 5 a FROM (VALUES (1), (2)) v WHERE column1 = a) FROM t ORDER BY 1
SELECT "a", "A" FROM (SELECT 1 "A", 2 "a") s
SELECT a "B", -a b FROM t ORDER BY b
SELECT a FROM (SELECT 1 a, 2 a) s
SELECT a, -a a FROM t ORDER BY a
SELECT a, * FROM t ORDER BY a
SELECT (SELECT t.a FROM (SELECT 1 b) t) FROM t
SELECT (SELECT max(oid) + min(a) FROM t WHERE a = 1) FROM (SELECT 7 oid) s GROUP BY oid
SELECT (SELECT count(*) FROM t WHERE oid = 7) FROM (SELECT 7 oid) s
SELECT * FROM (SELECT -b b FROM (SELECT 1::bigint b UNION SELECT 2) s ORDER BY b::bigint LIMIT 1) x

-- Joins
CREATE TABLE u (a INTEGER, b TEXT); INSERT INTO u VALUES (2, 'x'), (3, 'y'), (NULL, 'z')
SELECT sum(u.a) FROM (SELECT 2 a) x, t JOIN t u USING (a)
SELECT * FROM t x, t RIGHT JOIN u ON t.a = u.a ORDER BY 1, 2, 3
SELECT * FROM u x, t NATURAL FULL JOIN u ORDER BY 1, 2, 3
SELECT a, t.a, u.a FROM t RIGHT JOIN u USING (a) ORDER BY a
SELECT * FROM t FULL JOIN u USING (a) FULL JOIN (SELECT 'y' b, 3.0 a) v USING (b, a) ORDER BY 1, 2
SELECT a, count(*) FROM t FULL JOIN u USING (a) GROUP BY a ORDER BY a
SELECT (SELECT count(*) FROM u x, t JOIN t y ON b = 'x') FROM u ORDER BY b
refused UPDATE t SET a = t.a FROM u WHERE u.a = t.a RETURNING *

-- Keys
CREATE TABLE d (id INTEGER PRIMARY KEY DEFAULT 7, n INTEGER)
INSERT INTO d VALUES (NULL, 1)
INSERT INTO d (n) VALUES (1) RETURNING id
CREATE TABLE payments (invoice INTEGER PRIMARY KEY REFERENCES d, n INTEGER); INSERT INTO d VALUES (1, 1)
INSERT INTO payments SELECT a, 1 FROM u WHERE b = 'z'
INSERT INTO payments (n) VALUES (1)
CREATE TABLE parent (a INTEGER, b INTEGER, PRIMARY KEY (a, b)); INSERT INTO parent VALUES (1, 1)
CREATE TABLE child (a INTEGER, b INTEGER, FOREIGN KEY (a, b) REFERENCES parent MATCH FULL)
INSERT INTO child VALUES (9, NULL)
INSERT INTO child (b) SELECT 9
INSERT INTO child VALUES (1, 1), (NULL, NULL)
UPDATE child SET b = NULL
UPDATE child SET a = NULL, b = NULL

-- LIKE
CREATE TABLE codes (code TEXT); CREATE INDEX by_code ON codes (code)
INSERT INTO codes VALUES ('TMP-4711'), ('tmp-1'), ('FUEL_EU'), ('FUELXEU'), ('a*[b]?'), ('a\\b'), ('a\b'), ('_\%'), ('é%'), ('%'), ('FUEL\_%'), (''), (NULL)
SELECT code, code LIKE 'tmp-%', code NOT LIKE 'FUEL\_%', code LIKE 'a*[b]?', code LIKE '_!%' ESCAPE '!', code LIKE 'a\b' ESCAPE '', code LIKE '%%' ESCAPE '%' FROM codes ORDER BY 1
SELECT v.code, p.code, v.code LIKE p.code, v.code ILIKE p.code, v.code LIKE p.code ESCAPE substr('', 1, length(v.code)) FROM codes v, codes p ORDER BY 1, 2
SELECT 'E' ILIKE 'e', 'a' LIKE NULL, 'a' LIKE 'a' ESCAPE NULL, 'a' NOT ILIKE 'A'
SELECT 'ab' LIKE 'a\'
SELECT code || 'x' LIKE code || '\' FROM codes
SELECT 'a' LIKE 'a' ESCAPE 'ab'
refused SELECT like('abc', 'a%')

-- NULL order
SELECT b FROM u ORDER BY a LIMIT 1
SELECT b FROM u ORDER BY a DESC LIMIT 1
SELECT b, row_number() OVER (ORDER BY a DESC), count(*) OVER (ORDER BY a RANGE 1 PRECEDING) FROM u ORDER BY a NULLS FIRST
SELECT string_agg(b, '' ORDER BY a) FROM u
SELECT d.id FROM t LEFT JOIN d ON d.id = t.a ORDER BY d.id
SELECT id FROM (SELECT d.id FROM d RIGHT JOIN t ON d.id = t.a) s ORDER BY 1
SELECT id FROM d UNION SELECT a FROM u ORDER BY 1

-- JSON functions
SELECT * FROM json_each('{"a":"x","b":true,"c":null,"d":1.50,"e":[1, 2],"f":3}')
CREATE TABLE documents (id INTEGER, j JSON); INSERT INTO documents VALUES (40, '{"a":"x","b":false}')
SELECT id, key, value::text FROM documents, json_each(j) ORDER BY 2
SELECT count(*) FROM documents WHERE EXISTS (SELECT 1 FROM json_each(j) WHERE id = 40)
SELECT json_array_length('[1,2]'), json_array_length(NULL), json('{"a":  1}'), jsonb('{"a":1}')
SELECT json_array_length(j) FROM documents
refused SELECT json_object('{a,b}', '{1,2}')

-- An upsert affects a row once
CREATE TABLE stock (code TEXT, n INTEGER, folded TEXT GENERATED ALWAYS AS (lower(code)) STORED UNIQUE, day DATE DEFAULT now(), UNIQUE (n, day))
INSERT INTO stock (code, n) VALUES ('a', 1), ('A', 2) ON CONFLICT (folded) DO UPDATE SET n = stock.n + excluded.n
INSERT INTO stock (code, n) VALUES ('b', 5), ('c', 5) ON CONFLICT (n, day) DO UPDATE SET code = excluded.code
INSERT INTO stock (code, n) VALUES ('d', 6), ('e', 7) ON CONFLICT (folded) DO UPDATE SET n = 0
CREATE TABLE totals (k INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE events (k INTEGER)
quorate CREATE TRIGGER tally AFTER INSERT ON events BEGIN INSERT INTO totals SELECT a * new.k, 1 FROM t WHERE true ON CONFLICT (k) DO UPDATE SET n = totals.n + 1; END
postgres CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO totals SELECT a * new.k, 1 FROM t ON CONFLICT (k) DO UPDATE SET n = totals.n + 1; RETURN NULL; END $$; CREATE TRIGGER tally AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION tally()
INSERT INTO events VALUES (1), (2); SELECT * FROM totals ORDER BY k
INSERT INTO events VALUES (1), (0)

-- CHAR(n) ignores trailing spaces
CREATE TABLE ports (code CHAR(5) PRIMARY KEY); INSERT INTO ports VALUES ('ab '), ('KRPUS'), ('é')
SELECT code || '|', length(code), code = 'ab', code IN ('ab  ', 'x'), code LIKE 'ab', code LIKE '_____', concat(code, '|'), octet_length(code) FROM ports ORDER BY code
INSERT INTO ports VALUES ('ab')
INSERT INTO ports VALUES ('x'), ('x ') ON CONFLICT (code) DO UPDATE SET code = excluded.code
SELECT 'a '::char(3) = 'a', 'a'::char(3) = 'a  ', 'a '::char(3) || '|', 'abc'::char, code::text = 'ab ', code = 'ab '::text FROM ports ORDER BY code

-- Other constructs that the dialects read differently
CREATE TABLE logins ("user" TEXT); INSERT INTO logins VALUES ('x')
refused SELECT user FROM logins
invalid SELECT (SELECT sum(t.a) FROM u) FROM t
SELECT a, lag(a, -2) OVER (ORDER BY a), lead(a, -1) OVER (ORDER BY a), lag(a, NULL, 0) OVER (ORDER BY a) FROM u ORDER BY a
SELECT concat_ws(',', '', NULL, 'a', ''), replace('a', '', NULL), format('%s|%s', NULL, 1), right('abc', 0), string_agg('', ',') FROM t
SELECT format('%s %s', 'a')
SELECT unknown_function(1)
SELECT -a FROM t ORDER BY 'x' IS NOT NULL, a
SELECT (SELECT count(*) FROM t x JOIN t y ON x.a = u.a JOIN u ON true) FROM u ORDER BY b
WITH y AS (WITH y AS (SELECT 5 a) SELECT 1 a UNION SELECT a FROM y) SELECT sum(a) FROM y
SELECT count(*) FROM generate_series(1, 3, 0)
refused SELECT "T".a FROM t "T" WHERE EXISTS (SELECT 1 FROM u t WHERE "T".a = 3)
refused WITH "C" AS (SELECT 1 a) SELECT (WITH c AS (SELECT 2 a) SELECT a FROM "C")

-- Expressions that SQLite would evaluate twice
SELECT count(*) FROM (SELECT r, lag(r) OVER () p FROM (SELECT random() r FROM generate_series(1, 50) ORDER BY random()) s) x WHERE p > r
SELECT count(*) FROM (SELECT r, lag(r) OVER () p FROM (SELECT random()::numeric r FROM generate_series(1, 50) ORDER BY r LIMIT 40) s) x WHERE p > r
refused SELECT nullif(DATE '2026-01-01' + floor(random() * 2)::int, DATE '2026-01-01')

-- Members of a stored object
INSERT INTO documents VALUES (41, '{"a":{"x":true,"y":{"z":1.50}},"b":1}')
SELECT key, value ->> 'x', value -> 'y' ->> 'z' FROM documents, json_each(j) WHERE id = 41
SELECT e.* FROM documents, jsonb_each(j::jsonb) e WHERE value = '1' OR value ->> 'x' = 'true'
SELECT * FROM jsonb_each('[1]'::jsonb)
SELECT * FROM json_each('{"a":true,"a":false}')

-- SQLite would omit this sort for one reader, and rely on it for the other
WITH s AS (SELECT DISTINCT a, 0 FROM t ORDER BY a DESC) SELECT s.a, (SELECT min(a) FROM s) FROM s, s y ORDER BY 1

-- Constant expressions fail without a row, unless PostgreSQL's planner does not evaluate them
CREATE TABLE unused (s VARCHAR(5), n INTEGER)
UPDATE unused SET s = upper('a'::text || 3.533)
UPDATE unused SET n = n + 1 / 0
UPDATE unused SET s = CAST('2024-02-29 23:59:59Z'::timestamptz AS TEXT)
UPDATE unused SET s = concat('abc', 'def'), n = CASE WHEN false THEN 1 / 0 ELSE n END
SELECT json_array_length('{"b":2}'::json) FROM unused
SELECT a FROM (SELECT a, 1 / 0 b FROM t) s ORDER BY a
SELECT a FROM t ORDER BY (false AND true), (a > 1 AND false)::integer, a
SELECT count(*) FROM t GROUP BY a > 1 AND false AND a < 3
SELECT a, greatest('1 day'::interval, '2 hours') FROM t ORDER BY a

-- Text that the dialects parse differently
refused DELETE FROM t /* a /* b */ WHERE a = 1 -- */ WHERE a = 9
invalid DELETE FROM t /* WHERE a = 9
refused SELECT '[[1,2],[3,4]]'::jsonb -> a - 1 FROM t
refused SELECT '{"1":1,"a":2}'::jsonb - a::text -> 'a' FROM t
refused SELECT '1 day 2 hours'::interval day
refused SELECT "time"(now())
SELECT 'abc'::char varying AS s
refused CREATE TABLE copied (LIKE t INCLUDING CONSTRAINTS)
refused SELECT 'abc'::"char"
invalid CREATE TABLE emails (address CITEXT)
SELECT (-a)::text b FROM u ORDER BY b COLLATE "C" DESC, 1 LIMIT 2 OFFSET 1
SELECT (9 - a)::text b FROM u ORDER BY b COLLATE "C"

-- A statement does not see its own changes
CREATE TABLE customers (id INTEGER PRIMARY KEY, code TEXT UNIQUE, n INTEGER); INSERT INTO customers VALUES (1, 'a', 1), (2, 'b', 2)
CREATE TABLE orders (id INTEGER REFERENCES customers ON UPDATE CASCADE ON DELETE CASCADE, code VARCHAR(2), FOREIGN KEY (code) REFERENCES customers (code) ON UPDATE CASCADE ON DELETE CASCADE)
INSERT INTO orders VALUES (1, 'a'), (2, 'b')
UPDATE customers SET id = id + 10, n = (SELECT sum(o.id) FROM orders o WHERE o.id > customers.n * 0) RETURNING n
refused DELETE FROM customers RETURNING (SELECT count(*) FROM orders o WHERE o.id = customers.id)
UPDATE customers SET n = 4 RETURNING (SELECT count(*) FROM orders o WHERE o.id = customers.id)
refused WITH c AS (SELECT sum(n) s FROM customers) UPDATE customers SET n = 5 RETURNING (SELECT s FROM c)
refused UPDATE customers c SET n = 7 FROM customers WHERE customers.id = c.id RETURNING customers.n
invalid INSERT INTO customers (id) VALUES (11), (5) ON CONFLICT (id) DO UPDATE SET id = 5, n = customers.n + 1
INSERT INTO customers (id) VALUES (11), (6) ON CONFLICT (id) DO UPDATE SET id = excluded.id
invalid UPDATE customers SET code = code || 'long'
UPDATE customers SET code = code || 'x'; SELECT * FROM orders ORDER BY id

-- Functions and subqueries
SELECT EXISTS (SELECT DISTINCT a > 0 FROM t LIMIT 1 OFFSET 1)
SELECT string_agg(substr('a', g), ',') OVER (ORDER BY g ROWS 1 PRECEDING) FROM generate_series(1, 4) g
refused SELECT string_agg(substr('a', g), '') OVER (ORDER BY g ROWS 1 PRECEDING) FROM generate_series(1, 4) g
SELECT round('2.5'), abs('5') / 3, round('2.25', 1)
refused SELECT greatest(a, random()) FROM u
SELECT greatest(1, random())
invalid UPDATE u SET b = a ->> 'x'
invalid SELECT date(TIME '10:00')
invalid SELECT t.a + 1 FROM t, u GROUP BY u.a + 1
refused SELECT count(*) FROM u LEFT JOIN t CROSS JOIN t x ON t.a = u.a

-- A foreign key action on the same table
CREATE TABLE tree (id INTEGER PRIMARY KEY, up INTEGER REFERENCES tree ON UPDATE CASCADE ON DELETE CASCADE, n INTEGER)
INSERT INTO tree VALUES (1, NULL, 0), (2, 1, 0); UPDATE tree SET id = id + 10, n = up; SELECT * FROM tree ORDER BY id
refused DELETE FROM tree RETURNING id
DELETE FROM tree WHERE id = 11 RETURNING id

-- A view from another protocol follows the padding of CHAR(n)
untranslated CREATE VIEW padded AS SELECT code LIKE '% ' AS a, concat(code, '|') AS b, CAST('x ' AS bpchar) || '|' AS c FROM ports
SELECT * FROM padded ORDER BY b

-- Constants can select a constant branch
UPDATE unused SET s = CASE WHEN 1 < 2 THEN 'abcdef' ELSE s END
UPDATE unused SET s = CASE WHEN 1 > 2 THEN 'abcdef' ELSE s END
UPDATE unused SET s = CASE WHEN n > 2 THEN s ELSE 'abcdef' END
UPDATE unused SET s = coalesce('abc' || 'def', s)

-- These functions turn a VARCHAR into text, whose trailing spaces count
SELECT nullif('a '::varchar, 'x') = 'a'::char(3), max('a '::varchar) = 'a'::char(3)
