CREATE SCHEMA extra;
CREATE TYPE extra.weight AS (amount numeric, unit text);
CREATE FUNCTION extra.count_letters(value text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN length(value); END $$;
CREATE TABLE extra.port (name text PRIMARY KEY);
CREATE TABLE extra.parcel (id int NOT NULL, port text CHECK (extra.count_letters(port) > 1), weight extra.weight, words tsvector) PARTITION BY HASH (id);
CREATE TABLE extra.parcel_0 PARTITION OF extra.parcel FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE extra.parcel_1 (LIKE extra.parcel INCLUDING CONSTRAINTS, FOREIGN KEY (port) REFERENCES extra.port);
ALTER TABLE extra.parcel ATTACH PARTITION extra.parcel_1 FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE INDEX ON extra.port (extra.count_letters(name));
INSERT INTO extra.port VALUES ('Kiel');
INSERT INTO extra.parcel SELECT n, 'Kiel', (n, 'kg')::extra.weight FROM generate_series(1, 6) n;
CREATE FUNCTION extra.keep_first(anyelement, anyelement) RETURNS anyelement LANGUAGE sql STRICT SET timezone = 'UTC' AS 'SELECT $1';
CREATE AGGREGATE extra.first(anyelement) (SFUNC = extra.keep_first, STYPE = anyelement);
CREATE AGGREGATE extra.collect(int) (SFUNC = array_append, STYPE = int[], INITCOND = '{}', FINALFUNC = cardinality);
CREATE VIEW extra.summary AS SELECT extra.first(port), extra.collect(id) FROM extra.parcel;
CREATE FUNCTION extra.ignore() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
CREATE CONSTRAINT TRIGGER checked AFTER DELETE ON extra.port DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION extra.ignore();
CREATE TRIGGER changed AFTER UPDATE ON extra.port REFERENCING OLD TABLE AS former NEW TABLE AS latter EXECUTE FUNCTION extra.ignore();
CREATE TRIGGER emptied BEFORE TRUNCATE ON extra.port EXECUTE FUNCTION extra.ignore();
CREATE EXTENSION citext;
CREATE EXTENSION pgcrypto;
CREATE EXTENSION btree_gist;
CREATE SCHEMA store AUTHORIZATION role_owner;
COMMENT ON SCHEMA store IS 'The store''s tables';
ALTER DEFAULT PRIVILEGES FOR ROLE role_owner IN SCHEMA store GRANT SELECT ON TABLES TO role_reader;
GRANT USAGE ON SCHEMA store TO role_reader;
SET ROLE role_owner;
SET search_path = store, public;
CREATE TYPE order_state AS ENUM ('new', 'paid', 'sent');
ALTER TYPE order_state ADD VALUE 'held' BEFORE 'paid';
CREATE DOMAIN price AS numeric(10,2) NOT NULL DEFAULT 0 CHECK (VALUE >= 0);
CREATE SEQUENCE invoice_number AS integer START 1000 INCREMENT 10;
CREATE TABLE customer (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  token uuid NOT NULL DEFAULT gen_random_uuid() UNIQUE,
  email citext NOT NULL UNIQUE,
  name varchar(80) COLLATE "C" NOT NULL CHECK (name <> ''),
  name_length int GENERATED ALWAYS AS (length(name)) STORED,
  removed int,
  referrer_id bigint REFERENCES customer ON DELETE SET NULL,
  address inet, avatar bytea, tags text[] NOT NULL DEFAULT '{}', profile jsonb DEFAULT '{"locale": "en"}',
  updated_at timestamptz(3) NOT NULL DEFAULT CURRENT_TIMESTAMP
) WITH (fillfactor = 90);
ALTER TABLE customer DROP removed;
COMMENT ON COLUMN customer.email IS 'Unique in any case';
CREATE INDEX customer_name ON customer (lower(name) text_pattern_ops, id DESC NULLS LAST) INCLUDE (email) WHERE referrer_id IS NULL;
CREATE INDEX customer_profile ON customer USING gin (profile jsonb_path_ops);
CREATE TABLE "Order" (
  id serial PRIMARY KEY,
  customer_id bigint NOT NULL REFERENCES customer ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
  number int NOT NULL DEFAULT nextval('invoice_number'),
  state order_state NOT NULL DEFAULT 'new',
  term interval DEFAULT '30 days', weight double precision, placed date
);
CREATE TABLE line (
  order_id int REFERENCES "Order" ON DELETE CASCADE, position smallint, amount price,
  PRIMARY KEY (order_id, position), UNIQUE (order_id, amount) DEFERRABLE
);
CREATE TABLE booking (room int, period tstzrange, EXCLUDE USING gist (room WITH =, period WITH &&));
CREATE TABLE event (id bigserial, day date NOT NULL, body text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE event_2026 PARTITION OF event FOR VALUES FROM ('2026-01-01') TO ('2027-01-01');
CREATE TABLE event_other PARTITION OF event DEFAULT;
CREATE INDEX event_body ON event (body);
CREATE TABLE note (body text NOT NULL);
CREATE TABLE private_note (author text) INHERITS (note);
CREATE UNLOGGED TABLE cache (key text PRIMARY KEY, value json);
CREATE FUNCTION get_total(target_order int) RETURNS numeric LANGUAGE sql STABLE STRICT SECURITY DEFINER SET search_path = store
  AS $$ SELECT sum(amount) FROM line WHERE order_id = target_order $$;
REVOKE EXECUTE ON FUNCTION get_total FROM PUBLIC;
CREATE TYPE summary AS (state order_state, total numeric(10,2), labels text[]);
COMMENT ON TYPE summary IS 'One state';
COMMENT ON COLUMN summary.total IS 'Net';
CREATE FUNCTION count_summaries(summaries summary[]) RETURNS int LANGUAGE sql AS 'SELECT cardinality(summaries)';
ALTER TABLE cache ENABLE ROW LEVEL SECURITY;
CREATE FUNCTION record_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO store.event (day, body) VALUES (new.placed, 'order ' || new.id);
  RETURN NULL;
END $$;
CREATE TRIGGER record_order AFTER INSERT ON "Order" FOR EACH ROW WHEN (new.placed IS NOT NULL) EXECUTE FUNCTION record_order();
CREATE VIEW open_order AS SELECT id, customer_id, state FROM "Order" WHERE state <> 'sent' WITH LOCAL CHECK OPTION;
CREATE VIEW ranking AS WITH total AS (SELECT customer_id, sum(amount) AS amount FROM "Order" o JOIN line ON order_id = o.id GROUP BY customer_id)
  SELECT name, amount, rank() OVER (ORDER BY amount DESC) FROM customer c LEFT JOIN total ON customer_id = c.id;
GRANT UPDATE (state), INSERT ON "Order" TO role_reader;
GRANT USAGE ON SEQUENCE invoice_number TO role_reader;
INSERT INTO customer (token, email, name, referrer_id, address, avatar, tags, updated_at) VALUES
  (md5('1')::uuid, 'Ann@example.com', E'Ann\t"Ä"\\', 2, '10.0.0.1/8', '\x00ff', '{"a b",NULL}', '2026-05-01 12:00:00.123+02'),
  (md5('2')::uuid, 'bob@example.com', E'Bob\nB.', NULL, NULL, '', '{}', 'infinity');
INSERT INTO "Order" (customer_id, state, weight, placed) VALUES (1, 'held', 0.1, '2026-03-01'), (2, 'sent', 'NaN', '2027-03-01');
INSERT INTO line SELECT 1 + n % 2, n, n * 1.005 FROM generate_series(1, 300) n ORDER BY 1, 2;
INSERT INTO booking VALUES (1, '[2026-01-01, 2026-01-02)'), (1, '[2026-01-02,)');
INSERT INTO note VALUES ('public');
INSERT INTO private_note VALUES ('private', 'Ann');
INSERT INTO cache VALUES ('spaces', '{ "a" : 1 }');
ALTER TABLE line ADD CONSTRAINT small_amount CHECK (amount < 100) NOT VALID;
CREATE MATERIALIZED VIEW revenue AS SELECT state, sum(amount) FROM "Order" o JOIN line ON order_id = o.id GROUP BY state;
CREATE UNIQUE INDEX revenue_state ON revenue (state);
