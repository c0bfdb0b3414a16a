CREATE TABLE counts (id integer PRIMARY KEY, amount bigint);
INSERT INTO counts VALUES (1, 1), (2, 1), (3, 1);
CREATE FUNCTION sum_stable(integer) RETURNS numeric STABLE LANGUAGE sql AS $$ SELECT sum(amount) + $1 FROM counts $$;
CREATE FUNCTION sum_volatile(integer) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN sum_stable($1); END $$;
UPDATE counts SET amount = sum_stable(id);
UPDATE counts SET amount = sum_volatile(id);
INSERT INTO counts VALUES (4, sum_stable(4)), (5, sum_stable(5));
INSERT INTO counts SELECT g, sum_stable(g) FROM generate_series(6, 8) g;
INSERT INTO counts VALUES (9, sum_volatile(9));
UPDATE counts SET amount = 0 WHERE sum_stable(id) > 1000;
SELECT * FROM counts ORDER BY id;
UPDATE counts SET amount = 1;
DELETE FROM counts WHERE sum_stable(id) > 12;
CREATE SEQUENCE numbers;
SELECT count(*) FROM (SELECT nextval('numbers'), g FROM generate_series(1, 3) g) s;
SELECT sum(g) FROM (SELECT nextval('numbers'), g FROM generate_series(1, 3) g) s WHERE g > 1;
SELECT currval('numbers') > 4;
CREATE FUNCTION update_own_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE counts SET amount = 7 WHERE id = old.id; RETURN coalesce(new, old); END $$;
CREATE TRIGGER on_update BEFORE UPDATE ON counts FOR EACH ROW WHEN (new.amount = 0) EXECUTE FUNCTION update_own_row();
CREATE TRIGGER on_delete BEFORE DELETE ON counts FOR EACH ROW EXECUTE FUNCTION update_own_row();
UPDATE counts SET amount = 0 WHERE id = 1;
DELETE FROM counts WHERE id = 1;
INSERT INTO counts VALUES (10, sum_volatile(10)), (11, sum_volatile(11));

-- Functions that read the table through a view or EXECUTE.
CREATE TABLE invoices (id serial PRIMARY KEY, number integer, note text);
CREATE VIEW last_numbers AS SELECT coalesce(max(number), 0) AS number FROM invoices;
CREATE FUNCTION next_by_view() RETURNS integer LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT number + 1 FROM last_numbers); END $$;
CREATE FUNCTION next_by_text() RETURNS integer LANGUAGE plpgsql AS $$ DECLARE n integer; BEGIN EXECUTE 'SELECT max(number) + 1 FROM invo' || 'ices' INTO n; RETURN n; END $$;
CREATE FUNCTION last_by_view(integer) RETURNS integer STABLE LANGUAGE sql AS $$ SELECT number FROM last_numbers $$;
ALTER TABLE invoices ALTER number SET DEFAULT next_by_view();
INSERT INTO invoices (note) VALUES ('a'), ('b'), ('c') RETURNING *;
INSERT INTO invoices (note) SELECT DISTINCT note FROM invoices ORDER BY 1 RETURNING *;
INSERT INTO invoices (number, note) SELECT next_by_text() + g, (SELECT count(*) FROM invoices) FROM generate_series(1, 3) g ORDER BY g DESC RETURNING *;
INSERT INTO invoices (number) SELECT last_by_view(g) + 1 FROM generate_series(1, 3) g;
UPDATE invoices SET number = last_by_view(id) + 1 WHERE id < 4;
UPDATE invoices SET number = next_by_text(), note = v.note FROM (VALUES ('x')) v (note) WHERE id > 9 RETURNING invoices.*, v.note;
DELETE FROM invoices WHERE number = last_by_view(id);
TABLE invoices;
-- refused
UPDATE invoices SET number = 99 RETURNING last_by_view(id);
-- refused
WITH changed AS (UPDATE invoices SET number = 99 RETURNING id) SELECT last_by_view(id) FROM changed;
