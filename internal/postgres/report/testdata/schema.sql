CREATE TYPE tier AS ENUM ('gold', 'basic');
CREATE TABLE customers (id integer PRIMARY KEY, name text NOT NULL, country char(12), tier tier, since date, terms interval);
CREATE TABLE invoices (id bigint PRIMARY KEY, customer_id integer, number text NOT NULL UNIQUE, issued date NOT NULL, note text, total numeric(12,2), rate float8);
CREATE TABLE lines (invoice_id bigint NOT NULL, position smallint NOT NULL, kind varchar(10), amount numeric, booked timestamptz, PRIMARY KEY (invoice_id, position));
CREATE INDEX ON invoices (customer_id, issued);
CREATE INDEX ON lines (booked);
INSERT INTO customers SELECT n, 'customer ' || n, nullif('C' || n % 7, 'C0'), (ARRAY['gold', 'basic', NULL])[n % 3 + 1]::tier,
  CASE WHEN n = 5 THEN 'infinity' ELSE DATE '2020-01-01' + n END, (ARRAY['1 month', '30 days', '-36 hours'])[n % 3 + 1]::interval FROM generate_series(1, 200) n;
INSERT INTO invoices SELECT (n - 50) * CASE WHEN n > 1990 THEN 1000000000000 ELSE 3 END, nullif(n * 37 % 211, 0), 'N-' || n * 7919 % 10007, DATE '2026-01-01' + n % 365,
  CASE WHEN n % 200 = 0 THEN repeat(md5(n::text), 300) WHEN n % 3 = 0 THEN repeat('x', n % 90) END, nullif(n * 131 % 5000 - 500, 24) / 100.0,
  CASE WHEN n = 77 THEN 'NaN' WHEN n = 78 THEN '-0' ELSE n % 17 / 10.0::float8 END FROM generate_series(1, 2000) n;
INSERT INTO lines SELECT id, n, (ARRAY['freight', 'fuel', '', NULL])[abs(id + n) % 4 + 1],
  CASE WHEN id = 300 THEN 1e30 WHEN id = 600 THEN 250000000000000000 WHEN id % 41 = 0 THEN NULL WHEN n = 2 THEN total * 0.125 ELSE total + n END,
  issued + n * INTERVAL '7 hours' FROM invoices, generate_series(1, 3) n WHERE id % 10 <> 1;
ALTER TABLE invoices ADD COLUMN state text DEFAULT 'open', ADD COLUMN fee numeric DEFAULT 1.50, ADD COLUMN batch integer;
UPDATE invoices SET state = 'paid', fee = 2, batch = id % 5 WHERE id % 4 = 0;
ALTER TABLE customers ADD COLUMN former text;
ALTER TABLE customers DROP COLUMN former;
DELETE FROM lines WHERE invoice_id BETWEEN 900 AND 1500
