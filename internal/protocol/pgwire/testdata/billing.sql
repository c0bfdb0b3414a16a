-- Money
CREATE TABLE m (id INTEGER PRIMARY KEY, a NUMERIC(12,2), rate NUMERIC(12,2), cents BIGINT, n INTEGER, c TEXT, currency VARCHAR(3))
INSERT INTO m VALUES (1, 50.00, 19.00, 1999, 0, 'x', 'EUR'), (2, 19.99, 7, 9223372036854775807, 5, 'x', 'USD'), (3, 10.005, 0.10, -5, 3, 'y', 'EUR'), (4, 1.10, 0.20, NULL, NULL, NULL, 'EUR')
SELECT round(a * rate / 100, 2), round(a * (rate / 100), 2), round(CAST(1999 AS NUMERIC) / 100, 2), round(2.675, 2), CAST(19.99 * 100 AS INTEGER) FROM m ORDER BY id
UPDATE m SET a = a * 1.075 WHERE id = 2 RETURNING a
UPDATE m SET a = a - 1.00 WHERE id = 4; UPDATE m SET a = a - 0.10 WHERE id = 4; SELECT id FROM m WHERE a > 0 ORDER BY 1
SELECT sum(rate), count(*) FROM m WHERE id > 2
CREATE TABLE g (net NUMERIC(12,2), tax NUMERIC(12,2), gross NUMERIC(12,2), CHECK (net + tax = gross)); INSERT INTO g VALUES (1.10, 2.20, 3.30)
UPDATE m SET cents = cents * 1.075 WHERE id = 1 RETURNING cents
UPDATE m SET a = a / n
UPDATE m SET cents = cents + 1
UPDATE m SET cents = 700 WHERE id = 2
UPDATE m SET n = 'n/a'
UPDATE m SET n = ''
UPDATE m SET currency = 'EURO'
SELECT CAST(123456.78 AS NUMERIC(5,2))
SELECT c, currency, sum(a) FROM m GROUP BY c
SELECT (SELECT a FROM m)
SELECT 'INV-' || 1000 + 1
SELECT id, sum(a) OVER (ORDER BY id), avg(a) OVER (ORDER BY id ROWS 1 PRECEDING), a - lag(a, 1, 0) OVER (ORDER BY id), a / sum(a) OVER () FROM m ORDER BY id
SELECT id, rank() OVER (ORDER BY a * rate DESC), max(a * rate) OVER (PARTITION BY currency), first_value(a / 3) OVER (ORDER BY a / 3), ntile(2) OVER (ORDER BY id) FROM m ORDER BY id
SELECT id, min(a * 2) OVER (ORDER BY id ROWS 1 PRECEDING), sum(sum(a)) OVER (ORDER BY id) FROM m GROUP BY id ORDER BY id
SELECT currency, sum(a) FILTER (WHERE n > 0), coalesce(sum(a), 0), sum(CASE WHEN n > 0 THEN a ELSE 0 END), sum(DISTINCT rate), avg(cents), max(a) - min(a) FROM m GROUP BY 1 HAVING sum(a) > 9 ORDER BY sum(a) DESC
SELECT coalesce(sum(a), 0), coalesce(max(a), 0.0), sum(cents) / 100, count(*) FROM m WHERE id < 0
SELECT sum(cents) / 100, sum(n) / 3, sum(cents) / count(*), 100.0 * count(n) / count(*), sum(a) / nullif(sum(n), 0) FROM m
WITH totals AS (SELECT currency, sum(a * rate) AS total FROM m GROUP BY currency) SELECT *, total / 3 FROM totals WHERE total > 99 ORDER BY total
WITH RECURSIVE s(k, balance) AS (SELECT 1, 1000.00 UNION ALL SELECT k + 1, round(balance * 1.005 - 300, 2) FROM s WHERE balance > 0) SELECT * FROM s
SELECT a FROM m UNION SELECT rate * 1 FROM m ORDER BY 1
SELECT a * 1 FROM m EXCEPT SELECT 50 ORDER BY 1
SELECT id FROM m WHERE a * 2 IN (SELECT a + a FROM m WHERE id < 3) ORDER BY id
SELECT id FROM m WHERE a IN (SELECT max(a) * 1.000 FROM m) OR a * 2 IN (20.020, 3) ORDER BY id
SELECT x.id, y.id FROM m x JOIN m y ON x.a * 2 > y.rate * 5 ORDER BY 1, 2
SELECT id FROM m WHERE (a, id) > (10.01, 2) ORDER BY a, id
SELECT id FROM m WHERE a > (SELECT avg(a) FROM m) ORDER BY id
SELECT -a, abs(-a), a % 3, ceil(a), floor(a), trunc(a, 1), round(a), round(a, -1), a::int, a::text, a::float8, a || ' EUR', greatest(a - 20, 0), least(a, 15) FROM m ORDER BY id
SELECT 7 / 2, -7 / 2, -7 % 3, 7 / 2.0, 1e2, 1.50 * 2.0, .5 + 5., round(-2.5), round(2.5::float8), 2.5::int, 0.1::float8 + 0.2
SELECT string_agg(a::text, ',' ORDER BY a), count(DISTINCT a * 0) FROM m
SELECT CASE a WHEN 50 THEN 'x' WHEN 10.010 THEN 'y' END, nullif(a, 0), a IS DISTINCT FROM 50.0, a BETWEEN 10 AND 21.49 FROM m ORDER BY id
SELECT n > 0 IS TRUE, n > 0 IS NOT TRUE, (n > 0) IS FALSE, NOT n = 5, n = 5 IS NULL, n IS NULL = false FROM m ORDER BY id
SELECT 1 + 2 || 'a', 2 * 3 % 4, -2 * -3, 1 << 2 + 1, 5 & 3 | 8, 'a' || 1 = 'a1'
INSERT INTO m (id, a) VALUES (1, 0.005) ON CONFLICT (id) DO UPDATE SET a = m.a + excluded.a / 3 * 3 WHERE m.a < excluded.a * 10000 RETURNING a
UPDATE m SET a = m.a + t.total / 7 FROM (SELECT currency, sum(rate) AS total FROM m GROUP BY currency) t WHERE t.currency = m.currency
UPDATE m SET (a, cents) = (SELECT sum(a) / 3, avg(cents) FROM m) WHERE id = 4 RETURNING a, cents
UPDATE m SET n = (SELECT sum(x.n) FROM m x WHERE x.id <= m.id)
SELECT * FROM m ORDER BY id
CREATE TABLE copied AS SELECT id, a, round(a / 3, 2) + 0.001 AS third, cents FROM m; SELECT *, third / 3 FROM copied ORDER BY id
SELECT id FROM m ORDER BY id LIMIT 2 OFFSET 1
SELECT a AS rate FROM m ORDER BY rate + 0
SELECT substr('abcdef', 0, 3), substr('abcdef', 2), replace('abc', '', 'x'), trim('  a '), length('äö'), concat('a', NULL, 1.50), concat_ws('-', 'a', '', NULL, 'b'), right('abc', 0)
refused SELECT substr('000' || id, -4) FROM m ORDER BY id
refused SELECT power(1.05, 2)
SELECT power(2, 10), sqrt(16), mod(7, 2)

-- Dates
CREATE TABLE d (id INTEGER PRIMARY KEY, due DATE, at TIMESTAMPTZ UNIQUE, local TIMESTAMP, clock TIME)
INSERT INTO d VALUES (1, '2026-03-01', '2026-03-01 10:00:00+00', '2026-01-31 23:59:59.5', '10:00'), (2, '2020-01-01', '2026-03-31 22:00:00-05', '2024-02-29', '23:30:00')
INSERT INTO d (id, due) VALUES (3, CURRENT_DATE); DELETE FROM d WHERE id = 3 AND due + 90 < CURRENT_DATE
DELETE FROM d WHERE id = 3
SELECT due + 30, DATE '2026-04-15' - due, '2026-04-15' - due, date(at), at::date, at >= '2026-03-01T00:00:00Z', at < '2026-04-01' FROM d ORDER BY id
SELECT id FROM d WHERE due < CURRENT_DATE - 30 AND id = 2
INSERT INTO d (id, at) VALUES (4, '2026-03-01 10:00:00')
UPDATE d SET due = '2026-02-30'
SELECT local + INTERVAL '1 month', local - INTERVAL '1 year', due + INTERVAL '1 month' - INTERVAL '1 day', at - local, due + id * INTERVAL '1 week' FROM d ORDER BY id
SELECT date_trunc('month', at), date_trunc('quarter', due)::date, date_trunc('week', local), extract(year FROM due), extract(dow FROM at), extract(epoch FROM at - local) / 3600 FROM d ORDER BY id
SELECT date_trunc('month', at) AS month, count(*) FROM d GROUP BY date_trunc('month', at) ORDER BY month
SELECT due BETWEEN '2026-03-01' AND '2026-03-31', at BETWEEN due AND due + 1, at > due, due = date_trunc('day', at), coalesce(due, at), greatest(due, local), at - local > INTERVAL '30 days' FROM d ORDER BY id
SELECT max(due) - min(due), max(at), min(at - local), sum(at - local), avg(due - DATE '2020-01-01') FROM d
SELECT due::text, at::text, local || '', due::timestamp, at::time FROM d ORDER BY id
SELECT id FROM d WHERE due IN ('2026-03-01', '2020-1-1') AND due <= '2026-03-01 10:00' ORDER BY id
SELECT due + (id || ' days')::interval FROM d ORDER BY id
refused SELECT clock + INTERVAL '1 hour' FROM d ORDER BY id
refused SELECT due + clock FROM d ORDER BY id
refused SELECT avg(at - local) FROM d
WITH RECURSIVE days(day) AS (SELECT DATE '2026-02-27' UNION ALL SELECT day + 1 FROM days WHERE day < '2026-03-02') SELECT day, count(id) FROM days LEFT JOIN d ON date(at) = day GROUP BY day ORDER BY day
SELECT due - lag(due) OVER (ORDER BY due), lead(at) OVER (ORDER BY at) - at FROM d ORDER BY id
UPDATE d SET due = at, local = due WHERE id = 2 RETURNING due, local

-- Keys, booleans, UUIDs and JSON
CREATE TABLE k (id BIGINT PRIMARY KEY, u UUID UNIQUE, paid BOOLEAN DEFAULT 'true', j JSONB DEFAULT '{}', b BYTEA)
INSERT INTO k (paid) VALUES (true)
CREATE TABLE named (code TEXT PRIMARY KEY); INSERT INTO named VALUES (NULL)
INSERT INTO k (id, u) VALUES (1, 'undefined')
INSERT INTO k (id, u, j, b) VALUES (1, 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11', '{"id":42,"b":1,"price":19.90,"tags":["a"],"ok":true,"none":null}', '\xcafe')
SELECT * FROM k WHERE paid = 't' AND paid AND u = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11' AND j ->> 'id' = '42'
UPDATE k SET j = j - 'b' RETURNING j
UPDATE k SET j = j || '{"b": 2}', paid = NOT paid RETURNING j, paid
SELECT (j ->> 'price')::numeric * 3, j -> 'tags' ->> 0, (j ->> 'ok')::boolean, j ->> 'none', j -> 'none', paid::int, paid::text, u::text, length(b) FROM k
refused SELECT (j -> 'price')::numeric FROM k
refused CREATE TABLE lists (a TEXT[])
refused CREATE TABLE spans (a INTERVAL)
invalid SET search_path TO tenant_a; CREATE TABLE tenants (id INTEGER)

-- Views, defaults, checks, generated columns and triggers
CREATE TABLE invoices (id INTEGER PRIMARY KEY, total NUMERIC(12,2) NOT NULL DEFAULT 0, fee NUMERIC(6,2) DEFAULT 10 / 3.0, issued DATE DEFAULT '2026-3-1', due DATE DEFAULT DATE '2026-03-01' + 30, CHECK (due >= issued), CHECK (due - issued <= 90))
CREATE TABLE lines (invoice_id INTEGER REFERENCES invoices (id) ON DELETE CASCADE, quantity NUMERIC(9,3), price NUMERIC(12,4), amount NUMERIC(12,2) GENERATED ALWAYS AS (quantity * price) STORED, CHECK (amount / 3 < 100))
quorate CREATE TRIGGER add_line AFTER INSERT ON lines BEGIN UPDATE invoices SET total = total + new.amount * 119 / 100, due = due + 1 WHERE id = new.invoice_id; END
postgres CREATE FUNCTION add_line() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE invoices SET total = total + new.amount * 119 / 100, due = due + 1 WHERE id = new.invoice_id; RETURN new; END'; CREATE TRIGGER add_line AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION add_line()
INSERT INTO invoices (id) VALUES (1), (2) RETURNING *
INSERT INTO lines (invoice_id, quantity, price) VALUES (1, 3, 33.3350), (1, 0.125, 50) RETURNING amount
INSERT INTO lines (invoice_id, quantity, price) VALUES (2, 3, 100)
UPDATE invoices SET due = due + 90
CREATE VIEW balances AS SELECT i.id, i.due + 14 AS reminder, i.total, coalesce(sum(l.amount), 0) AS net, i.total > 0 AS is_open FROM invoices i LEFT JOIN lines l ON l.invoice_id = i.id GROUP BY i.id
CREATE VIEW taxes AS SELECT id, reminder, total - net AS tax FROM balances WHERE is_open OR net = 0
SELECT *, tax / 3, reminder - 1 FROM taxes WHERE tax < 100 AND reminder > '2026-04-01' ORDER BY tax DESC
SELECT max(net), sum(net), count(*) FILTER (WHERE is_open) FROM balances
SELECT * FROM balances JOIN taxes USING (id, reminder) ORDER BY id
SELECT id, total, a FROM invoices FULL JOIN m USING (id) ORDER BY id
SELECT due FROM invoices FULL JOIN d USING (due) ORDER BY due
ALTER TABLE invoices ADD COLUMN discount NUMERIC(5,2) NOT NULL DEFAULT 2.555; SELECT discount / 2 FROM invoices
CREATE UNIQUE INDEX one_open ON invoices (issued) WHERE total > 0.5
UPDATE invoices SET total = 1 WHERE id = 2
INSERT INTO invoices (id, total) VALUES (3, 7) ON CONFLICT (issued) WHERE total > 0.5 DO UPDATE SET total = invoices.total + excluded.total RETURNING id, total
refused UPDATE invoices SET fee = 1 RETURNING (SELECT sum(fee) FROM invoices)
refused INSERT INTO invoices (id) VALUES (1), (2) ON CONFLICT (id) DO UPDATE SET fee = (SELECT sum(fee) FROM invoices)
INSERT INTO invoices (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET fee = (SELECT sum(fee) FROM invoices) RETURNING fee
CREATE VIEW fees AS SELECT id, fee FROM invoices; UPDATE invoices AS i SET fee = (SELECT sum(fee) FROM fees WHERE fees.id <> i.id); SELECT fee FROM invoices ORDER BY id
UPDATE invoices SET fee = CASE WHEN id = 1 THEN 0 ELSE (SELECT sum(fee) FROM invoices) END; SELECT fee FROM invoices ORDER BY id
DELETE FROM m WHERE EXISTS (SELECT 1 FROM m x WHERE x.id = m.id - 1)
INSERT INTO m (id, a) VALUES (7, (SELECT sum(a) FROM m)), (8, (SELECT sum(a) FROM m)) RETURNING a
UPDATE m SET a = a + 1 WHERE a >= (SELECT max(x.a) FROM m x WHERE x.id <= m.id)

-- Tables from HTTP
untranslated CREATE TABLE h (id INTEGER PRIMARY KEY, net DECIMAL(12,2) DEFAULT 1.005 CHECK (net >= 0), due DATE DEFAULT '2026-3-1', paid BOOLEAN DEFAULT false, code VARCHAR(3))
untranslated INSERT INTO h VALUES (1, 50, '2026-03-01', true, 'a'); CREATE VIEW hv AS SELECT id, net * 19 / 100 AS tax, due + 30 AS reminder FROM h
INSERT INTO h (id) VALUES (2) RETURNING *
SELECT * FROM hv ORDER BY tax
UPDATE h SET code = 'EURO'
untranslated CREATE TABLE hg (net NUMERIC(12,2), tax NUMERIC(12,2), gross NUMERIC(12,2), CHECK (net + tax = gross))
INSERT INTO hg VALUES (1.25, 2.25, 3.50)
untranslated CREATE TABLE hl (net NUMERIC(12,2), tax NUMERIC(12,2), minimum NUMERIC(12,2), CHECK (net + tax > minimum))
invalid INSERT INTO hl VALUES (1.10, 2.20, 3.30)
untranslated CREATE TABLE hc (at TIMESTAMPTZ CHECK (at < '2026-03-01T09:00:00Z'), paid BOOLEAN)
invalid INSERT INTO hc VALUES ('2026-03-01 10:00', true)
untranslated CREATE TABLE hi (cents BIGINT, gross BIGINT GENERATED ALWAYS AS (cents * 1.075) STORED)
refused INSERT INTO hi (cents) VALUES (1999)
untranslated CREATE TABLE ho (n NUMERIC(9,2), at TIMESTAMP CHECK (at >= '2020-01-01'), cents BIGINT, gross BIGINT GENERATED ALWAYS AS (round(cents * 1.075)) STORED, CHECK (n * n > 0))
INSERT INTO ho (n, at, cents) VALUES (1.10, '2020-01-01', 1999) RETURNING gross
untranslated CREATE TABLE hz (cents BIGINT, n BIGINT, part BIGINT GENERATED ALWAYS AS (cents / n) STORED)
invalid INSERT INTO hz (cents, n) VALUES (1999, 0)

-- Payments
CREATE TABLE p (id INTEGER PRIMARY KEY, amount NUMERIC(12,2), rate NUMERIC(9,4), code TEXT, f DOUBLE PRECISION, day DATE, j JSONB, k SMALLINT)
INSERT INTO p VALUES (1, 9, 9, '010', 0.5, '2026-01-31', '1.5', 1), (2, 10.5, 0.0725, '9', 2.5, '2026-02-28', '"x"', 2), (3, 100, 10.5, '10', 1e3, '2026-03-31', 'null', 30000)
SELECT j, j::text, j IS NULL, code > '9', code::int > 9, k + 1 FROM p ORDER BY id
SELECT x FROM (SELECT amount AS x FROM p UNION ALL SELECT rate FROM p UNION ALL SELECT -amount FROM p) s WHERE x > -10 ORDER BY x, x::text
SELECT max(x), min(x), count(DISTINCT x) FROM (SELECT amount * 1 AS x FROM p UNION ALL SELECT rate * 2 FROM p) s
SELECT CASE WHEN id = 1 THEN amount WHEN id = 2 THEN rate ELSE id END AS v FROM p ORDER BY v
SELECT coalesce(nullif(amount, 9), id), coalesce(nullif(rate, 9), amount), greatest(amount, id) FROM p ORDER BY id
SELECT amount * f, f::numeric, f::int, round(f), amount > f, amount::float8 / 3 FROM p ORDER BY id
SELECT id, sum(amount) OVER (ORDER BY amount * 2 RANGE UNBOUNDED PRECEDING), sum(amount) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), sum(amount / 3) OVER (ORDER BY id ROWS CURRENT ROW) FROM p ORDER BY id
SELECT id, sum(CASE WHEN id = 1 THEN rate ELSE amount END) OVER (ORDER BY id ROWS CURRENT ROW), dense_rank() OVER (PARTITION BY amount * 0 ORDER BY -amount) FROM p ORDER BY id
SELECT * FROM (SELECT id, least(amount, greatest(0, 15 - coalesce(sum(amount) OVER (ORDER BY day ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), 0))) AS applied FROM p) s WHERE applied > 0 ORDER BY id
SELECT a.id FROM (SELECT id, amount * 1 AS x FROM p) a JOIN (SELECT rate * 1 AS x FROM p) b ON a.x = b.x ORDER BY 1
SELECT amount FROM p FULL JOIN (SELECT rate AS amount FROM p) r USING (amount) ORDER BY 1
SELECT id FROM p WHERE amount NOT IN (SELECT rate FROM p) AND id NOT IN (1.5, 2.0) AND id < 3.5 AND amount <> 100.001
SELECT (SELECT amount * 2 FROM p ORDER BY amount * 2 DESC LIMIT 1) > 99, EXISTS (SELECT count(*) FROM p HAVING sum(amount) = 119.5)
SELECT amount > 9.5 AS is_large, sum(amount) FROM p GROUP BY is_large ORDER BY 1
SELECT floor(amount / 10) * 10 AS bucket, count(*) FROM p GROUP BY bucket ORDER BY bucket DESC
SELECT amount * (day - DATE '2026-01-01') / extract(day FROM date_trunc('month', day) + INTERVAL '1 month -1 day') FROM p ORDER BY id
SELECT extract(year FROM day) || '-' || extract(month FROM day), extract(quarter FROM day) / 2, extract(week FROM day), extract(doy FROM day) FROM p ORDER BY id
WITH r(code, factor) AS (VALUES ('9', 1.5), ('10', 2), ('010', 10.25)) SELECT amount * factor FROM p JOIN r USING (code) ORDER BY factor
UPDATE p SET amount = rate, rate = amount, k = f, code = amount; SELECT amount, rate, k, code FROM p ORDER BY id
UPDATE p SET k = k * 100
INSERT INTO p (id, amount, day) SELECT id + 10, rate / 7, day + INTERVAL '36 hours' FROM p; SELECT amount, day FROM p ORDER BY id
WITH total AS (SELECT sum(amount) AS s FROM p) UPDATE p SET amount = CASE WHEN id = 1 THEN 1 ELSE (SELECT s FROM total) END; SELECT amount FROM p ORDER BY id
WITH other AS (SELECT id, amount FROM p) UPDATE p SET amount = (SELECT sum(amount) FROM other WHERE other.id <= p.id); SELECT amount FROM p ORDER BY id

-- SQLite's dialect
quorate SELECT date(due, '+30 days'), datetime(at, 'start of month'), strftime('%Y-%m', at), julianday(due) - julianday(at), unixepoch(at) / 60, time(at), timediff(at, local) FROM d
quorate SELECT * FROM d WHERE at > datetime('now', '-1 day') OR due < date('now') OR due = date(at, '+1 day') OR strftime('%Y', due) = '2026' OR CAST(strftime('%m', due) AS INTEGER) = 3
quorate SELECT * FROM d WHERE due LIKE '2026-03%' OR substr(at, 1, 7) = '2026-03' OR date(at) BETWEEN '2026-03-01' AND date('now') OR at < CURRENT_TIMESTAMP OR time(at) > clock
quorate UPDATE d SET due = date(due, '+' || id || ' days'), local = datetime(1700000000, 'unixepoch'), clock = time('now')
quorate UPDATE d SET local = strftime('%Y-%m-%dT%H:%M:%fZ', 'now'), due = CURRENT_TIMESTAMP, clock = CURRENT_TIME
quorate SELECT CAST(julianday('now') - julianday(due) AS INTEGER), round(julianday('now') - julianday(due), 1), strftime('%s', at) - strftime('%s', local), strftime('%s', at) > 0 FROM d
quorate SELECT printf('%.2f', a), printf('INV-%06d', id), ifnull(a, 0), iif(n, a, 0), max(a, rate, 0), total(a), typeof(a), quote(a), hex(c) FROM m GROUP BY id
quorate SELECT group_concat(DISTINCT currency), group_concat(a, ';'), sum(n > 0), avg(n = 0), max(n > 0), json_group_array(json_object('a', a, 'tax', a * rate)) FROM m
quorate SELECT json_extract(j, '$.id') + 1, j ->> '$.price' * 2, json_set(j, '$.a', 1), json_array_length(j, '$.tags'), j -> '$.tags', json_type(j -> 'tags') FROM k WHERE paid = 0 OR paid IN (0, 1) OR paid IS 1 OR json_extract(j, '$.id') = 42
quorate UPDATE k SET j = json_set(j, '$.n', 1), paid = 1 - paid, b = x'00ff', u = lower(hex(randomblob(16)))
quorate SELECT value FROM k, json_each(k.j, '$.tags') WHERE k.id IN (SELECT value FROM json_each('[1,2]')) OR u IN (SELECT value FROM json_each('[]'))
quorate INSERT OR REPLACE INTO m (id, a) SELECT value ->> '$.id', value ->> '$.a' FROM json_each('[{"id":9,"a":1.5}]'); INSERT OR IGNORE INTO m (id) VALUES (9)
quorate INSERT INTO m (id) WITH RECURSIVE c(n) AS (SELECT 20 UNION ALL SELECT n + 1 FROM c LIMIT 3) SELECT n FROM c
quorate SELECT rowid, [a], `c`, a * 2 AS doubled FROM m WHERE doubled > 1 AND c NOTNULL AND c == 'x' COLLATE NOCASE AND c GLOB 'x*' ORDER BY random() LIMIT NULL OFFSET 1
quorate SELECT coalesce(c, 'none'), CASE WHEN n THEN 'y' ELSE 'n' END, abs(random()) % 100 / 100.0, CAST(cents AS REAL) / 100, round(cents / 100.0, 2), id || '-' || n, id || n, 0x10, 1_000 FROM m WHERE id IN () OR id = '1'
quorate CREATE TABLE loose (id INTEGER PRIMARY KEY AUTOINCREMENT, v, flag TINYINT(1) DEFAULT 0, at DATETIME DEFAULT (datetime('now')), stamp INTEGER DEFAULT (strftime('%s', 'now')), label TEXT DEFAULT CURRENT_TIMESTAMP); INSERT INTO loose (v, flag, label) VALUES (1, true, 5), ('a', false, 1.5)
quorate CREATE TRIGGER touch AFTER UPDATE OF v ON loose WHEN new.v IS NOT old.v BEGIN UPDATE loose SET at = CURRENT_TIMESTAMP, stamp = (SELECT max(stamp) FROM loose) + 1 WHERE rowid = new.id; SELECT RAISE(ABORT, 'negative') WHERE new.v < 0; END; UPDATE loose SET v = 2 WHERE flag = true
quorate UPDATE loose SET stamp = (SELECT max(stamp) FROM loose) WHERE rowid = 1
quorate CREATE VIRTUAL TABLE notes USING fts5(body); INSERT INTO notes VALUES ('late fee'); SELECT highlight(notes, 0, '[', ']'), rank FROM notes WHERE notes MATCH 'fee' ORDER BY rank
quorate CREATE TABLE strict_keys (k TEXT PRIMARY KEY, v ANY) STRICT, WITHOUT ROWID; SELECT name FROM pragma_table_info('strict_keys') WHERE pk = 1; PRAGMA table_info(m)
