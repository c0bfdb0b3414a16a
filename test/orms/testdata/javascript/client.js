import assert from "node:assert/strict";
import { createClient } from "@libsql/client";
import { checkTransactions, url } from "./scenario.js";

const client = createClient({ url });
await client.executeMultiple(`
  CREATE TABLE client_accounts (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE client_invoices (account_id REFERENCES client_accounts ON DELETE CASCADE, document BLOB);`);
await client.batch([
  { sql: "INSERT INTO client_accounts (name) VALUES (:name)", args: { name: "Maersk" } },
  { sql: "INSERT INTO client_invoices VALUES (last_insert_rowid(), ?)", args: [Uint8Array.of(202, 254)] },
], "write");
await assert.rejects(client.batch(["DELETE FROM client_invoices", "INSERT INTO client_accounts (id) VALUES (1)"], "write"),
  { code: "SQLITE_CONSTRAINT", statementIndex: 1 });

await client.migrate([
  "CREATE TABLE client_new (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE)",
  "INSERT INTO client_new SELECT * FROM client_accounts",
  "DROP TABLE client_accounts",
  "ALTER TABLE client_new RENAME TO client_accounts",
]);
const [invoices, columns] = await client.batch(["SELECT * FROM client_invoices", "PRAGMA table_info(client_accounts)"], "read");
assert.deepEqual(invoices.rows.map((row) => [row.account_id, ...new Uint8Array(row.document)]), [[1, 202, 254]]);
assert.deepEqual(columns.rows.map((row) => [row.name, row.notnull]), [["id", 0], ["name", 1]]);

await checkTransactions(async (body) => {
  const transaction = await client.transaction("write");
  try {
    await body(async (name) => (await transaction.execute({ sql: "INSERT INTO client_accounts (name) VALUES (?)", args: [name] })).lastInsertRowid);
    await transaction.commit();
  } finally {
    transaction.close();
  }
}, async () => (await client.execute("SELECT * FROM client_accounts")).rows);
