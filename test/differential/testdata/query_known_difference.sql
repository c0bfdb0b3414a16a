-- The differences that docs/postgres-queries.md lists.
-- differs
SELECT (ARRAY[23]::oidvector)[0];
CREATE DOMAIN required AS text NOT NULL;
CREATE TABLE labels (label required);
-- differs
INSERT INTO labels SELECT (SELECT label FROM labels);
