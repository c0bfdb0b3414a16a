import assert from "node:assert/strict";
import LibsqlClient from "@libsql/knex-libsql";
import knex from "knex";
import { checkTransactions, url } from "./scenario.js";

const validate = (connection) => new Promise((resolve) => connection.get("SELECT 1", (error) => resolve(!error)));
const database = knex({ client: LibsqlClient, connection: { filename: url }, useNullAsDefault: true, pool: { validate } });
assert.equal((await database.raw("SELECT value FROM generate_series(1, 5000)")).length, 5000);
const migrations = {
  async "1_create"(transaction) {
    await transaction.schema.createTable("knex_accounts", (table) => [table.increments(), table.string("name").unique()]);
    await transaction.schema.createTable("knex_invoices", (table) => table.integer("account_id").references("knex_accounts.id").onDelete("CASCADE"));
    const [accountID] = await transaction("knex_accounts").insert({ name: "Maersk" });
    await transaction("knex_invoices").insert({ account_id: accountID });
  },
  // Knex rebuilds the table for this change.
  "2_require_name": ({ schema }) => schema.alterTable("knex_accounts", (table) => table.string("name").notNullable().alter()),
};
await database.migrate.latest({
  migrationSource: {
    getMigrations: async () => Object.keys(migrations),
    getMigrationName: (name) => name,
    getMigration: async (name) => ({ up: migrations[name], down: assert.fail }),
  },
});
assert.equal((await database("knex_accounts").columnInfo("name")).nullable, false);
assert.deepEqual(await database("knex_invoices").pluck("account_id"), [1]);

// This table gets a typing marker.
await database.raw("CREATE TABLE knex_payments (id INTEGER PRIMARY KEY, due DATE, note TEXT)");
await database("knex_payments").insert({ id: 1001, due: "soon" });
await database.schema.alterTable("knex_payments", (table) => table.dropColumn("note"));
assert.deepEqual(await database("knex_payments").select(), [{ id: 1001, due: "soon" }]);

await database.raw(`CREATE TABLE knex_amounts (/* quorate_typed */ id INTEGER PRIMARY KEY, net NUMERIC, note TEXT, at TIMESTAMPTZ,
  CHECK (/* quorate_time_zone */ pg_to_date(at) > '2026-01-01'))`);
await database.with("unused", database.raw("select 1")).insert([{ id: 1, net: 50 }, { id: 2 }]).into("knex_amounts");
await database.schema.alterTable("knex_amounts", (table) => table.dropColumn("note"));
assert.deepEqual(await database.raw("SELECT net * 19 / 100 AS vat FROM knex_amounts ORDER BY id"), [{ vat: 9.5 }, { vat: null }]);
assert.match((await database("sqlite_schema").where({ name: "knex_amounts" }).first()).sql, /CHECK \(\/\* quorate_time_zone \*\/ pg_to_date/);

await checkTransactions(
  (body) => database.transaction((transaction) => body(async (name) => (await transaction("knex_accounts").insert({ name }))[0])),
  () => database("knex_accounts").select());
await database.destroy();
