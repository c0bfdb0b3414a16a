CREATE TABLE pair (id int, y float8, x float8);
INSERT INTO pair VALUES (1, NULL, 1), (2, 1, NULL), (3, 'NaN', 2), (4, 2, 2);
SELECT regr_count(y, x), regr_count(y, x) FILTER (WHERE id = 1), regr_count(y, x) FILTER (WHERE id = 2) FROM pair;
SELECT regr_count(y, x) FROM pair WHERE id = 0;
SELECT id, regr_count(y, x) FROM pair GROUP BY ROLLUP (id) ORDER BY id;
SELECT regr_count(y, x) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING), regr_count(y, x) OVER (ORDER BY id::numeric RANGE BETWEEN 0.5 FOLLOWING AND 2.5 FOLLOWING) FROM pair ORDER BY id;
