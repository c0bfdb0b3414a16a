import assert from "node:assert/strict";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { Kysely, Migrator, sql } from "kysely";
import { checkTransactions, url } from "./scenario.js";

const database = new Kysely({ dialect: new LibsqlDialect({ url }) });
const migrations = {
  "1_create": {
    up: ({ schema }) => schema.createTable("kysely_accounts").addColumn("id", "integer", (column) => column.primaryKey()).execute(),
  },
  "2_add_name": {
    async up({ schema }) {
      await schema.alterTable("kysely_accounts").addColumn("name", "text").execute();
      await schema.createIndex("kysely_names").unique().on("kysely_accounts").column("name").execute();
    },
  },
};
const { error, results } = await new Migrator({ db: database, provider: { getMigrations: async () => migrations } }).migrateToLatest();
assert.ifError(error);
assert.deepEqual(results.map((result) => result.status), ["Success", "Success"]);

const table = (await database.introspection.getTables()).find(({ name }) => name === "kysely_accounts");
assert.deepEqual(table.columns.map((column) => `${column.name} ${column.dataType}`), ["id INTEGER", "name TEXT"]);

await sql`CREATE TABLE kysely_invoices (/* quorate_typed */ id INTEGER PRIMARY KEY AUTOINCREMENT, net NUMERIC)`.execute(database);
const invoices = (await database.introspection.getTables()).find(({ name }) => name === "kysely_invoices");
assert.deepEqual(invoices.columns.map((column) => column.isAutoIncrementing), [true, false]);

// Kysely's migrations have no transaction, so a rebuild without the marker must fail at the drop.
await database.insertInto("kysely_invoices").values({ net: 50 }).execute();
await database.schema.createTable("kysely_invoices_new").addColumn("id", "integer").addColumn("net", "numeric").execute();
await sql`INSERT INTO kysely_invoices_new SELECT * FROM kysely_invoices`.execute(database);
await assert.rejects(database.schema.dropTable("kysely_invoices").execute(), /would make the typed table/);
assert.equal((await sql`SELECT net * 19 / 100 AS vat FROM kysely_invoices`.execute(database)).rows[0].vat, 9.5);

await checkTransactions(
  (body) => database.transaction().execute((transaction) =>
    body(async (name) => (await transaction.insertInto("kysely_accounts").values({ name }).executeTakeFirst()).insertId)),
  () => database.selectFrom("kysely_accounts").selectAll().execute());
await database.destroy();
