\startpipeline
SELECT set_config('quorate.idempotency_key', :track_key, true)\;
UPDATE shipments SET status = status + 1, updated_at = :number WHERE id = :id\;
INSERT INTO shipment_events (shipment_id, status, location, created_at) VALUES (:id, :number, 'Hamburg', :number);
\endpipeline

BEGIN;
SELECT set_config('quorate.idempotency_key', :bill_key, true);
INSERT INTO invoices (account_id, shipment_id, amount_cents, created_at) VALUES (:id, :id, 100, :number);
UPDATE accounts SET balance_cents = balance_cents + 100 WHERE id = :id;
COMMIT;

SELECT * FROM shipments WHERE id = :id \gset shipment_
SELECT max(status) AS status FROM (SELECT * FROM shipment_events WHERE shipment_id = :id ORDER BY id DESC LIMIT 10) \gset event_
SELECT balance_cents FROM accounts WHERE id = :id \gset
\shell echo result :shipment_status :event_status :balance_cents
