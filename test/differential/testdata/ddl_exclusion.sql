CREATE EXTENSION btree_gist;
CREATE TABLE booking (id int PRIMARY KEY, room int, first_day date, last_day date, is_canceled bool DEFAULT false,
  EXCLUDE USING gist (room WITH =, daterange(first_day, last_day) WITH &&) WHERE (NOT is_canceled));
INSERT INTO booking VALUES (1, 1, '2024-01-01', '2024-01-05'), (2, 1, '2024-01-05', '2024-01-09'), (3, 2, '2024-01-01', '2024-01-09'), (4, NULL, '2024-01-01', NULL);
INSERT INTO booking VALUES (5, 1, '2024-01-03', '2024-01-04');
INSERT INTO booking VALUES (5, 1, '2024-01-03', '2024-01-04', true);
INSERT INTO booking VALUES (6, 3, '2024-01-03', '2024-01-06'), (7, 3, '2024-01-05', '2024-01-07');
UPDATE booking SET is_canceled = false WHERE id = 5;
BEGIN;
UPDATE booking SET room = 2 WHERE id = 1;
ROLLBACK;
COPY booking FROM STDIN;
8	2	2024-01-02	2024-01-03	f
\.
-- refused
INSERT INTO booking VALUES (9, 1, '2024-01-03', '2024-01-04') ON CONFLICT DO NOTHING;
ALTER TABLE booking ADD EXCLUDE USING gist (daterange(first_day, last_day) WITH &&);
ALTER TABLE booking ADD CONSTRAINT one_start EXCLUDE (first_day WITH =, room WITH =) DEFERRABLE INITIALLY DEFERRED;
SELECT conname, contype, pg_get_constraintdef(oid), pg_get_indexdef(conindid) FROM pg_constraint WHERE contype = 'x' ORDER BY 1;
BEGIN;
INSERT INTO booking VALUES (10, 1, '2024-01-01', '2024-01-02', true);
COMMIT;
BEGIN;
INSERT INTO booking VALUES (10, 1, '2024-01-01', '2024-01-02', true);
DELETE FROM booking WHERE id = 1;
COMMIT;
SELECT * FROM booking ORDER BY id;
DROP INDEX one_start;
ALTER TABLE booking DROP CONSTRAINT one_start, DROP room;
SELECT indexname FROM pg_indexes WHERE tablename = 'booking';
CREATE TABLE step (id int PRIMARY KEY DEFERRABLE, position int UNIQUE DEFERRABLE INITIALLY DEFERRED, label text);
INSERT INTO step VALUES (1, 1, 'a'), (2, 2, 'b'), (3, 3, 'c'), (4, NULL, 'c'), (5, NULL, NULL);
UPDATE step SET id = id + 1;
UPDATE step SET id = 2 WHERE id = 3;
INSERT INTO step VALUES (9, 1, 'x');
BEGIN;
UPDATE step SET position = 2 WHERE label = 'a';
SELECT count(*) FROM step WHERE position = 2;
UPDATE step SET position = 1 WHERE label = 'b';
COMMIT;
BEGIN;
UPDATE step SET position = 3 WHERE label = 'a';
SET CONSTRAINTS ALL IMMEDIATE;
ROLLBACK;
BEGIN ISOLATION LEVEL SERIALIZABLE;
SET CONSTRAINTS step_pkey DEFERRED;
UPDATE step SET id = 3 WHERE label = 'a';
COMMIT;
ALTER TABLE step ADD UNIQUE (label) DEFERRABLE;
SELECT * FROM step ORDER BY id;
CREATE TABLE copied (LIKE step INCLUDING ALL);
INSERT INTO copied VALUES (1), (1);
CREATE EXTENSION citext;
CREATE TABLE login (name citext, alias citext UNIQUE DEFERRABLE, EXCLUDE (name WITH =));
INSERT INTO login VALUES ('ann', 'a');
INSERT INTO login VALUES ('ANN', 'b');
INSERT INTO login VALUES ('bob', 'A');
-- refused
CREATE TABLE by_name (name citext) PARTITION BY LIST (name);
