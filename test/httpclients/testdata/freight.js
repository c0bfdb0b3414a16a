// Runs the freight transactions through the unmodified rqlite-js client against NODE_URL.
import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { text } from "node:stream/consumers";

const { BackupApiClient, DataApiClient, StatusApiClient } = createRequire(import.meta.url)("rqlite-js");
const ROUND_COUNT = 20;
const database = new DataApiClient(process.env.NODE_URL);

function getRows(results) {
  assert.equal(results.getFirstError(), undefined);
  return results.toArray();
}

const executeTransaction = (...statements) => database.execute(statements, { transaction: true });
const queryRows = async (...statement) => getRows(await database.query([statement]));

const backups = new BackupApiClient(process.env.NODE_URL);
const loaded = await backups.load(Buffer.from(`
  CREATE TABLE shipments (id INTEGER PRIMARY KEY, status INTEGER NOT NULL, origin TEXT NOT NULL);
  CREATE TABLE shipment_events (id INTEGER PRIMARY KEY, shipment_id BIGINT NOT NULL, status INTEGER NOT NULL, location TEXT NOT NULL);
  CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance_cents BIGINT NOT NULL);
  CREATE TABLE invoices (id INTEGER PRIMARY KEY, account_id BIGINT NOT NULL, amount_cents BIGINT NOT NULL);
  INSERT INTO accounts VALUES (1, 0);
  INSERT INTO shipments VALUES (7, 0, 'Köln');`));
assert.deepEqual(JSON.parse(await text(loaded)).results, [{ last_insert_id: 7, rows_affected: 1 }]);

for (let round = 1; round <= ROUND_COUNT; round++) {
  const transactions = await Promise.all([
    executeTransaction(
      ["UPDATE shipments SET status = ? WHERE id = ?", round, 7],
      ["INSERT INTO shipment_events (shipment_id, status, location) VALUES (?, ?, ?)", 7, round, "O'Hare"]),
    executeTransaction(
      ["INSERT INTO invoices (account_id, amount_cents) VALUES (1, :amount)", { amount: 1250 }],
      ["UPDATE accounts SET balance_cents = balance_cents + ? WHERE id = 1", 1250]),
  ]);
  transactions.forEach(getRows);
}
const failed = await executeTransaction("UPDATE accounts SET balance_cents = 0", "INSERT INTO invoices (account_id) VALUES (1)");
assert.equal(failed.getFirstError().message, "NOT NULL constraint failed: invoices.amount_cents");

assert.deepEqual(await queryRows("SELECT * FROM shipments WHERE id = ?", 7), [{ id: 7, status: ROUND_COUNT, origin: "Köln" }]);
assert.deepEqual(
  await queryRows("SELECT status, location FROM shipment_events WHERE shipment_id = ? ORDER BY id DESC LIMIT 10", 7),
  Array.from({ length: 10 }, (_, index) => ({ status: ROUND_COUNT - index, location: "O'Hare" })));
assert.deepEqual(getRows(await database.query("SELECT balance_cents FROM accounts WHERE id = 1")), [{ balance_cents: ROUND_COUNT * 1250 }]);

assert.match(await text(await backups.backup("sql")), /INSERT INTO "shipments" VALUES\(7,20,'Köln'\);/);
assert.match(await text(await backups.backup()), /^SQLite format 3/);
assert.equal((await new StatusApiClient(process.env.NODE_URL).status()).body.store.ready, true);
