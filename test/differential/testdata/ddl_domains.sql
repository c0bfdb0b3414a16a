CREATE DOMAIN email AS text CHECK (VALUE ~ '^[^@]+@[^@]+$');
CREATE DOMAIN amount AS numeric(6, 2) DEFAULT 1 NOT NULL CONSTRAINT positive CHECK (VALUE > 0) CHECK (VALUE NOT IN (13, 14.0));
CREATE DOMAIN code varchar(3);
CREATE DOMAIN key int CHECK (VALUE < 1000);
CREATE DOMAIN tags text[] CHECK (cardinality(VALUE) < 3);
CREATE DOMAIN document jsonb CHECK (VALUE ? 'a');
CREATE DOMAIN moment timestamptz DEFAULT now();
CREATE DOMAIN flag bool;
CREATE DOMAIN email AS text;
CREATE DOMAIN wrong AS anyelement;
CREATE DOMAIN wrong AS int CHECK (other > 0);
CREATE DOMAIN wrong AS int UNIQUE;
CREATE TABLE account (id key PRIMARY KEY, mail email UNIQUE, balance amount, code code DEFAULT 'abc', tags tags, data document, created moment, is_open flag);
INSERT INTO account (id, mail) VALUES (1, 'a@b');
INSERT INTO account VALUES (2, 'c@d', 2.555, 'xy', '{x,y}', '{"a": 1}', '2020-01-01', true) RETURNING *;
INSERT INTO account (id, mail) VALUES (3, 'wrong');
INSERT INTO account (id, balance) VALUES (3, NULL);
INSERT INTO account (id, balance) VALUES (3, 1), (4, 0.001);
INSERT INTO account (id, balance) SELECT 3, 14;
INSERT INTO account (id, balance) SELECT 3, '-1';
INSERT INTO account (id, balance) VALUES (3, 10000);
INSERT INTO account (id, code) VALUES (3, 'long');
INSERT INTO account (id, tags) VALUES (3, ARRAY['a', 'b', 'c']);
INSERT INTO account (id, data) VALUES (3, '{}');
INSERT INTO account (id) VALUES (1000);
INSERT INTO account (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = account.balance + excluded.balance RETURNING balance;
INSERT INTO account (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET balance = -1;
UPDATE account SET balance = balance - 2;
UPDATE account SET balance = -1 WHERE false;
UPDATE account SET tags[3] = 'z' WHERE id = 2;
UPDATE account SET tags[1] = 'z', balance = DEFAULT WHERE id = 2 RETURNING tags, balance;
SELECT id + 1, upper(mail), balance * 2, code || 'x', tags[1], data -> 'a', data['a'], 'y' = ANY (tags), NOT is_open, mail LIKE 'a%' FROM account ORDER BY id;
SELECT id FROM account WHERE is_open AND mail = 'c@d' AND balance = 1 AND id IN (2, 5000) AND mail <> 'wrong' AND created < '2021-01-01';
SELECT sum(balance), max(mail), min(id), avg(id), count(DISTINCT balance), array_agg(mail ORDER BY mail), string_agg(code, ',' ORDER BY id) FROM account;
SELECT pg_typeof(mail), pg_typeof(balance + 1), pg_typeof(coalesce(mail, mail)), pg_typeof(coalesce(mail, 'x')), pg_typeof(ARRAY[id]) FROM account WHERE id = 1;
SELECT to_jsonb(account) - 'created', row(id, balance, is_open)::text, mail::varchar(1), id::text, unnest(tags) FROM account WHERE id = 2;
SELECT mail FROM account UNION SELECT 'other' ORDER BY 1;
SELECT balance FROM account UNION SELECT balance FROM account ORDER BY balance DESC;
SELECT a.id, b.balance, CASE WHEN a.id = 1 THEN a.balance END, nullif(a.balance, 1), lag(a.balance) OVER (ORDER BY a.id) FROM account a LEFT JOIN account b ON b.id = a.id + 1 ORDER BY 1;
SELECT 'abcd'::code, 1.234::amount, NULL::email, email('x@y'), '5'::text::key, ARRAY['a']::tags;
SELECT NULL::amount;
SELECT 'x'::email;
SELECT true::amount;
SELECT CASE WHEN id > 5 THEN 0::amount END FROM account;
SELECT count(*) FROM generate_series(1, 500) WHERE (floor(random() * 2)::key = 0) IS NULL;
COPY account (id, mail, code) FROM STDIN;
10	e@f	ab
\.
COPY account (id, mail) FROM STDIN;
11	g@h
12	wrong
\.
COPY account (id, balance) FROM STDIN;
11	\N
\.
COPY account (id, code) FROM STDIN;
11	long
\.
COPY (SELECT id, mail, balance, tags FROM account ORDER BY id) TO STDOUT;
DELETE FROM account WHERE id = 10;
-- parameters: 1 | wrong
UPDATE account SET mail = $2 WHERE id = $1;
-- parameters: 1 | i@j
UPDATE account SET mail = $2 WHERE id = $1 RETURNING mail, balance;
INSERT INTO account SELECT * FROM jsonb_populate_record(NULL::account, '{"id": 20, "balance": -1}');
CREATE FUNCTION negate() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.balance := -NEW.balance; RETURN NEW; END $$;
CREATE TRIGGER negate BEFORE UPDATE ON account FOR EACH ROW EXECUTE FUNCTION negate();
UPDATE account SET is_open = false;
DROP TRIGGER negate ON account;
CREATE TABLE payment (account key REFERENCES account ON UPDATE CASCADE ON DELETE CASCADE, other int REFERENCES account, CHECK (account > 0));
INSERT INTO payment VALUES (1, 2);
INSERT INTO payment VALUES (7, 2);
CREATE INDEX ON account (lower(mail), balance);
CREATE VIEW rich AS SELECT id, balance, 5::amount AS bonus FROM account WHERE balance > 1;
SELECT * FROM rich;
CREATE FUNCTION double(a amount) RETURNS amount LANGUAGE plpgsql AS $$ DECLARE k key := 1; BEGIN k := a * 100; RETURN a * 2; END $$;
SELECT double(2);
SELECT double(-1);
SELECT double(7);
SELECT double(20);
CREATE TABLE note (text text, number int);
ALTER TABLE note ADD total amount;
INSERT INTO note VALUES ('wrong', 1);
ALTER TABLE note ADD second amount, ADD third email;
ALTER TABLE note ADD fourth amount DEFAULT NULL;
ALTER TABLE note ALTER text TYPE email;
ALTER TABLE note ALTER number TYPE key, ALTER total TYPE numeric;
SELECT * FROM note;
ALTER DOMAIN key ADD CHECK (VALUE > 1);
ALTER DOMAIN key ADD CONSTRAINT large CHECK (VALUE > 1) NOT VALID;
SELECT 1::key;
ALTER DOMAIN key VALIDATE CONSTRAINT large;
ALTER DOMAIN key DROP CONSTRAINT large;
ALTER DOMAIN key DROP CONSTRAINT large;
SELECT 1::key;
ALTER DOMAIN email SET NOT NULL;
ALTER DOMAIN code SET NOT NULL;
ALTER DOMAIN amount DROP NOT NULL;
ALTER DOMAIN amount SET DEFAULT 2.5;
INSERT INTO note (number) VALUES (2) RETURNING second;
ALTER DOMAIN amount RENAME TO money_amount;
COMMENT ON DOMAIN email IS 'An address';
SELECT pg_get_viewdef('rich'), obj_description('email'::regtype, 'pg_type');
SELECT typname, typtype, typcategory, format_type(typbasetype, typtypmod), typnotnull, typdefault, typcollation FROM pg_type WHERE typnamespace = 'public'::regnamespace AND typtype = 'd' ORDER BY 1;
SELECT conname, contype, contypid::regtype::text, pg_get_constraintdef(oid) FROM pg_constraint WHERE contypid <> 0 AND connamespace = 'public'::regnamespace ORDER BY 1;
SELECT column_name, column_default, is_nullable, data_type, udt_name, domain_name, numeric_scale, character_maximum_length FROM information_schema.columns WHERE table_name = 'account' ORDER BY ordinal_position;
SELECT domain_name, data_type, domain_default, numeric_precision FROM information_schema.domains WHERE domain_schema = 'public' ORDER BY 1;
SELECT indexdef FROM pg_indexes WHERE tablename = 'account' ORDER BY 1;
DROP DOMAIN account;
DROP DOMAIN flag;
DROP DOMAIN flag CASCADE;
DROP DOMAIN IF EXISTS flag;
-- refused
CREATE DOMAIN nested AS email;
-- refused
SELECT '{wrong}'::email[];
-- refused
CREATE TABLE generated (a int, b key GENERATED ALWAYS AS (a) STORED);
-- refused
CREATE TABLE nulled (a key REFERENCES account ON DELETE SET NULL);
CREATE DOMAIN json_price AS numeric(6,2) NOT NULL CHECK (VALUE > 0);
SELECT * FROM jsonb_to_record('{"p": 2.345}') x (p json_price);
SELECT * FROM jsonb_to_record('{"p": 0.001}') x (p json_price);
SELECT * FROM json_to_recordset('[{}]') x (p json_price);
