-- One text whose plan depends on its values, or on the data.
CREATE TABLE jobs (id integer PRIMARY KEY, state varchar(9), priority integer, queued integer);
INSERT INTO jobs SELECT g, CASE WHEN g < 5 THEN 'failed' WHEN g < 900 THEN 'old' WHEN g % 500 > 0 THEN 'done' END, g % 7, nullif(-g, -1999) FROM generate_series(1, 2000) g;
CREATE INDEX ON jobs (state, priority);
CREATE INDEX ON jobs (queued);
CREATE INDEX ON jobs (priority) WHERE state IN ('failed', 'new');
SELECT id FROM jobs WHERE state = 'done' ORDER BY id DESC LIMIT 3 OFFSET 1;
SELECT id FROM jobs WHERE state = 'old' ORDER BY id DESC LIMIT 3 OFFSET 2;
SELECT id FROM jobs WHERE state = 'failed' ORDER BY id DESC LIMIT 3 OFFSET 0;
-- parameters: done | 2
SELECT id FROM jobs WHERE state = $1 AND priority > 3 ORDER BY queued DESC LIMIT $2;
-- parameters: failed | NULL
SELECT id FROM jobs WHERE state = $1 AND priority > 3 ORDER BY queued DESC LIMIT $2;
-- parameters: old | -1
SELECT id FROM jobs WHERE state = $1 AND priority > 3 ORDER BY queued DESC LIMIT $2;
-- parameters: NULL | 3
SELECT count(*) FROM jobs WHERE ($1::text IS NULL OR state = $1) AND priority = coalesce($2, priority);
-- parameters: failed | 3
SELECT count(*) FROM jobs WHERE ($1::text IS NULL OR state = $1) AND priority = coalesce($2, priority);
-- parameters: old | NULL
SELECT count(*) FROM jobs WHERE ($1::text IS NULL OR state = $1) AND priority = coalesce($2, priority);
-- parameters: failed
UPDATE jobs SET queued = 0 WHERE state = $1 AND priority = 1;
-- parameters: done
UPDATE jobs SET queued = 0 WHERE state = $1 AND priority = 1;
SELECT count(*) FROM jobs WHERE 1 = 2 OR id = 3;
SELECT count(*) FROM jobs WHERE 2 = 2 OR id = 3;
BEGIN;
SELECT id FROM jobs WHERE state = 'done' ORDER BY id DESC LIMIT 2 FOR UPDATE SKIP LOCKED;
COMMIT;

-- A restriction on a text says nothing about the other texts that are equal as citext.
CREATE EXTENSION citext;
CREATE TABLE people (id integer, email citext);
INSERT INTO people VALUES (1, 'a'), (2, 'A'), (3, 'b');
CREATE INDEX ON people (id) WHERE email::text <> 'A';
SELECT id FROM people WHERE email = 'a' AND id > 0;
SELECT id, total FROM people JOIN (SELECT email, count(*) AS total FROM people GROUP BY 1) s USING (email) WHERE people.email::text = 'a';
SELECT id, total FROM (SELECT *, count(*) OVER (PARTITION BY email) AS total FROM people) s WHERE email::text = 'a';
SELECT count(*) FROM (SELECT email FROM people WHERE id = 1 EXCEPT SELECT email FROM people WHERE id = 2) s WHERE email::text = 'a';
SELECT p.id, s.total FROM people p, LATERAL (SELECT email, count(*) OVER (PARTITION BY email) + p.id AS total FROM people) s WHERE s.email::text = p.email::text;
