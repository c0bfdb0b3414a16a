CREATE TABLE item (id int PRIMARY KEY, price numeric);
INSERT INTO item VALUES (1, 1.5), (2, 2.5), (3, NULL);
CREATE FUNCTION walk(least_id int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT id, price FROM item WHERE id >= least_id ORDER BY id; bounded NO SCROLL CURSOR (low int, high int) FOR SELECT * FROM item WHERE id BETWEEN low AND high ORDER BY id; d refcursor; t text; n int; r record; whole item; result text := ''; BEGIN least_id := least_id + 1; OPEN c; LOOP FETCH c INTO t, n; EXIT WHEN NOT FOUND; result := concat(result, t, ':', n, ' '); INSERT INTO item VALUES (t::int + 10, 0); END LOOP; CLOSE c; FOR x IN bounded(1, least_id) LOOP result := concat(result, x.price, ' '); END LOOP; OPEN d FOR EXECUTE 'SELECT id AS key FROM item WHERE id > $1 ORDER BY 1' USING 10; FETCH NEXT FROM d INTO r; CLOSE d; OPEN d FOR SELECT * FROM item ORDER BY id; FETCH d INTO whole; RETURN concat(result, r.key, whole, t, FOUND); END $$;
SELECT walk(1);
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; OPEN c; END $$;
DO $$ DECLARE c CURSOR FOR SELECT 1; n int; BEGIN OPEN c; CLOSE c; FETCH c INTO n; END $$;
DO $$ DECLARE c CURSOR FOR SELECT id FROM item; BEGIN FOR r IN c LOOP UPDATE item SET price = r.id WHERE id = r.id; END LOOP; END $$;
SELECT * FROM item ORDER BY id;
-- refused
DO $$ DECLARE c CURSOR FOR SELECT 1; BEGIN OPEN c; RAISE NOTICE '%', c; END $$;
-- refused
DO $$ DECLARE c SCROLL CURSOR FOR SELECT 1; n int; BEGIN OPEN c; FETCH LAST FROM c INTO n; END $$;
CREATE FUNCTION copy_items(suffix text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN CREATE TABLE copied AS SELECT * FROM item; RETURN suffix; END $$;
SELECT copy_items('done'), 7;
SELECT count(*) FROM copied;
