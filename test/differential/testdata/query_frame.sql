-- RANGE frames whose offsets are no fixed integers.
SET TIME ZONE 'Europe/Berlin';
CREATE TABLE points (id integer, kind text, amount numeric, ratio real, day date, seen timestamptz, wait interval, hour time);
INSERT INTO points SELECT g, 'k' || g % 2, g % 7 * 0.75, g % 5 / 3.0, date '2024-01-28' + g * g % 67, timestamptz '2024-03-29 12:00' + g * 7 % 23 * interval '4 hours', g % 6 * interval '11 days', time '22:00' + g * interval '17 minutes' FROM generate_series(1, 24) g;
INSERT INTO points VALUES (25, 'k0', 'NaN', 'NaN', 'infinity', 'infinity', 'infinity'), (26, 'k0', 'Infinity', 'Infinity', '-infinity', '-infinity', '-infinity'), (27, 'k0', '-Infinity', '-Infinity', NULL, NULL, NULL), (28, 'k0', NULL, NULL, NULL, NULL, NULL);
SELECT id, count(*) OVER w, sum(id) OVER w, min(kind) OVER w, avg(id) FILTER (WHERE id > 3) OVER w, rank() OVER w FROM points WINDOW w AS (ORDER BY amount RANGE BETWEEN 1.5 PRECEDING AND CURRENT ROW);
SELECT id, count(kind) OVER w, max(id) OVER w, first_value(amount) OVER w, last_value(amount) OVER w, nth_value(amount, 2) OVER w FROM points
  WINDOW w AS (PARTITION BY kind ORDER BY amount DESC NULLS LAST RANGE BETWEEN 1.5 PRECEDING AND 1.5 FOLLOWING EXCLUDE TIES);
SELECT id, count(*) OVER w, sum(id) OVER w, min(kind) OVER w, avg(id) FILTER (WHERE id > 3) OVER w, rank() OVER w FROM points WINDOW w AS (ORDER BY amount RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING);
SELECT id, count(kind) OVER w, max(id) OVER w, first_value(amount) OVER w, last_value(amount) OVER w, nth_value(amount, 2) OVER w FROM points
  WINDOW w AS (PARTITION BY kind ORDER BY amount DESC  RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING EXCLUDE GROUP);
SELECT id, count(*) OVER w, sum(id) OVER w, min(kind) OVER w, avg(id) FILTER (WHERE id > 3) OVER w, rank() OVER w FROM points WINDOW w AS (ORDER BY ratio RANGE BETWEEN 0.4 PRECEDING AND CURRENT ROW);
SELECT id, count(kind) OVER w, max(id) OVER w, first_value(ratio) OVER w, last_value(ratio) OVER w, nth_value(ratio, 2) OVER w FROM points
  WINDOW w AS (PARTITION BY kind ORDER BY ratio DESC NULLS LAST RANGE BETWEEN 0.4 PRECEDING AND 0.4 FOLLOWING EXCLUDE TIES);
SELECT id, count(*) OVER w, sum(id) OVER w, min(kind) OVER w, avg(id) FILTER (WHERE id > 3) OVER w, rank() OVER w FROM points WINDOW w AS (ORDER BY ratio RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING);
SELECT id, count(kind) OVER w, max(id) OVER w, first_value(ratio) OVER w, last_value(ratio) OVER w, nth_value(ratio, 2) OVER w FROM points
  WINDOW w AS (PARTITION BY kind ORDER BY ratio DESC  RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING EXCLUDE GROUP);
SELECT id, count(*) OVER w, sum(id) OVER w, min(kind) OVER w, avg(id) FILTER (WHERE id > 3) OVER w, rank() OVER w FROM points WINDOW w AS (ORDER BY day RANGE BETWEEN '1 month' PRECEDING AND CURRENT ROW);
SELECT id, count(kind) OVER w, max(id) OVER w, first_value(day) OVER w, last_value(day) OVER w, nth_value(day, 2) OVER w FROM points
  WINDOW w AS (PARTITION BY kind ORDER BY day DESC NULLS LAST RANGE BETWEEN '1 month' PRECEDING AND '1 month' FOLLOWING EXCLUDE TIES);
SELECT id, count(*) OVER w, sum(id) OVER w, min(kind) OVER w, avg(id) FILTER (WHERE id > 3) OVER w, rank() OVER w FROM points WINDOW w AS (ORDER BY day RANGE BETWEEN 'infinity' PRECEDING AND 'infinity' PRECEDING);
SELECT id, count(kind) OVER w, max(id) OVER w, first_value(day) OVER w, last_value(day) OVER w, nth_value(day, 2) OVER w FROM points
  WINDOW w AS (PARTITION BY kind ORDER BY day DESC  RANGE BETWEEN 'infinity' FOLLOWING AND 'infinity' FOLLOWING EXCLUDE GROUP);
SELECT id, count(*) OVER w, sum(id) OVER w, min(kind) OVER w, avg(id) FILTER (WHERE id > 3) OVER w, rank() OVER w FROM points WINDOW w AS (ORDER BY seen RANGE BETWEEN '1 day' PRECEDING AND CURRENT ROW);
SELECT id, count(kind) OVER w, max(id) OVER w, first_value(seen) OVER w, last_value(seen) OVER w, nth_value(seen, 2) OVER w FROM points
  WINDOW w AS (PARTITION BY kind ORDER BY seen DESC NULLS LAST RANGE BETWEEN '1 day' PRECEDING AND '1 day' FOLLOWING EXCLUDE TIES);
SELECT id, count(*) OVER w, sum(id) OVER w, min(kind) OVER w, avg(id) FILTER (WHERE id > 3) OVER w, rank() OVER w FROM points WINDOW w AS (ORDER BY wait RANGE BETWEEN '20 days' PRECEDING AND CURRENT ROW);
SELECT id, count(kind) OVER w, max(id) OVER w, first_value(wait) OVER w, last_value(wait) OVER w, nth_value(wait, 2) OVER w FROM points
  WINDOW w AS (PARTITION BY kind ORDER BY wait DESC NULLS LAST RANGE BETWEEN '20 days' PRECEDING AND '20 days' FOLLOWING EXCLUDE TIES);
SELECT id, count(*) OVER w, sum(id) OVER w, min(kind) OVER w, avg(id) FILTER (WHERE id > 3) OVER w, rank() OVER w FROM points WINDOW w AS (ORDER BY hour RANGE BETWEEN '1 day 1 hour' PRECEDING AND CURRENT ROW);
SELECT id, count(kind) OVER w, max(id) OVER w, first_value(hour) OVER w, last_value(hour) OVER w, nth_value(hour, 2) OVER w FROM points
  WINDOW w AS (PARTITION BY kind ORDER BY hour DESC NULLS LAST RANGE BETWEEN '1 day 1 hour' PRECEDING AND '1 day 1 hour' FOLLOWING EXCLUDE TIES);
-- parameters: 2 months
SELECT id, sum(amount) OVER (ORDER BY day RANGE BETWEEN $1 FOLLOWING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW) FROM points WHERE id < 25;
-- parameters: 3
SELECT id, sum(id) OVER (ORDER BY id ROWS $1 - 1 PRECEDING), ntile(NULL) OVER (ORDER BY id) FROM points;
SELECT count(*) OVER (ORDER BY amount RANGE -1 PRECEDING) FROM points;
SELECT count(*) OVER (ORDER BY ratio RANGE 'NaN' PRECEDING) FROM points;
SELECT count(*) OVER (ORDER BY day RANGE '-1 month' PRECEDING) FROM points;
SELECT count(*) OVER (ORDER BY day RANGE NULL PRECEDING) FROM points;
-- An argument is computed only for the rows that FILTER accepts.
SELECT n, sum(6 / n) FILTER (WHERE n <> 0) OVER (ORDER BY n), min(6.0 / n) FILTER (WHERE n > 0) OVER (ORDER BY n ROWS 1 PRECEDING),
  array_agg(nullif(6 / n, 3)) FILTER (WHERE n <> 0) OVER (ORDER BY n), string_agg((6 / n)::text, ',') FILTER (WHERE n <> 0) OVER (ORDER BY n)
FROM (VALUES (0), (2), (3), (NULL)) AS v (n) ORDER BY n;
SELECT n, sum(6 / sum(n)) FILTER (WHERE sum(n) <> 0) OVER (ORDER BY n), jsonb_agg(ROW(n, 1)) FILTER (WHERE count(*) > 1) OVER (ORDER BY n)
FROM (VALUES (0), (2), (2)) AS v (n) GROUP BY n ORDER BY n;
