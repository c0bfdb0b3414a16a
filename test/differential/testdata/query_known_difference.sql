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
ALTER TABLE counters CLUSTER ON counters_pkey;
-- differs
SELECT indisclustered FROM pg_index WHERE indrelid = 'counters'::regclass;
ANALYZE counters;
-- differs
SELECT count(*) FROM pg_stats WHERE tablename = 'counters';
BEGIN DEFERRABLE;
-- differs
SHOW transaction_deferrable;
SAVEPOINT before_read_only;
SET TRANSACTION READ ONLY;
RELEASE before_read_only;
-- differs
SHOW transaction_read_only;
ROLLBACK;
