SELECT count(*), count(amount), sum(amount), avg(amount), min(amount), max(amount), sum(position), avg(position), sum(invoice_id), min(kind), max(booked) FROM lines;
SELECT count(*), sum(total), min(note) FROM invoices WHERE id > 5 AND id < 5;
SELECT state, fee, batch, count(*), sum(total * fee - 1), max(length(note)), min(md5(note)) FROM invoices GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
SELECT id, note, state FROM invoices WHERE length(note) > 85 ORDER BY note DESC, id;
SELECT id, total FROM invoices WHERE id BETWEEN -30 AND 12 OR id > 1945000000000000 ORDER BY 1;
SELECT id FROM invoices WHERE id IN (-147, 4, 6, 1950000000000000, NULL) ORDER BY 1;
SELECT id FROM invoices WHERE customer_id = 37 AND issued >= '2026-03-01' ORDER BY 1;
SELECT id FROM invoices WHERE customer_id IN (1, 2, 210, 999) AND issued < TIMESTAMP '2026-07-01 12:00' ORDER BY 1;
SELECT id FROM invoices WHERE number IN ('N-7919', 'N-5831', 'none') ORDER BY 1;
SELECT count(*), min(booked) FROM lines WHERE booked > DATE '2026-12-28' AND booked <= '2026-12-31 14:00Z';
SELECT count(*) FROM customers WHERE TIMESTAMPTZ '2020-02-01 00:00Z' <= since AND country NOT IN ('C1', 'C2 ');
SELECT kind, sum(CASE WHEN position = 1 THEN amount WHEN amount > 10 THEN round(amount * 1.19, 2) ELSE 0 END), count(*) FILTER (WHERE amount < 0 OR kind = ''),
  count(DISTINCT amount), sum(DISTINCT position), bool_or(amount IS NULL) FROM lines GROUP BY kind ORDER BY kind;
SELECT trim_scale(amount), count(*) FROM lines GROUP BY amount HAVING count(*) > 3 ORDER BY 1;
SELECT invoice_id, sum(amount), max(kind) FROM lines GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 20 OFFSET 3;
SELECT rate = 0, count(*), sum(rate), avg(rate), stddev(total) FROM invoices GROUP BY rate ORDER BY rate;
SELECT tier, extract(epoch FROM terms), count(*), string_agg(name, ',' ORDER BY id DESC) FROM customers GROUP BY tier, terms ORDER BY terms, tier;
SELECT date_trunc('quarter', booked), percentile_cont(0.5) WITHIN GROUP (ORDER BY amount), count(*) FROM lines GROUP BY 1 ORDER BY 1;
SELECT state, batch, grouping(state, batch), sum(total) FROM invoices GROUP BY ROLLUP (state, batch) ORDER BY 3, 1, 2;
SELECT DISTINCT kind, position FROM lines ORDER BY 1 NULLS FIRST, 2 DESC;
SELECT DISTINCT ON (customer_id) customer_id, id FROM invoices ORDER BY customer_id, issued DESC, id;
SELECT invoice_id, position, amount FROM lines ORDER BY kind DESC, amount, booked, 1, 2;
SELECT c.id, c.name, count(*), sum(l.amount) FROM customers c JOIN invoices i ON i.customer_id = c.id JOIN lines l ON l.invoice_id = i.id GROUP BY c.id ORDER BY 1;
SELECT i.number, l.position FROM customers c, invoices i, lines l WHERE c.name = 'customer 74' AND i.customer_id = c.id AND l.invoice_id = i.id ORDER BY 1, 2;
SELECT c.country, count(i.id), count(l.position), count(*) FROM customers c LEFT JOIN invoices i ON i.customer_id = c.id AND i.total > 40
  LEFT JOIN lines l ON l.invoice_id = i.id AND l.position > c.id % 3 GROUP BY 1 ORDER BY 1;
SELECT count(*), count(c.id), count(i.id) FROM customers c FULL JOIN invoices i ON i.customer_id = c.id AND i.total < c.id / 10;
SELECT count(*), sum(l.position) FROM invoices i JOIN lines l ON l.amount = i.total AND l.kind <> i.state;
SELECT count(*) FROM invoices a JOIN invoices b ON a.note = b.note AND a.state = b.state;
SELECT c.id, count(*) FROM customers c JOIN customers d ON d.since BETWEEN c.since AND c.since + 3 WHERE c.id <> 5 GROUP BY 1 ORDER BY 1;
SELECT count(*) FROM invoices i JOIN lines l ON i.id = l.invoice_id AND l.kind = 'fuel' AND i.total > 30 OR i.id = l.invoice_id AND l.position = 2 AND i.state = 'paid';
SELECT count(*) FROM invoices i WHERE NOT EXISTS (SELECT FROM lines l WHERE l.invoice_id = i.id AND l.amount > i.total + 2);
SELECT count(*) FROM lines l WHERE EXISTS (SELECT FROM invoices i WHERE i.note = l.kind) OR invoice_id IN (SELECT id FROM invoices WHERE batch = 2);
SELECT id, id NOT IN (SELECT customer_id FROM invoices WHERE total > 44), id NOT IN (SELECT customer_id FROM invoices), country IN (SELECT country FROM customers WHERE false) FROM customers ORDER BY 1;
SELECT id, (SELECT count(*) + c.id FROM invoices i WHERE i.customer_id = c.id AND batch = 1), (SELECT number FROM invoices i WHERE i.customer_id = c.id ORDER BY total DESC, id LIMIT 1),
  (SELECT number FROM invoices i WHERE i.id = c.id) FROM customers c ORDER BY 1;
SELECT count(*) FROM lines l WHERE amount > (SELECT avg(total) FROM invoices) AND amount < (SELECT 2 * avg(amount) FROM lines m WHERE m.invoice_id = l.invoice_id);
WITH totals AS (SELECT customer_id, sum(total) AS total FROM invoices GROUP BY 1) SELECT * FROM totals WHERE total > (SELECT avg(total) FROM totals) ORDER BY 1;
SELECT id, sum(total) OVER w, rank() OVER w, dense_rank() OVER w, count(note) OVER w, avg(total) OVER (PARTITION BY state) FROM invoices WINDOW w AS (PARTITION BY customer_id ORDER BY batch) ORDER BY 1;
SELECT id, lag(number, 2, '-') OVER w, lead(total) OVER w, ntile(7) OVER w, first_value(id) OVER (w ROWS 3 PRECEDING), max(total) OVER (w ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING),
  sum(total) OVER (w ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM invoices WINDOW w AS (ORDER BY issued, id) ORDER BY 1;
SELECT customer_id FROM invoices WHERE batch = 1 UNION SELECT id FROM customers WHERE id < 9 EXCEPT SELECT customer_id FROM invoices WHERE total > 44 ORDER BY 1;
SELECT day::date, count(i.id) FROM generate_series(TIMESTAMP '2025-12-30', '2026-01-04', '1 day') day LEFT JOIN invoices i ON i.issued = day GROUP BY 1 ORDER BY 1;
SELECT top.*, (SELECT count(*) FROM lines WHERE invoice_id = top.id) FROM (SELECT id FROM invoices ORDER BY total DESC, id LIMIT 30) top;
SELECT kind, stddev(amount), var_pop(position), variance(DISTINCT position), sum(amount / position) FROM lines GROUP BY 1 ORDER BY 1;
SELECT position, sum(amount::float8) FROM lines GROUP BY 1 ORDER BY 1;
SELECT invoice_id, position FROM lines ORDER BY amount, booked DESC, 1, 2 LIMIT 25;
SELECT id FROM invoices ORDER BY customer_id DESC, id LIMIT 25
