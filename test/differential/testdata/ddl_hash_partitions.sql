-- Each row is in the same hash partition as in PostgreSQL, so that a dump loads in both directions.
CREATE TABLE by_number (id bigint) PARTITION BY HASH (id);
CREATE TABLE number_0 PARTITION OF by_number FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE number_1 PARTITION OF by_number FOR VALUES WITH (MODULUS 4, REMAINDER 1);
CREATE TABLE wrong PARTITION OF by_number FOR VALUES WITH (MODULUS 4, REMAINDER 2);
CREATE TABLE wrong PARTITION OF by_number FOR VALUES WITH (MODULUS 3, REMAINDER 2);
CREATE TABLE wrong PARTITION OF by_number FOR VALUES WITH (MODULUS 4, REMAINDER 4);
CREATE TABLE wrong PARTITION OF by_number DEFAULT;
INSERT INTO by_number SELECT generate_series(1, 20);
CREATE TABLE number_3 PARTITION OF by_number FOR VALUES WITH (MODULUS 4, REMAINDER 3);
INSERT INTO by_number SELECT n * factor FROM generate_series(-10, 10) n, unnest('{1,5000000001}'::bigint[]) factor UNION ALL SELECT NULL;
INSERT INTO number_1 SELECT generate_series(1, 20);
SELECT (SELECT array_agg(id ORDER BY id) FROM number_0), (SELECT array_agg(id ORDER BY id) FROM number_3);
ALTER TABLE by_number DETACH PARTITION number_1;
SELECT count(*), (SELECT count(*) FROM number_1) FROM by_number;
CREATE TABLE by_name (name varchar(40) PRIMARY KEY) PARTITION BY HASH (name);
CREATE TABLE by_uuid (id uuid) PARTITION BY HASH (id);
CREATE TABLE by_small (id smallint) PARTITION BY HASH (id);
DO $$ DECLARE parent text; BEGIN FOREACH parent IN ARRAY '{by_name,by_uuid,by_small}'::text[] LOOP FOR n IN 0..2 LOOP
  EXECUTE format('CREATE TABLE %s_%s PARTITION OF %1$s FOR VALUES WITH (MODULUS 3, REMAINDER %2$s)', parent, n); END LOOP; END LOOP; END $$;
INSERT INTO by_name SELECT repeat('é', n) FROM generate_series(0, 30) n;
INSERT INTO by_uuid SELECT md5(n::text)::uuid FROM generate_series(0, 10) n;
INSERT INTO by_small SELECT generate_series(-10, 10);
SELECT (SELECT array_agg(length(name) ORDER BY name) FROM by_name_1), (SELECT array_agg(id ORDER BY id) FROM by_uuid_2), (SELECT array_agg(id ORDER BY id) FROM by_small_0);
SELECT relname, pg_get_partkeydef(oid), pg_get_expr(relpartbound, oid) FROM pg_class WHERE relname ~ '^(by_n|number_)' AND relkind IN ('r', 'p') ORDER BY 1;
-- refused
CREATE TABLE by_amount (amount numeric) PARTITION BY HASH (amount);
CREATE STATISTICS names ON name, length(name) FROM by_name;
DROP STATISTICS names;
CLUSTER number_1 USING missing;
