-- The query of CREATE TABLE AS reads the variables of a routine.
CREATE TABLE item (id int, price numeric(5,2), tags text[]);
INSERT INTO item VALUES (1, 1.5, '{a}'), (2, 2.5, NULL), (3, NULL, '{}');
CREATE FUNCTION copy_items(minimum int) RETURNS text LANGUAGE plpgsql AS $$ DECLARE counts int[]; row_total int; BEGIN LOCK TABLE item; CREATE TABLE IF NOT EXISTS copied (item_id) AS SELECT *, 'x' "Label" FROM item WHERE id >= minimum; GET DIAGNOSTICS row_total = ROW_COUNT; counts := counts || row_total; CREATE TEMPORARY TABLE item ON COMMIT DROP AS SELECT id FROM item WHERE id < minimum; CREATE TEMPORARY TABLE whole ON COMMIT DROP AS SELECT * FROM item; GET DIAGNOSTICS row_total = ROW_COUNT; RETURN counts || row_total; END $$;
SELECT copy_items(2);
SELECT copy_items(3);
SELECT * FROM copied ORDER BY 1;
DO $$ BEGIN EXECUTE 'CREATE TABLE filled AS SELECT $1 AS value' USING 5; EXECUTE 'CREATE TABLE unfilled AS SELECT $1 AS value WITH NO DATA' USING 5; END $$;
SELECT * FROM filled UNION ALL SELECT * FROM unfilled;
DO $$ DECLARE id int := 1; BEGIN CREATE TABLE ambiguous AS SELECT * FROM item WHERE item.id = id; END $$;
DO $$ DECLARE minimum int := 1; BEGIN CREATE TABLE filled AS SELECT minimum; END $$;
DO $$ DECLARE minimum int := 1; BEGIN CREATE MATERIALIZED VIEW summary AS SELECT minimum; END $$;
