CREATE TABLE things (id integer PRIMARY KEY, name varchar(4), price numeric(5,2), seen timestamptz, tags text[], code uuid);
CREATE INDEX ON things (name);
-- parameters: 1 | ab | 1.005 | 2024-01-01 10:00+02 | {x,y} | a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11
INSERT INTO things VALUES ($1, $2, $3, $4, $5, $6) RETURNING *;
-- parameters: 2 | a_c | 3 | NULL | 4 | b
INSERT INTO things (id, name) VALUES ($1, $2), ($3, $4), ($5, $6);
-- parameters: NULL
INSERT INTO things (id) VALUES ($1);
-- parameters: 5 | too long
INSERT INTO things (id, name) VALUES ($1, $2);
-- parameters: 5 | e
INSERT INTO things (id, name) SELECT $1, $2 WHERE NOT EXISTS (SELECT FROM things WHERE id = $1);
-- parameters: {6,7} | {f,g}
INSERT INTO things (id, name) SELECT * FROM unnest($1::integer[], $2::varchar[]);
-- parameters: 2.499 | 1
UPDATE things SET price = price + $1 WHERE id = $2 RETURNING price, $2;
-- parameters: a | 2
SELECT $1, $2::bigint + 1, $1 || 'b';
-- parameters: {1,3} | x | 2 | 0
SELECT id FROM things WHERE id = ANY ($1) OR $2 = ANY (tags) ORDER BY id LIMIT $3 OFFSET $4;
-- parameters: NULL | NULL
SELECT id FROM things ORDER BY id LIMIT $1 OFFSET $2;
-- parameters: -1
SELECT id FROM things LIMIT $1;
-- parameters: 1 | 2 | b
SELECT id FROM things WHERE id IN ($1, $2) OR name IN ($3) ORDER BY id;
-- parameters: a\_%
SELECT id FROM things WHERE name LIKE $1;
-- parameters: %b
SELECT id FROM things WHERE name LIKE $1 ORDER BY id;
-- parameters: NULL
SELECT id FROM things WHERE name LIKE $1;
-- parameters: 2024-01-01 | 1 day
SELECT id FROM things WHERE seen BETWEEN $1 AND $1 + $2::interval;
-- parameters: 2024-01-01
SELECT id FROM things WHERE seen >= $1::date;
-- parameters: 1 | true
SELECT coalesce($1, id), CASE WHEN $2 THEN 1 END FROM things WHERE id = 1;
-- parameters: 1
SELECT $1 UNION SELECT 2.5 ORDER BY 1;
-- parameters: 1 | 1
SELECT sum(id) OVER (ORDER BY id ROWS $1 PRECEDING), lag(id, $2) OVER (ORDER BY id) FROM things ORDER BY id;
-- parameters: 2
SELECT id / $1, count(*) FROM things GROUP BY id / $1 ORDER BY id / $1;
-- parameters: things
SELECT $1::regclass;
-- parameters: NULL
SELECT count(*) FROM things WHERE $1::text IS NULL OR name = $1;
-- parameters: NULL
SELECT count(*) FROM things WHERE $1 IS NULL OR name = $1;
-- parameters: 1
SELECT $1 IS NULL;
-- parameters: 1 | 2
SELECT $2::integer;
-- parameters: 1 | 2
SELECT $1 + $2;
-- parameters: 1
SELECT concat($1);
-- parameters: x
SELECT id FROM things WHERE id = $1;
