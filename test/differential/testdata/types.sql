-- Equal values with different stored bytes must be equal in keys, indexes, groups and joins.
CREATE TYPE status AS ENUM ('open', 'paid');
ALTER TYPE status ADD VALUE 'sent' BEFORE 'paid';
CREATE TABLE keys (
  id int PRIMARY KEY, n numeric UNIQUE, i interval UNIQUE, j jsonb UNIQUE, a numeric[] UNIQUE, c char(4) UNIQUE, f float8 UNIQUE, z timetz UNIQUE,
  s status, p inet
);
INSERT INTO keys VALUES
  (1, 1.0, '1 day', '{"a": 1.0}', '{1.0}', 'a', 0, '12:00+01', 'paid', '10.1.0.0/16'),
  (2, -1e30, '-1 mon', '[]', '{}', 'a b', 'NaN', '11:00+00', 'sent', '10.1.2.3/8'),
  (3, 'NaN', 'infinity', 'null', '{NULL}', '', '-Infinity', '00:00-15', 'open', '::1'),
  (4, 1e-30, '23:59:59.999999', '"a"', '{{1,2},{3,4}}', 'é', 1e-300, '24:00+15', NULL, '9.0.0.1');
INSERT INTO keys (id, n) VALUES (5, 1.000);
INSERT INTO keys (id, i) VALUES (5, '24 hours');
INSERT INTO keys (id, j) VALUES (5, '{"a": 2, "a": 1}');
INSERT INTO keys (id, a) VALUES (5, '{1}');
INSERT INTO keys (id, c) VALUES (5, 'a     ');
INSERT INTO keys (id, f) VALUES (5, '-0');
INSERT INTO keys (id, f) VALUES (5, 'NaN');
SELECT array_agg(id ORDER BY n), array_agg(id ORDER BY i), array_agg(id ORDER BY j), array_agg(id ORDER BY a), array_agg(id ORDER BY c),
  array_agg(id ORDER BY f), array_agg(id ORDER BY z), array_agg(s ORDER BY s), array_agg(id ORDER BY p) FROM keys;
SELECT * FROM keys WHERE n = 1 AND i = '86400 s' AND j = '{"a": 1}' AND a = '{1.00}' AND c = 'a ' AND f = '-0';
SELECT enum_first(s), enum_last(s), enum_range(s), enum_range(s, NULL), to_json(s), s::text FROM keys ORDER BY id;

-- Modifiers
SELECT 'abcdef'::varchar(3), 'ab'::char(4), 1.005::numeric(5,2), 1234::numeric(4,-2), '{1.005,NULL}'::numeric(5,2)[], '{abcd}'::varchar(2)[],
  '10:00:00.55'::time(1), '1999-12-31 23:59:59.5'::timestamp(0), '10:00:00.55+02'::timetz(0), interval '1' day, interval '1:2' minute to second,
  interval '1 year 2 months 3 days 4:05:06.789' day to minute, '1.55 s'::interval(1);
SELECT 1000::numeric(5,2);
INSERT INTO keys (id, c) VALUES (6, 'abcde');

-- Casts without a function in PostgreSQL
SELECT (-1)::oid, 4294967295::oid::int4, '{1.5,NULL}'::numeric[]::int[], '{a ,b}'::char(2)[]::text[], '{"2024-01-01"}'::text[]::date[], true::text, 12::text::int2;

-- Subscripts
CREATE TABLE arrays (a int[], m text[]);
INSERT INTO arrays VALUES ('{1,2,3}', '{{a,b},{c,d}}'), (NULL, '{}');
UPDATE arrays SET a[5] = 5, m[1][2] = 'x';
UPDATE arrays SET a[-1] = 0;
UPDATE arrays SET m[3][3] = 'y';
SELECT a, m, a[1], a[9], a[2:], a[:0], m[2][1], m[1], m[2:2][1:], 2 = ANY (a), 9 <> ALL (a), 'x' LIKE ANY (m), ARRAY[a, a] FROM arrays;
SELECT ARRAY[ARRAY[1], ARRAY[1, 2]];

-- Records
SELECT ROW(1, 'a b', NULL, ARRAY['"'], ROW('')), row_to_json(ROW(1.50, timestamp '2024-01-01')), to_jsonb(k), row_to_json(k, true) FROM keys k ORDER BY id;
SELECT json_agg(k ORDER BY id), jsonb_object_agg(id, s) FROM keys k;
SELECT jsonb_object_agg(s, id) FROM keys;

-- Aggregates over moving frames, and ordered sets
CREATE TABLE amounts (id int, n numeric, f float8, i interval);
INSERT INTO amounts VALUES (1, 1.500, 0.1, '1 day'), (2, 2, 0.2, '1 mon'), (3, NULL, NULL, NULL), (4, 'Infinity', 4, '5 h'), (5, -0.25, 5, '0'), (6, 7, 7, '0'), (7, 7, 7, '1 s'),
  (8, 1, 1, '-infinity'), (9, 1, 1, '2 s'), (10, 1, 1, '3 s');
SELECT sum(n) OVER w, avg(n) OVER w, stddev(n) OVER w, sum(f) OVER w, avg(i) OVER w, avg(id) OVER w, array_agg(n) OVER w, string_agg(n::text, '+') OVER w
  FROM amounts WINDOW w AS (ORDER BY id ROWS 1 PRECEDING) ORDER BY id;
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY f), percentile_cont('{0,0.5,NULL}'::float8[]) WITHIN GROUP (ORDER BY i), percentile_disc(0.5) WITHIN GROUP (ORDER BY n DESC),
  percentile_disc('{0.1,1}'::float8[]) WITHIN GROUP (ORDER BY id), mode() WITHIN GROUP (ORDER BY n) FROM amounts;
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY f) FROM amounts;
SELECT sum(n), array_agg(n), mode() WITHIN GROUP (ORDER BY n) FROM amounts WHERE false;

-- Volatile functions
SELECT count(DISTINCT gen_random_uuid()), min(uuid_extract_version(gen_random_uuid())), bool_and(random() BETWEEN 0 AND 1), min(random(1, 2)), max(random(1, 2))
  FROM generate_series(1, 200);
SELECT bool_and(u > previous), max(abs(extract(epoch FROM uuid_extract_timestamp(u) - now()))) < 60
  FROM (SELECT u, lag(u) OVER (ORDER BY g) AS previous FROM (SELECT g, uuidv7() AS u FROM generate_series(1, 200) g) s) s;
SELECT array_sort(array_shuffle('{1,2,3}'::int[])), pg_sleep(0.01);
SET statement_timeout = '50ms';
SELECT pg_sleep(60);
RESET statement_timeout;

-- Regular expressions that need backtracking
SELECT regexp_replace('1234567', '(\d)(?=(\d{3})+$)', '\1,', 'g'), 'barbaz' ~ 'b(.).*b\1', 'Secret1' ~ '^(?=.*\d)(?=.*[A-Z]).{6,}$', regexp_replace('ab cb', '\mb|b\M', 'X', 'g');
-- refused
SELECT regexp_match('aaa', '(a{1,2})+');

-- Arrays and JSON values with an index, at each size around its stride
CREATE TABLE large AS SELECT n, array_agg(nullif(g, 5)) AS a, jsonb_agg(g) AS j, jsonb_object_agg('k' || g, g) AS o
  FROM unnest('{15,16,17,31,32,33,64,65,200}'::int[]) n, generate_series(1, n) g GROUP BY n;
SELECT n, g, a[g], (0 || a)[g], j -> g, j -> -g, o -> ('k' || g), o ? ('k' || g), (o - 'k3' || '{"k0": 0}') -> ('k' || g), (j || j) -> g, o @> jsonb_build_object('k' || g, g)
  FROM large, generate_series(-1, n + 1) g;
SELECT *, a[30:34], array_remove(a, 1), a::text[], jsonb_array_length(j - 0), jsonb_set(j, '{32}', 'null'), jsonb_insert(o, '{a}', j), j @> '[16]', to_jsonb(a) = j
  FROM large ORDER BY o, j, a;
