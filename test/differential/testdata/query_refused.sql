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
SELECT nextval('numbers') > ALL (SELECT id FROM items);
-- refused
SELECT * FROM (SELECT * FROM all_items, parts) s FOR UPDATE;
-- refused
SELECT (SELECT 1 FROM parts WHERE item_id = id FOR UPDATE) FROM items;
CREATE TYPE place AS (port text, berth integer);
CREATE TYPE leg AS (origin place);
-- refused
SELECT origin FROM jsonb_populate_record(ROW(ROW('a', 3))::leg, '{"origin": {"port": "b"}}');
SELECT (origin).port FROM jsonb_populate_record(NULL::leg, '{"origin": {"port": "b"}}');
-- refused
SELECT count(*) FROM pg_stats;
