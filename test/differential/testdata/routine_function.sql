CREATE TABLE accounts (id serial PRIMARY KEY, name varchar(10) UNIQUE, balance numeric(8,2) NOT NULL DEFAULT 0 CHECK (balance >= 0));
INSERT INTO accounts (name, balance) VALUES ('a', 10), ('b', 20.5), ('c', 0);
CREATE FUNCTION add(a integer, b integer DEFAULT 10) RETURNS integer LANGUAGE sql IMMUTABLE STRICT AS 'SELECT a + $2';
CREATE FUNCTION add(a text, b text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT coalesce(add.a, '?') || b; $$;
SELECT add(1, 2), add(1), add(b => 3, a => 4), add(NULL, 1), add(NULL, 'x'), public.add(id, id) FROM accounts ORDER BY id;
SELECT add(2147483647, 1);
SELECT add(1.5);
CREATE FUNCTION add(x integer, y integer) RETURNS integer LANGUAGE sql AS 'SELECT 1';
CREATE OR REPLACE FUNCTION add(a integer, b integer DEFAULT 10) RETURNS bigint LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION get_balance(name text) RETURNS numeric LANGUAGE sql STABLE AS 'SELECT balance FROM accounts WHERE name = $1';
SELECT name, get_balance(name), get_balance('missing') FROM accounts WHERE get_balance(name) > 5 ORDER BY 1;
CREATE FUNCTION list_accounts(minimum numeric) RETURNS SETOF accounts LANGUAGE sql AS 'SELECT * FROM accounts WHERE balance >= minimum ORDER BY id';
SELECT * FROM list_accounts(10);
SELECT list_accounts(20), (list_accounts(20)).name;
SELECT a.id, l.id FROM accounts a, list_accounts(a.balance) l ORDER BY 1, 2;
CREATE FUNCTION summarize(OUT total numeric, OUT count integer) LANGUAGE sql AS 'SELECT sum(balance), count(*) FROM accounts';
SELECT * FROM summarize();
SELECT summarize(), (summarize()).total;
CREATE FUNCTION open_account(text) RETURNS integer LANGUAGE sql AS $$ UPDATE accounts SET balance = balance + 1; INSERT INTO accounts (name) VALUES ($1) RETURNING id $$;
SELECT open_account('d') + 100;
SELECT * FROM open_account('e') AS id;
SELECT open_account('a');
-- refused
SELECT name FROM accounts WHERE open_account(name || 'x') IS NULL;
SELECT * FROM accounts ORDER BY id;
CREATE FUNCTION factorial_of(n integer) RETURNS numeric LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN IF n <= 1 THEN RETURN 1; END IF; RETURN n * factorial_of(n - 1); END $$;
SELECT n, factorial_of(n) FROM generate_series(0, 20, 10) n;
CREATE FUNCTION transfer(source text, target text, amount numeric) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  account accounts%ROWTYPE;
  remaining accounts.balance%TYPE;
  changed integer := 0;
BEGIN
  SELECT * INTO account FROM accounts WHERE name = source FOR UPDATE;
  IF NOT FOUND THEN
    RAISE EXCEPTION 'no account % (100%%)', source USING ERRCODE = 'no_data_found', HINT = 'open it';
  END IF;
  UPDATE accounts SET balance = balance + amount WHERE name = target;
  GET DIAGNOSTICS changed = ROW_COUNT;
  UPDATE accounts SET balance = balance - amount WHERE id = account.id RETURNING balance INTO STRICT remaining;
  RETURN format('%s left, %s changed', remaining, changed);
EXCEPTION
  WHEN check_violation OR SQLSTATE '22003' THEN
    DECLARE name text;
    BEGIN
      GET STACKED DIAGNOSTICS name = CONSTRAINT_NAME;
      RETURN SQLSTATE || ' ' || name || ' ' || changed;
    END;
END $$;
SELECT transfer('a', 'b', 2.555);
SELECT transfer('a', 'b', 1000);
SELECT transfer('x', 'b', 1);
BEGIN;
SELECT transfer('b', 'c', 1);
SELECT transfer('b', 'c', 1000);
COMMIT;
SELECT * FROM accounts ORDER BY id;
CREATE FUNCTION list_steps(upper integer) RETURNS TABLE (n integer, label text) LANGUAGE plpgsql AS $$
DECLARE
  item record;
  word text;
  counter integer NOT NULL DEFAULT 0;
BEGIN
  <<outer_loop>>
  FOR i IN REVERSE upper..1 BY 2 LOOP
    FOR j IN 1..3 LOOP
      CONTINUE outer_loop WHEN j > 1;
      n := i;
      CASE i WHEN 1, 2 THEN label = 'small'; ELSE label := i * 1.5; END CASE;
      RETURN NEXT;
    END LOOP;
  END LOOP outer_loop;
  WHILE counter < 5 LOOP counter := counter + 1; EXIT WHEN counter = 3; END LOOP;
  LOOP counter := counter * 2; IF counter > 20 THEN EXIT; ELSIF counter IS NULL THEN NULL; END IF; END LOOP;
  FOR item IN SELECT id, name FROM accounts ORDER BY id LIMIT 2 LOOP
    n := item.id + counter; label := to_jsonb(item); RETURN NEXT;
  END LOOP;
  FOREACH word IN ARRAY ARRAY['p', NULL] LOOP n := NULL; label := word; RETURN NEXT; END LOOP;
  FOR n, label IN EXECUTE 'SELECT $1 + 1, $2' USING upper, 'dynamic'::text LOOP RETURN NEXT; END LOOP;
  RETURN QUERY SELECT id, name::text FROM accounts WHERE id = 3;
  RETURN;
END $$;
SELECT * FROM list_steps(5) WITH ORDINALITY ORDER BY ordinality;
CREATE FUNCTION check_case(kind integer, INOUT result text DEFAULT 'none') LANGUAGE plpgsql AS $$
DECLARE id integer; fixed integer NOT NULL := 1; item record;
BEGIN
  CASE kind
    WHEN 1 THEN SELECT a.id INTO STRICT id FROM accounts a;
    WHEN 2 THEN SELECT a.id INTO STRICT id FROM accounts a WHERE false;
    WHEN 3 THEN PERFORM id FROM accounts;
    WHEN 4 THEN SELECT 1;
    WHEN 5 THEN fixed := NULL;
    WHEN 6 THEN result := item.missing;
    WHEN 7 THEN ASSERT kind < 0, 'negative';
    WHEN 8 THEN RAISE 'plain';
    WHEN 9 THEN id := 'x'::text;
    WHEN 10 THEN BEGIN id := 1 / 0; EXCEPTION WHEN data_exception THEN RAISE; END;
    WHEN 11 THEN BEGIN RAISE unique_violation; EXCEPTION WHEN OTHERS THEN result := SQLERRM; END;
    WHEN 12 THEN EXECUTE format('SELECT count(*) FROM %I', 'accounts') INTO result; RAISE NOTICE 'counted %', result;
  END CASE;
END $$;
SELECT check_case(1);
SELECT check_case(2);
SELECT check_case(3);
SELECT check_case(4);
SELECT check_case(5);
SELECT check_case(6);
SELECT check_case(7);
SELECT check_case(8);
SELECT check_case(9);
SELECT check_case(10);
SELECT check_case(11), check_case(12), check_case(id + 10) FROM accounts WHERE id = 1;
SELECT check_case(13);
CREATE FUNCTION recurse() RETURNS integer LANGUAGE plpgsql AS 'BEGIN RETURN recurse(); END';
SELECT recurse();
SELECT recurse() FROM accounts;
CREATE FUNCTION forget() RETURNS integer LANGUAGE plpgsql AS 'BEGIN END';
SELECT forget();
CREATE FUNCTION touch() RETURNS void LANGUAGE plpgsql STABLE AS 'BEGIN DELETE FROM accounts; END';
SELECT touch();
CREATE FUNCTION broken() RETURNS void LANGUAGE plpgsql AS 'BEGIN IF true THEN END';
CREATE FUNCTION broken() RETURNS void LANGUAGE plpgsql AS 'BEGIN SELEC 1; END';
CREATE SEQUENCE numbers;
CREATE FUNCTION next_code() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN 'INV-' || nextval('numbers'); END $$;
CREATE TABLE invoices (code text DEFAULT next_code(), amount integer CHECK (add(amount) > 10));
CREATE INDEX ON invoices (add(amount, 1));
CREATE VIEW coded AS SELECT code, add(amount), get_balance('c') FROM invoices;
INSERT INTO invoices (amount) VALUES (1), (2) RETURNING code;
INSERT INTO invoices (amount) VALUES (0);
SELECT next_code() FROM invoices;
SELECT * FROM coded ORDER BY code;
COMMENT ON FUNCTION next_code IS 'numbers invoices';
DROP FUNCTION next_code;
DROP FUNCTION add;
DROP FUNCTION add(integer, integer) CASCADE;
DROP FUNCTION IF EXISTS missing(), forget();
SELECT forget();
INSERT INTO invoices (amount) VALUES (0) RETURNING *;
DROP TABLE accounts;
DO 'BEGIN CREATE TYPE mood AS ENUM (''calm''); EXCEPTION WHEN duplicate_object THEN null; END';
DO 'BEGIN CREATE TYPE mood AS ENUM (''calm''); EXCEPTION WHEN duplicate_object THEN null; END';
DO $$
DECLARE name text;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_tables WHERE tablename = 'moods') THEN
    CREATE TABLE moods (id integer PRIMARY KEY, mood mood);
  END IF;
  FOR i IN 1..3 LOOP
    BEGIN
      INSERT INTO moods VALUES (i * 10, 'calm');
      INSERT INTO moods VALUES (i / 2, NULL);
    EXCEPTION WHEN unique_violation THEN
      EXECUTE 'ALTER TABLE moods ADD COLUMN failed integer DEFAULT ' || i;
    END;
  END LOOP;
  BEGIN
    CREATE TABLE undone (id integer);
    RAISE 'undo';
  EXCEPTION WHEN raise_exception THEN
    UPDATE moods SET failed = -failed WHERE to_regclass('undone') IS NULL;
  END;
END $$;
SELECT * FROM moods ORDER BY id;
DO $$ BEGIN DELETE FROM moods; CREATE TABLE undone (id integer); RAISE 'undo'; END $$;
BEGIN;
DO $$ BEGIN ALTER TABLE moods ADD note text; UPDATE moods SET note = 'n' WHERE id = 0; END $$;
COMMIT;
SELECT *, to_regclass('undone') FROM moods ORDER BY id;
-- refused
DO $$ BEGIN PERFORM '(1,2)'::point; EXCEPTION WHEN OTHERS THEN NULL; END $$;
CREATE FUNCTION test_logic(a boolean, b boolean, x numeric) RETURNS boolean[] LANGUAGE plpgsql AS $$
DECLARE p boolean := a AND b; q boolean := a OR b; r boolean := NOT a; s boolean := a IS NOT FALSE; t boolean := b IS TRUE; u boolean := x IS DISTINCT FROM 1.0;
  v boolean := coalesce(a, b); w boolean := x <> 0 AND 1 / x > 0; y boolean := x IS NULL; z boolean := a IS FALSE;
BEGIN RETURN ARRAY[p, q, r, s, t, u, v, w, y, z]; END $$;
SELECT test_logic(a, b, x)::text FROM unnest('{t,f,NULL}'::boolean[]) a, unnest('{t,f,NULL}'::boolean[]) b, unnest('{0,1.00,NULL}'::numeric[]) x ORDER BY a, b, x;
CREATE SEQUENCE drawn;
CREATE FUNCTION draw_first() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('drawn') FROM generate_series(1, 5) $$;
CREATE FUNCTION read_first() RETURNS text LANGUAGE plpgsql AS $$ DECLARE a text; b int; c int; n int; BEGIN SELECT nextval('drawn') INTO a FROM generate_series(1, 5); SELECT 6 / (3 - i) INTO b FROM generate_series(1, 5) i; SELECT 2 INTO c UNION SELECT 1 ORDER BY 1; PERFORM draw_first(); SELECT i INTO n FROM generate_series(1, 5) i LIMIT 3; GET DIAGNOSTICS n = ROW_COUNT; RETURN concat_ws(' ', a, b, c, n, currval('drawn')); END $$;
SELECT read_first();
DO $$ DECLARE n int; BEGIN SELECT i INTO STRICT n FROM generate_series(1, 5) i; END $$;
-- A default makes two overloads of one schema ambiguous.
CREATE FUNCTION overloaded(a integer) RETURNS integer LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION overloaded(a integer, b integer DEFAULT 0) RETURNS integer LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION overloaded(a text) RETURNS integer LANGUAGE sql AS 'SELECT 3';
SELECT overloaded(1);
SELECT overloaded(1::smallint);
SELECT overloaded(1, 2), overloaded('a'::text), overloaded(1, b => 2);
