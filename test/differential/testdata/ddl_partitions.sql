CREATE TABLE customer (id int PRIMARY KEY);
INSERT INTO customer VALUES (1), (2);
CREATE TABLE event (id serial, unused int, day date NOT NULL, customer int REFERENCES customer, amount numeric DEFAULT 1 CHECK (amount > 0), PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
ALTER TABLE event DROP unused;
INSERT INTO event (day) VALUES ('2024-01-05');
CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM ('2024-01-01') TO ('2024-02-01');
CREATE TABLE event_2 PARTITION OF event (CONSTRAINT small CHECK (amount < 100)) FOR VALUES FROM ('2024-02-01') TO (date '2024-02-01' + 29);
CREATE TABLE overlapping PARTITION OF event FOR VALUES FROM ('2024-01-31') TO (MAXVALUE);
CREATE TABLE reversed PARTITION OF event FOR VALUES FROM ('2025-01-31') TO ('2025-01-01');
CREATE TABLE listed PARTITION OF event FOR VALUES IN ('2025-01-31');
CREATE TABLE stray PARTITION OF customer DEFAULT;
CREATE INDEX ON event (customer);
CREATE UNIQUE INDEX ON event (customer);
CREATE UNIQUE INDEX one_each ON event_1 (customer);
INSERT INTO event (day, customer) VALUES ('2024-01-05', 1), ('2024-02-05', 1), ('2024-02-06', 1), ('2024-01-31', 2) RETURNING *;
INSERT INTO event (day, customer) VALUES ('2024-01-06', 1);
INSERT INTO event (id, day) VALUES (3, '2024-02-05');
INSERT INTO event (id, day) VALUES (3, '2024-02-05') ON CONFLICT (id, day) DO UPDATE SET amount = 7 RETURNING amount;
INSERT INTO event (day, amount) VALUES ('2024-02-05', 100);
INSERT INTO event (day, amount) VALUES ('2024-02-05', 0);
INSERT INTO event (id, day) VALUES (NULL, '2024-02-05');
INSERT INTO event (id, day) VALUES (20, '2024-03-01');
INSERT INTO event_1 (id, day, amount) VALUES (21, '2024-01-09', 100);
INSERT INTO event_1 VALUES (22, '2024-01-10', NULL, 2);
INSERT INTO event_1 (id, day) VALUES (23, '2024-02-09');
UPDATE event_1 SET day = '2024-02-09' WHERE id = 22;
UPDATE event SET day = '2024-02-09' WHERE id = 22;
COPY event_2 (id, day) FROM STDIN;
30	2024-02-10
31	2024-02-11
\.
COPY event_2 (id, day) FROM STDIN;
32	2024-02-10
33	2024-01-11
\.
COPY event (id, day) FROM STDIN;
34	2024-01-12
\.
COPY event TO STDOUT;
SELECT * FROM event_1 ORDER BY id;
SELECT * FROM event_2 ORDER BY id;
SELECT id FROM event WHERE id = 30 FOR UPDATE SKIP LOCKED;
-- refused
SELECT tableoid FROM event;
-- refused
SELECT * FROM ONLY event;
CREATE TABLE event_other PARTITION OF event DEFAULT;
INSERT INTO event (id, day) VALUES (40, '2030-01-01'), (41, '2020-01-01');
CREATE TABLE event_future PARTITION OF event FOR VALUES FROM ('2029-01-01') TO (MAXVALUE);
ALTER TABLE event ADD note text DEFAULT 'none';
ALTER TABLE event RENAME note TO remark;
ALTER TABLE event ALTER id TYPE bigint;
ALTER TABLE event ALTER remark TYPE varchar(9);
ALTER TABLE event DROP day;
ALTER TABLE event_1 ADD extra int;
ALTER TABLE event_1 DROP amount;
ALTER TABLE event_1 DROP CONSTRAINT event_amount_check;
DROP INDEX event_1_customer_idx;
SELECT * FROM event_other ORDER BY id;
CREATE TABLE event_3 (LIKE event INCLUDING DEFAULTS INCLUDING CONSTRAINTS);
CREATE INDEX own_index ON event_3 (amount) WHERE remark <> '';
INSERT INTO event_3 (id, day, customer) VALUES (50, '2024-03-05', 9), (51, '2024-04-05', 2);
-- The error names the partitioned table instead of the partition.
DO $$ BEGIN ALTER TABLE event ATTACH PARTITION event_3 FOR VALUES FROM ('2024-03-01') TO ('2024-05-01'); RAISE 'accepted'; EXCEPTION WHEN foreign_key_violation THEN NULL; END $$;
UPDATE event_3 SET customer = 1 WHERE id = 50;
ALTER TABLE event ATTACH PARTITION event_3 FOR VALUES FROM ('2024-03-01') TO ('2024-04-01');
ALTER TABLE event ATTACH PARTITION event_3 FOR VALUES FROM ('2024-03-01') TO ('2024-05-01');
ALTER TABLE event ATTACH PARTITION customer FOR VALUES FROM ('2025-03-01') TO ('2025-05-01');
SELECT relname, relkind, relispartition, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid) FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1;
SELECT inhrelid::regclass::text, inhparent::regclass::text FROM pg_inherits ORDER BY 1;
SELECT indexname, indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1;
SELECT conname, contype, conislocal, coninhcount FROM pg_constraint WHERE conrelid = 'event_2'::regclass AND contype <> 'f' ORDER BY 1;
SELECT relid::text, parentrelid::text, isleaf, level FROM pg_partition_tree('event') ORDER BY 1;
ALTER TABLE event RENAME TO happening;
ALTER TABLE happening DETACH PARTITION event_1;
INSERT INTO event_1 (id, day, customer) VALUES (60, '1999-01-01', 9);
INSERT INTO event_1 (id, day, customer) VALUES (60, '1999-01-01', 1);
INSERT INTO event_1 (id, day) VALUES (60, '1999-01-01');
SELECT * FROM event_1 ORDER BY id;
INSERT INTO happening (id, day) VALUES (61, '2024-01-01');
SELECT id FROM event_other ORDER BY id;
DROP TABLE event_2;
TRUNCATE event_other;
SELECT * FROM happening ORDER BY id;
DROP INDEX event_customer_idx;
TRUNCATE happening;
SELECT count(*) FROM event_3;
DROP TABLE happening CASCADE;
SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1;
CREATE TABLE measurement (city varchar NOT NULL, value int) PARTITION BY LIST (city);
CREATE TABLE first_city PARTITION OF measurement FOR VALUES IN (1, 'one');
CREATE TABLE again PARTITION OF measurement FOR VALUES IN ('one');
CREATE TABLE second_city (dropped int, city varchar NOT NULL, value int);
ALTER TABLE second_city DROP dropped;
ALTER TABLE ONLY measurement ATTACH PARTITION second_city FOR VALUES IN ('two', NULL);
CREATE INDEX by_value ON ONLY measurement (value);
CREATE INDEX first_by_value ON first_city (value);
ALTER INDEX by_value ATTACH PARTITION first_by_value;
INSERT INTO measurement VALUES ('1', 1), ('two', 2);
SELECT city, value FROM second_city;
SELECT relname, pg_get_expr(relpartbound, oid) FROM pg_class WHERE relispartition ORDER BY 1;
CREATE TABLE parent (id serial PRIMARY KEY, name text NOT NULL CHECK (name <> ''));
CREATE TABLE child (extra int, name text) INHERITS (parent);
CREATE TABLE grandchild () INHERITS (child);
CREATE TABLE conflicting (name int) INHERITS (parent);
INSERT INTO parent (name) VALUES ('p');
INSERT INTO child (name, extra) VALUES ('c', 1);
INSERT INTO grandchild (name) VALUES ('g');
INSERT INTO grandchild (name) VALUES ('');
INSERT INTO grandchild (name) VALUES (NULL);
SELECT * FROM parent ORDER BY id;
SELECT * FROM ONLY child;
COPY parent TO STDOUT;
CREATE VIEW own_rows AS SELECT * FROM ONLY parent;
SELECT * FROM own_rows;
DELETE FROM ONLY parent;
-- refused
DELETE FROM parent;
-- refused
ALTER TABLE parent ADD other int;
ALTER TABLE child DROP name;
SELECT attname, attislocal, attinhcount FROM pg_attribute WHERE attrelid = 'child'::regclass AND attnum > 0 ORDER BY attnum;
DROP TABLE child;
ALTER TABLE grandchild NO INHERIT child;
TRUNCATE parent;
SELECT (SELECT count(*) FROM child), (SELECT count(*) FROM grandchild);
DROP TABLE parent CASCADE;
CREATE TABLE visits (city int) PARTITION BY LIST (city);
CREATE TABLE visits_first PARTITION OF visits FOR VALUES IN (1);
ALTER TABLE visits_first DISABLE TRIGGER ALL;
ALTER TABLE visits_first ENABLE TRIGGER ALL;
-- Each partition has its own defaults.
CREATE TABLE stay (city int, nights int DEFAULT 1, code serial) PARTITION BY LIST (city);
CREATE TABLE stay_first PARTITION OF stay FOR VALUES IN (1);
CREATE TABLE stay_second (dropped int, city int DEFAULT 2, nights int, code int NOT NULL DEFAULT 0);
ALTER TABLE stay_second DROP dropped;
ALTER TABLE stay ATTACH PARTITION stay_second FOR VALUES IN (2);
ALTER TABLE ONLY stay ALTER nights SET DEFAULT 5;
INSERT INTO stay_second DEFAULT VALUES RETURNING city, nights, code;
INSERT INTO stay_first (city) VALUES (1) RETURNING *;
INSERT INTO stay (city) VALUES (2) RETURNING *;
ALTER TABLE stay_first ALTER nights SET DEFAULT 7;
UPDATE stay_first SET nights = DEFAULT RETURNING *;
-- refused
COPY stay_first (city) FROM STDIN;
1
\.
COPY stay_first (city, nights) FROM STDIN;
1	4
\.
ALTER TABLE stay ADD guests int DEFAULT 2, ALTER guests SET DEFAULT 3, ALTER code DROP DEFAULT;
ALTER TABLE stay ALTER guests TYPE bigint;
SELECT table_name, column_name, column_default FROM information_schema.columns WHERE table_name LIKE 'stay%' ORDER BY 1, 2;
SELECT * FROM stay ORDER BY code;
-- The values of an INSERT without column names would change places.
CREATE TABLE transfers (payer integer, payee integer) PARTITION BY LIST (payer);
CREATE TABLE swapped_transfers (payee integer, payer integer);
-- refused
ALTER TABLE transfers ATTACH PARTITION swapped_transfers DEFAULT;
-- A view follows a table into its parent and out again.
CREATE TABLE viewed_transfers (payer integer, payee integer);
INSERT INTO viewed_transfers VALUES (1, 10);
CREATE VIEW payees AS SELECT payee FROM viewed_transfers;
CREATE MATERIALIZED VIEW payee_totals AS SELECT sum(payee) FROM viewed_transfers;
TABLE payees;
ALTER TABLE transfers ATTACH PARTITION viewed_transfers FOR VALUES IN (1);
INSERT INTO transfers VALUES (1, 20);
UPDATE payees SET payee = payee + 1;
REFRESH MATERIALIZED VIEW payee_totals;
SELECT * FROM payees, payee_totals;
ALTER TABLE transfers DROP payee;
ALTER TABLE transfers DETACH PARTITION viewed_transfers;
TABLE payees;
