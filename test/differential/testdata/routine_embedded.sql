-- Functions in PL/pgSQL in indexes, checks, generated columns and conversions.
CREATE FUNCTION count_digits(value text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ DECLARE total int := 0; c text; BEGIN FOR c IN SELECT regexp_split_to_table(value, '') LOOP IF c ~ '\d' THEN total := total + 1; END IF; END LOOP; RETURN total; END $$;
CREATE FUNCTION is_code(value text) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN count_digits(value) >= 2; END $$;
CREATE FUNCTION parse_time(value varchar) RETURNS timestamp LANGUAGE plpgsql IMMUTABLE STRICT AS $$ BEGIN RETURN value::timestamptz AT TIME ZONE 'UTC'; EXCEPTION WHEN invalid_datetime_format THEN RETURN NULL; END $$;
CREATE TABLE parcel (id int PRIMARY KEY, code text CHECK (is_code(code)), data jsonb, sent timestamp GENERATED ALWAYS AS (parse_time(data->>'sent')) STORED);
INSERT INTO parcel VALUES (1, 'a12', '{"sent": "2026-01-02T03:04:05+02"}'), (2, 'b345', '{"sent": "soon"}'), (3, NULL || '0000', '{}');
INSERT INTO parcel VALUES (1, 'a12', '{"sent": "2026-01-02T03:04:05+02"}'), (2, 'b345', '{"sent": "soon"}'), (3, '0000', '{}');
INSERT INTO parcel VALUES (4, 'c1');
CREATE UNIQUE INDEX parcel_digits ON parcel (count_digits(code)) WHERE count_digits(code) < 5;
INSERT INTO parcel VALUES (4, 'c98');
UPDATE parcel SET code = '12345' WHERE id = 1;
INSERT INTO parcel VALUES (4, 'c98');
SELECT * FROM parcel WHERE count_digits(code) > 2 ORDER BY id;
-- A replacement reaches the definitions, also through another function.
CREATE OR REPLACE FUNCTION count_digits(value text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN length(regexp_replace(value, '[^0-9#]', '', 'g')); END $$;
INSERT INTO parcel VALUES (5, '######');
DELETE FROM parcel WHERE id < 3;
CREATE FUNCTION make_token(size int) RETURNS text LANGUAGE sql AS $$ SELECT string_agg(substr(md5(random()::text), 1, 1), '') FROM generate_series(1, size) $$;
ALTER TABLE parcel ADD token text NOT NULL DEFAULT make_token(20), ALTER data TYPE int USING count_digits(code);
ALTER TABLE parcel DROP sent;
ALTER TABLE parcel ADD token text NOT NULL DEFAULT make_token(20), ALTER data TYPE int USING count_digits(code);
SELECT count(DISTINCT token), min(length(token)), sum(data) FROM parcel;
-- A function in SQL counts as what its expression is.
CREATE FUNCTION normalize_code(text) RETURNS text LANGUAGE sql AS $$ SELECT lower($1) $$;
CREATE UNIQUE INDEX ON parcel (normalize_code(code));
INSERT INTO parcel VALUES (6, 'X123456'), (7, 'x123456');
CREATE FUNCTION get_age(timestamptz) RETURNS interval LANGUAGE sql IMMUTABLE AS $$ SELECT now() - $1 $$;
-- refused
CREATE INDEX ON parcel (get_age(to_timestamp(id)));
CREATE FUNCTION has_parcel(value int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN EXISTS (SELECT FROM public.parcel WHERE id = value); END $$;
-- refused
CREATE TABLE label (parcel int CHECK (has_parcel(parcel)));
