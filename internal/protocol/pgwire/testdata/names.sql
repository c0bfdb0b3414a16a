-- Collations
CREATE TABLE words (id INTEGER, w TEXT COLLATE "C"); CREATE INDEX by_word ON words (w COLLATE "POSIX" DESC)
INSERT INTO words VALUES (1, 'a'), (2, 'B'), (3, 'é'), (4, '_')
SELECT w, w < 'a' COLLATE "C", w COLLATE "default" > 'Z' FROM words ORDER BY w COLLATE ucs_basic
invalid CREATE VIEW sorted AS SELECT w FROM words ORDER BY w COLLATE "xx_XX"
invalid SELECT w COLLATE "xx_XX" FROM words

-- Names that differ in case
SELECT -id "ID" FROM words ORDER BY id LIMIT 1
SELECT id % 2 "W", count(*) FROM words GROUP BY "W" ORDER BY 1
WITH c (Total) AS (SELECT 1) SELECT * FROM c
refused SELECT count(*) FROM words NATURAL JOIN (SELECT 1 "ID") s
refused SELECT * FROM words JOIN (SELECT 1 id, 2 "ID") s USING (id)
refused SELECT "S".* FROM (SELECT 1 a) "S", (SELECT 2 b) s
refused SELECT sum(id) OVER "W" FROM words WINDOW "W" AS (ORDER BY id), w AS () ORDER BY id
refused DROP TABLE IF EXISTS "Words"
refused DROP INDEX IF EXISTS "BY_WORD"
refused CREATE TABLE IF NOT EXISTS "Words" (id INTEGER)
refused CREATE UNIQUE INDEX IF NOT EXISTS "By_Word" ON words (id)
CREATE TABLE "Invoice" (n INTEGER); CREATE TABLE Payment (n INTEGER)
refused DROP TABLE IF EXISTS Invoice
CREATE TABLE IF NOT EXISTS "Invoice" (n INTEGER); CREATE TABLE IF NOT EXISTS PAYMENT (n INTEGER)
DROP TABLE IF EXISTS "Invoice"; DROP TABLE IF EXISTS "payment"
CREATE TABLE accents ("é" INTEGER, "É" INTEGER); INSERT INTO accents ("É") VALUES (1); UPDATE accents SET "É" = 2; SELECT * FROM accents
BEGIN; SAVEPOINT "A"; DELETE FROM words; SAVEPOINT a; ROLLBACK TO "A"; COMMIT; SELECT count(*) FROM words

-- Columns of table functions
CREATE TABLE rates (id INTEGER, value INTEGER, n INTEGER); INSERT INTO rates VALUES (1, 7, 2), (50, 2, 9)
SELECT id FROM rates WHERE EXISTS (SELECT 1 FROM generate_series(1, 3) WHERE value = 2)
SELECT id FROM rates WHERE EXISTS (SELECT 1 FROM generate_series(1, 3) n WHERE n = 2) ORDER BY id
SELECT id FROM rates WHERE id IN (SELECT n FROM generate_series(1, 3) n)
SELECT * FROM generate_series(1, 2), generate_series(3, 4) g ORDER BY generate_series, g.g
SELECT sum(g) / 4 FROM generate_series(1::bigint, 3) g
quorate SELECT value, g.value + 1, count(*) FROM generate_series(1, 3) g GROUP BY value ORDER BY value

-- The clock as text
CREATE TABLE notes (id INTEGER, created TEXT DEFAULT CURRENT_TIMESTAMP, changed VARCHAR(40), clock TIME)
INSERT INTO notes (changed, clock) VALUES (CURRENT_TIMESTAMP, CURRENT_TIME) RETURNING created = now()::text, changed = now()::text, clock = now()::time
SELECT 'at ' || CURRENT_TIMESTAMP = 'at ' || now(), concat(CURRENT_TIMESTAMP) LIKE '%+00', CURRENT_TIME::text = now()::time || '+00'
quorate SELECT 1 / count(*) FROM notes WHERE datetime(created) <= datetime('now') AND strftime('%Y', changed) > '2000' AND created <= CURRENT_TIMESTAMP
untranslated CREATE TABLE imported (changed TEXT)
quorate INSERT INTO imported VALUES (CURRENT_TIMESTAMP); INSERT INTO imported VALUES (NULL), (NULL); UPDATE imported SET changed = CURRENT_TIME WHERE rowid = 2; UPDATE imported SET changed = coalesce(changed, CURRENT_TIMESTAMP)
quorate SELECT 1 / (count(*) / 3) FROM imported WHERE changed IN (datetime(changed), time(changed))
quorate UPDATE imported SET changed = datetime('now'); SELECT 1 / count(*) FROM imported WHERE changed >= CURRENT_TIMESTAMP

-- An upsert of several rows cannot change its conflict target through a row value or an expression
CREATE TABLE pairs (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO pairs VALUES (1, 'a')
INSERT INTO pairs VALUES (1, 'b'), (2, 'c') ON CONFLICT (id) DO UPDATE SET (id, v) = (excluded.id, excluded.v) RETURNING *
invalid INSERT INTO pairs VALUES (1, 'd'), (3, 'e') ON CONFLICT (id) DO UPDATE SET (v, id) = (excluded.v, 3)
CREATE UNIQUE INDEX pairs_by_v ON pairs (lower(v)); INSERT INTO pairs VALUES (3, 'B'), (4, 'y') ON CONFLICT (lower(v)) DO UPDATE SET v = excluded.v RETURNING *
invalid INSERT INTO pairs VALUES (5, 'b'), (6, 'z') ON CONFLICT (lower(v)) DO UPDATE SET v = 'z'
