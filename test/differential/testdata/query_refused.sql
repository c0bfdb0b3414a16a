-- Valid statements that Quorate refuses.
CREATE TABLE items (id integer PRIMARY KEY, marks integer[], day date);
CREATE TABLE parts (item_id integer REFERENCES items ON DELETE CASCADE);
CREATE VIEW all_items AS SELECT * FROM items;
CREATE SEQUENCE numbers;
-- refused
SELECT * FROM items TABLESAMPLE SYSTEM (10);
-- refused
SELECT 'a' COLLATE "en-US-x-icu";
-- refused
SELECT xmin FROM items;
-- refused
SELECT (SELECT max(items.id)) FROM items;
-- refused
SELECT sum(id) OVER (ORDER BY day RANGE '1 month' PRECEDING) FROM items;
-- refused
SELECT nextval('numbers') > ALL (SELECT id FROM items);
-- refused
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM (SELECT n + 1 AS n FROM r) s WHERE n < 3) SELECT * FROM r;
-- refused
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) CYCLE n SET is_cycle USING path SELECT * FROM r;
-- refused
SELECT * FROM all_items FOR UPDATE;
-- refused
SELECT (SELECT 1 FROM parts WHERE item_id = id FOR UPDATE) FROM items;
-- refused
UPDATE items SET marks[1:2] = '{1,2}';
-- refused
WITH removed AS (DELETE FROM items) SELECT * FROM parts;
-- refused
WITH merged AS (INSERT INTO items VALUES (1) ON CONFLICT (id) DO UPDATE SET day = NULL) SELECT * FROM items;
