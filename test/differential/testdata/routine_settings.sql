-- A call of set_config affects the later statements of a routine.
CREATE SCHEMA tenant;
CREATE TABLE tenant.item (id int);
CREATE TABLE item (id int);
DO $$ BEGIN INSERT INTO item VALUES (1); PERFORM set_config('search_path', 'tenant', true); INSERT INTO item VALUES (2); CREATE TABLE other (id int); END $$;
SELECT (SELECT array_agg(id) FROM tenant.item), (SELECT array_agg(id) FROM item), to_regclass('tenant.other');
CREATE FUNCTION read_item(schema_name text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('search_path', schema_name, true); RETURN (SELECT id FROM item); END $$;
SELECT read_item(name) FROM unnest('{tenant,public,tenant}'::text[]) name;
DO $$ BEGIN EXECUTE 'SELECT set_config(''search_path'', ''tenant'', true); INSERT INTO item VALUES (3)'; END $$;
DO $$ BEGIN EXECUTE 'DO $inner$ BEGIN PERFORM set_config(''search_path'', ''tenant'', true); PERFORM 1; END $inner$'; INSERT INTO item VALUES (4); END $$;
DO $$ BEGIN BEGIN PERFORM set_config('search_path', 'tenant', true); INSERT INTO item VALUES (5); RAISE 'failure'; EXCEPTION WHEN OTHERS THEN INSERT INTO item VALUES (6); END; END $$;
SELECT (SELECT array_agg(id ORDER BY id) FROM tenant.item), (SELECT array_agg(id ORDER BY id) FROM item);
CREATE FUNCTION format_time(zone text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE t timestamptz := '2020-01-01 00:00Z'; result text; BEGIN PERFORM set_config('timezone', zone, true); result := t; BEGIN PERFORM set_config('timezone', 'Europe/Berlin', true); result := result || t; RAISE 'failure'; EXCEPTION WHEN OTHERS THEN RETURN result || t; END; END $$;
SELECT format_time('Asia/Tokyo'), format_time('America/Lima');
SELECT '2020-01-01 00:00Z'::timestamptz::text;
CREATE FUNCTION read_hidden() RETURNS int LANGUAGE plpgsql SET search_path = public AS $$ BEGIN PERFORM set_config('search_path', 'tenant', true); RETURN (SELECT max(id) FROM item); END $$;
-- refused
SELECT read_hidden();
