CREATE TABLE stock (sku text PRIMARY KEY, quantity integer NOT NULL CHECK (quantity >= 0), price numeric(8,2) DEFAULT 1.5, id serial, worth numeric GENERATED ALWAYS AS (quantity * price) STORED);
CREATE TABLE deliveries (sku text, change integer);
INSERT INTO stock (sku, quantity) VALUES ('a', 5), ('b', 1), ('c', 9), ('z', 0);
INSERT INTO deliveries VALUES ('a', 2), ('b', -1), ('d', 4), ('e', 0), (NULL, NULL);
MERGE INTO stock s USING deliveries d ON s.sku = d.sku
  WHEN MATCHED AND quantity + change = 0 THEN DELETE
  WHEN MATCHED THEN UPDATE SET quantity = quantity + change
  WHEN NOT MATCHED AND change > 0 THEN INSERT (sku, quantity) VALUES (d.sku, change)
  WHEN NOT MATCHED THEN DO NOTHING
  RETURNING merge_action(), *, old.quantity AS before, new.quantity AS after, old, new;
TABLE stock;
MERGE INTO stock s USING deliveries d ON s.sku = d.sku AND d.change > 2
  WHEN NOT MATCHED BY SOURCE AND quantity = 0 THEN DELETE
  WHEN NOT MATCHED BY SOURCE THEN UPDATE SET price = DEFAULT, quantity = quantity + 1
  RETURNING WITH (OLD AS o, NEW AS n) merge_action(), o.sku, n.worth, d.*, (SELECT count(*) FROM stock), (SELECT merge_action());
MERGE INTO stock s USING (VALUES ('a', 1), ('k', 2)) v (sku, n) ON s.sku = v.sku
  WHEN NOT MATCHED BY SOURCE AND s.sku > 'c' THEN DELETE
  WHEN MATCHED THEN UPDATE SET (quantity, price) = (n, n * 1.005)
  WHEN NOT MATCHED BY TARGET THEN INSERT VALUES (sku, n, DEFAULT) RETURNING s.*, v, merge_action() = 'INSERT';
TABLE stock;
-- parameters: a | 3
MERGE INTO stock USING (SELECT $1::text AS sku, $2::int AS n) v ON stock.sku = v.sku WHEN MATCHED THEN UPDATE SET quantity = n WHEN NOT MATCHED THEN INSERT VALUES (v.sku, n);
MERGE INTO stock USING deliveries d JOIN generate_series(1, 2) g ON g = d.change ON stock.sku = d.sku WHEN MATCHED THEN UPDATE SET quantity = g WHEN NOT MATCHED BY SOURCE THEN DO NOTHING;
MERGE INTO stock USING deliveries d LEFT JOIN generate_series(1, 2) g ON g = d.change ON stock.sku = d.sku WHEN NOT MATCHED BY SOURCE THEN UPDATE SET quantity = 3 RETURNING stock.sku, g;
WITH totals AS (SELECT sku, sum(change) AS total FROM deliveries GROUP BY 1)
  MERGE INTO stock USING totals USING_ ON USING_.sku = stock.sku WHEN MATCHED THEN UPDATE SET quantity = (SELECT sum(quantity) FROM stock) + total;
WITH merged AS (MERGE INTO stock USING deliveries d ON d.sku = stock.sku WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND change >= 0 THEN INSERT VALUES (d.sku, change) RETURNING merge_action() AS verb, stock.sku)
  SELECT verb, sku, (SELECT string_agg(sku, '' ORDER BY sku) FROM stock) FROM merged;
TABLE stock;
MERGE INTO stock a USING stock b ON a.sku = b.sku WHEN MATCHED THEN DO NOTHING;
MERGE INTO deliveries USING (SELECT) s ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES;

-- Errors.
MERGE INTO stock USING (VALUES ('c'), ('c')) v (sku) ON v.sku = stock.sku WHEN MATCHED THEN UPDATE SET quantity = 1;
MERGE INTO stock USING (VALUES ('c'), ('c')) v (sku) ON v.sku = stock.sku WHEN MATCHED THEN DELETE;
MERGE INTO stock USING (VALUES ('n'), ('n')) v (sku) ON v.sku = stock.sku WHEN NOT MATCHED THEN INSERT VALUES (sku, 1);
MERGE INTO stock USING (VALUES ('c')) v (sku) ON v.sku = stock.sku WHEN MATCHED THEN UPDATE SET quantity = -1;
MERGE INTO stock USING deliveries ON true WHEN MATCHED THEN DELETE WHEN MATCHED AND true THEN DELETE;
MERGE INTO stock USING stock ON true WHEN MATCHED THEN DELETE;
MERGE INTO stock USING deliveries ON true WHEN NOT MATCHED THEN INSERT VALUES (stock.sku);
MERGE INTO stock USING deliveries ON true WHEN NOT MATCHED BY SOURCE THEN UPDATE SET quantity = change;
MERGE INTO stock USING deliveries ON true WHEN MATCHED AND count(*) > 0 THEN DELETE;
MERGE INTO stock USING (SELECT stock.sku) s ON true WHEN MATCHED THEN DELETE;
SELECT merge_action();
TABLE stock;

-- Views, keys and triggers.
CREATE VIEW plenty AS SELECT sku AS name, quantity, quantity * 2 AS twice FROM stock WHERE quantity > 2;
MERGE INTO plenty USING (VALUES ('c'), ('q')) v (name) ON v.name = plenty.name
  WHEN MATCHED THEN UPDATE SET quantity = twice WHEN NOT MATCHED THEN INSERT VALUES (name, 7) WHEN NOT MATCHED BY SOURCE THEN DELETE RETURNING *;
TABLE stock;
CREATE TABLE nodes (id integer PRIMARY KEY, parent integer REFERENCES nodes);
MERGE INTO nodes USING (VALUES (1, 2), (2, NULL)) v (id, parent) ON v.id = nodes.id WHEN NOT MATCHED THEN INSERT VALUES (id, parent);
MERGE INTO nodes USING (VALUES (3, 4)) v (id, parent) ON v.id = nodes.id WHEN NOT MATCHED THEN INSERT VALUES (id, parent);
MERGE INTO nodes USING (VALUES (2)) v (id) ON v.id = nodes.id WHEN MATCHED THEN DELETE;
MERGE INTO nodes USING (VALUES (NULL::int)) v (id) ON false WHEN NOT MATCHED THEN INSERT VALUES (id);
CREATE TABLE events (id serial, event text);
CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO events (event) VALUES (concat_ws(' ', tg_when, tg_level, tg_op, old.id, new.id));
  RETURN CASE WHEN new.id = 9 THEN NULL ELSE coalesce(new, old) END;
END $$;
CREATE TRIGGER a BEFORE INSERT OR UPDATE OR DELETE ON nodes FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER b AFTER INSERT OR UPDATE OR DELETE ON nodes FOR EACH ROW EXECUTE FUNCTION log_event();
CREATE TRIGGER c BEFORE INSERT OR UPDATE OR DELETE ON nodes EXECUTE FUNCTION log_event();
CREATE TRIGGER d AFTER INSERT OR UPDATE OR DELETE ON nodes EXECUTE FUNCTION log_event();
MERGE INTO nodes USING (VALUES (1), (2), (3), (9)) v (id) ON v.id = nodes.id
  WHEN MATCHED AND v.id = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET parent = 2 WHEN NOT MATCHED THEN INSERT VALUES (id);
SELECT event FROM events ORDER BY id;
DO $$ DECLARE n integer := 5; BEGIN
  MERGE INTO stock USING (SELECT 'c' AS sku) v ON v.sku = stock.sku WHEN MATCHED THEN UPDATE SET quantity = n;
  ASSERT found;
END $$;
SELECT sku, quantity FROM stock;

-- A subquery with several plans reads merge_action().
CREATE TABLE labels (id integer PRIMARY KEY, action text, rank integer);
CREATE INDEX ON labels (action);
CREATE INDEX ON labels (rank);
INSERT INTO labels VALUES (1, 'INSERT', 1), (2, 'UPDATE', 1);
CREATE TABLE merged (id integer);
MERGE INTO merged USING (SELECT) s ON true WHEN NOT MATCHED THEN INSERT VALUES (1) RETURNING (SELECT id FROM labels WHERE action = merge_action() AND rank < 2);
