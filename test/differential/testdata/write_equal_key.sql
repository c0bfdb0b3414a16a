-- An ON UPDATE action also follows a change to an equal key.
CREATE EXTENSION citext;
CREATE TABLE rates (rate numeric PRIMARY KEY, weight float8 UNIQUE, email citext UNIQUE, span interval UNIQUE, code integer, UNIQUE (code, rate));
CREATE TABLE quotes (
  id integer PRIMARY KEY, rate numeric UNIQUE REFERENCES rates ON UPDATE CASCADE, weight float8 REFERENCES rates (weight) ON UPDATE CASCADE,
  email citext REFERENCES rates (email) ON UPDATE SET NULL, span interval REFERENCES rates (span) ON UPDATE RESTRICT);
CREATE TABLE offers (rate numeric REFERENCES quotes (rate) ON UPDATE CASCADE, plain numeric REFERENCES rates);
CREATE TABLE pairs (code integer, rate numeric, FOREIGN KEY (code, rate) REFERENCES rates (code, rate) ON UPDATE CASCADE);
INSERT INTO rates VALUES (1.0, 0, 'a@example.com', '1 day', 1), (2.0, 1, 'b@example.com', '2 days', 2);
INSERT INTO quotes VALUES (1, 1.0, 0, 'a@example.com', '1 day'), (2, 2.0, 1, 'B@example.com', NULL);
INSERT INTO offers VALUES (1.0, 1.0), (2.0, NULL);
INSERT INTO pairs VALUES (1, 1.0), (2, 2.0);
UPDATE rates SET rate = rate * 1.0, weight = -weight RETURNING *;
UPDATE rates SET email = CASE code WHEN 1 THEN 'A@example.com' ELSE email END;
UPDATE rates SET span = '24 hours' WHERE code = 1;
UPDATE rates SET span = '48 hours' WHERE code = 2;
TABLE quotes;
TABLE offers;
TABLE pairs;
INSERT INTO rates (rate) VALUES (2) ON CONFLICT (rate) DO UPDATE SET rate = excluded.rate;
MERGE INTO rates USING (VALUES (1.000)) v (value) ON rate = value WHEN MATCHED THEN UPDATE SET rate = value;
TABLE offers;
UPDATE rates SET rate = 3.5 WHERE code = 2;
TABLE offers;
TABLE pairs;

-- A BEFORE UPDATE trigger does not see the generated columns of NEW.
CREATE TABLE lines (net integer, gross integer GENERATED ALWAYS AS (net * 2) STORED, seen text);
CREATE FUNCTION record_gross() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN IF new.net = 3 THEN RETURN old; END IF; new.seen := format(''%L %L'', old.gross, new.gross); RETURN new; END';
CREATE TRIGGER record_gross BEFORE INSERT OR UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION record_gross();
INSERT INTO lines VALUES (1) RETURNING *;
UPDATE lines SET net = 2 RETURNING *;
UPDATE lines SET net = 3 RETURNING *;

-- The hidden index on a partition key follows the table's own indexes and its storage.
CREATE TABLE events (id integer, day integer, note varchar(9)) PARTITION BY RANGE (day);
CREATE TABLE early_events PARTITION OF events FOR VALUES FROM (0) TO (9);
INSERT INTO events SELECT g, g % 9 FROM generate_series(1, 30) g;
CREATE INDEX events_by_day ON events (day, id);
SELECT id FROM events WHERE day = 3;
DROP INDEX events_by_day;
ALTER TABLE events ALTER id TYPE numeric;
SELECT id FROM events WHERE day < 2;
SELECT indexname FROM pg_indexes WHERE tablename LIKE '%events';
TRUNCATE events;
SELECT count(*) FROM early_events WHERE day = 1;
DROP TABLE events;
