import assert from "node:assert/strict";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { Kysely, Migrator } from "kysely";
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

await checkTransactions(
  (body) => database.transaction().execute((transaction) =>
    body(async (name) => (await transaction.insertInto("kysely_accounts").values({ name }).executeTakeFirst()).insertId)),
  () => database.selectFrom("kysely_accounts").selectAll().execute());
await database.destroy();
