-- The differences that docs/postgres-queries.md lists.
-- differs
SELECT (ARRAY[23]::oidvector)[0];
CREATE DOMAIN required AS text NOT NULL;
CREATE TABLE labels (label required);
-- differs
INSERT INTO labels SELECT (SELECT label FROM labels);
CREATE TABLE counters (id integer PRIMARY KEY, total integer, calls integer);
INSERT INTO counters VALUES (1, 0, 0);
CREATE FUNCTION count_call(integer) RETURNS integer LANGUAGE sql AS 'UPDATE counters SET calls = calls + 1 WHERE id = $1 RETURNING calls';
-- differs
UPDATE counters SET total = count_call(id);
-- The catalog describes Quorate's own storage.
-- differs
SELECT reltoastrelid <> 0 FROM pg_class WHERE relname = 'labels';
CREATE TABLE former_files AS SELECT oid, relfilenode FROM pg_class WHERE relname = 'counters_pkey';
REINDEX TABLE counters;
-- differs
SELECT pg_class.relfilenode = former_files.relfilenode FROM pg_class JOIN former_files USING (oid);
CREATE SEQUENCE cached CACHE 10;
SELECT nextval('cached');
-- differs
SELECT last_value, log_cnt > 0 FROM cached;
CREATE TABLE _labels (id integer);
-- differs
SELECT typname FROM pg_type WHERE oid = 'labels[]'::regtype;
-- An error makes PostgreSQL forget the modes of BEGIN.
BEGIN READ ONLY;
SELECT 1 / 0;
ROLLBACK AND CHAIN;
-- differs
SHOW transaction_read_only;
ROLLBACK;
-- Sequences of schema changes: see journal/bugs/postgres-4.md.
CREATE TABLE altered (id integer PRIMARY KEY, code integer UNIQUE, amount numeric(4,1) GENERATED ALWAYS AS (id) STORED, fee numeric(4,1) DEFAULT NULL);
ALTER TABLE altered RENAME code TO label;
CREATE TABLE altered_copy (LIKE altered INCLUDING INDEXES);
-- differs
SELECT conname FROM pg_constraint WHERE conrelid = 'altered_copy'::regclass AND contype = 'u';
INSERT INTO altered VALUES (7);
ALTER TABLE altered ALTER amount TYPE numeric, ALTER fee TYPE numeric;
-- differs
SELECT column_default FROM information_schema.columns WHERE table_name = 'altered' AND column_name = 'fee';
-- differs
UPDATE altered SET label = 9 RETURNING amount;
ALTER TABLE altered ADD FOREIGN KEY (label) REFERENCES counters NOT VALID;
-- differs
UPDATE altered SET label = 9;
