-- The actions of a deletion in WITH run after the rest of the statement.
CREATE TABLE templates (id integer PRIMARY KEY, name text);
CREATE TABLE campaigns (id integer PRIMARY KEY, template_id integer REFERENCES templates ON DELETE SET NULL);
CREATE TABLE parts (id integer PRIMARY KEY, template_id integer REFERENCES templates ON DELETE CASCADE);
INSERT INTO templates SELECT g, 't' || g FROM generate_series(1, 9) g;
INSERT INTO campaigns SELECT g, 1 + g % 9 FROM generate_series(1, 18) g;
INSERT INTO parts SELECT g, 1 + g % 9 FROM generate_series(1, 18) g;
WITH d AS (DELETE FROM templates WHERE id = 2 RETURNING id) UPDATE campaigns SET template_id = 1 WHERE template_id IN (TABLE d) RETURNING *;
WITH d AS (DELETE FROM templates WHERE id = 3 RETURNING *) SELECT name, parts.id, (SELECT count(*) FROM templates) FROM d JOIN parts ON template_id = d.id;
WITH d AS (DELETE FROM templates WHERE id = 4 RETURNING id), p AS (DELETE FROM parts USING d WHERE template_id = d.id RETURNING parts.id) TABLE p;
WITH u AS (UPDATE campaigns SET template_id = 1 WHERE template_id = 5) DELETE FROM templates WHERE id = 5;
WITH u AS (UPDATE campaigns SET template_id = 6 WHERE id = 9) DELETE FROM templates WHERE id = 6 RETURNING name;
WITH d AS (DELETE FROM templates WHERE id = 7 RETURNING id) INSERT INTO parts SELECT 99, id FROM d;
DELETE FROM templates WHERE id = 8 RETURNING (SELECT count(*) FROM parts WHERE template_id = templates.id);
INSERT INTO templates VALUES (20), (21), (22);
UPDATE campaigns SET template_id = 20 WHERE id = 1;
WITH d AS (DELETE FROM templates WHERE id = 20) UPDATE campaigns SET template_id = 1 WHERE template_id = 20;
WITH u AS (INSERT INTO parts VALUES (50, 1) RETURNING id) DELETE FROM templates WHERE id + 29 IN (TABLE u);
-- refused
WITH d AS (DELETE FROM templates WHERE id = 22) UPDATE parts SET template_id = 22 WHERE id = 50;
-- refused
WITH u AS (INSERT INTO parts VALUES (51, 22) RETURNING template_id) DELETE FROM templates WHERE id IN (TABLE u);
TABLE templates;
TABLE campaigns;
TABLE parts;
-- refused
WITH d AS (DELETE FROM templates WHERE id = 9 RETURNING id), i AS (INSERT INTO templates SELECT id FROM d RETURNING id) SELECT * FROM i, parts;

-- The result of a query with a write in WITH is converted to the types of variables.
DO $$ DECLARE total integer; latest text; BEGIN
  WITH u AS (UPDATE parts SET id = id + 100 RETURNING id) SELECT count(*) OVER (), id INTO total, latest FROM u ORDER BY id DESC LIMIT 1;
  INSERT INTO templates VALUES (100 + total, latest);
END $$;
TABLE templates;
