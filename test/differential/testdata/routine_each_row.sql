-- Functions that write, called for each row of a statement.
CREATE TABLE counters (name text PRIMARY KEY, value integer);
CREATE FUNCTION draw(text) RETURNS integer LANGUAGE sql AS $$ INSERT INTO counters VALUES ($1, 1) ON CONFLICT (name) DO UPDATE SET value = counters.value + 1 RETURNING value $$;
CREATE FUNCTION draw_number(prefix text) RETURNS text LANGUAGE plpgsql STRICT AS $$ BEGIN RETURN prefix || draw(prefix); END $$;
CREATE TABLE invoices (id serial PRIMARY KEY, number text DEFAULT draw_number('A'), kind text);
INSERT INTO invoices (kind) VALUES ('x') RETURNING *;
INSERT INTO invoices (kind) VALUES ('y'), ((SELECT count(*) FROM counters)), (NULL) RETURNING *;
INSERT INTO invoices (number, kind) VALUES (draw_number('B'), (SELECT sum(value) FROM counters)) RETURNING *;
INSERT INTO invoices (kind) SELECT draw_number(kind) FROM invoices WHERE id < 3 ORDER BY id DESC RETURNING *;
INSERT INTO invoices (kind) SELECT DISTINCT 'z' FROM invoices RETURNING *;
-- parameters: C | 3
UPDATE invoices SET number = draw_number($1) || '/' || id + v.n FROM (VALUES (1)) v (n) WHERE id < $2 RETURNING invoices.*, n, old.number;
SELECT id, draw_number(kind), draw('all') * 10 + draw(draw_number('D')), (SELECT sum(value) FROM counters) FROM invoices ORDER BY id DESC LIMIT 5;
SELECT kind, draw(coalesce(kind, '') || count(*)) FROM invoices GROUP BY kind;
SELECT draw('once'), (SELECT count(*) FROM counters WHERE name = 'once');
SELECT draw('never') WHERE false;
SELECT count(*), sum(n) FROM (SELECT draw('inner') AS n FROM invoices) s WHERE n > 2;
WITH drawn AS (SELECT id, draw('with') AS n FROM invoices ORDER BY id) SELECT a.id, b.n FROM drawn a JOIN drawn b ON b.id = a.n + 1;
SELECT name, draw(name), value FROM counters WHERE name < 'C';
SELECT draw('locked') FROM invoices WHERE id < 3 FOR UPDATE;
-- refused
SELECT draw(name) FROM counters FOR UPDATE;
DO $$ BEGIN PERFORM draw('block') FROM generate_series(1, 3); ASSERT found; END $$;
SELECT draw(name), 1 / (value - 3) FROM counters;
TABLE counters;
CREATE FUNCTION add_table(integer) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE TABLE month%s (id integer)', $1); END $$;
SELECT add_table(g) FROM generate_series(1, 3) g;
TABLE month3;
-- refused
SELECT * FROM draw('A') d, counters;
-- refused
SELECT id FROM invoices WHERE draw('A') > 0;
CREATE FUNCTION count_counters() RETURNS bigint STABLE LANGUAGE sql AS $$ SELECT count(*) FROM counters $$;
SELECT draw('stable' || count_counters());
-- refused
SELECT draw('new') - count_counters();
-- refused
SELECT draw('new' || count_counters()) FROM invoices;
