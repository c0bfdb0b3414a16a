import knex from "knex";
import { waitForWipe } from "./wipe.js";

const migrations = {
  create: async (database) => {
    await database.schema.createTable("customers", (table) => {
      table.increments();
      table.string("name").notNullable().unique();
      table.jsonb("details").notNullable();
    });
    await database.schema.createTable("invoices", (table) => {
      table.increments();
      table.integer("customer_id").notNullable().references("customers.id").onDelete("CASCADE");
      table.decimal("amount", 12, 2).notNullable();
    });
  },
  status: (database) => database.schema.alterTable("invoices", (table) => table.enu("status", ["open", "paid"]).notNullable().defaultTo("open").index()),
};
const migrationSource = {
  getMigrations: async () => Object.keys(migrations),
  getMigrationName: (name) => name,
  getMigration: async (name) => ({ up: migrations[name], down: () => Promise.reject(new Error(`migration ${name} is irreversible`)) }),
};
const database = knex({ client: "pg", connection: process.env.DATABASE_URL, migrations: { migrationSource } });

await database.migrate.up();
const [{ id }] = await database("customers").insert({ name: "Nordfracht", details: { port: "Hamburg" } }).returning("id");
await database("invoices").insert(["100.10", "200.20"].map((amount) => ({ customer_id: id, amount })));
await database("customers").insert({ name: "Nordfracht", details: {} }).catch((error) => console.log(error.code === "23505" ? "duplicate refused" : error));
await database("customers").insert({ name: "Nordfracht", details: { port: "Rotterdam" } }).onConflict("name").merge();

await database.transaction(async (transaction) => {
  const customer = await transaction("customers").whereJsonPath("details", "$.port", "=", "Rotterdam").forUpdate().first();
  await transaction("invoices").insert({ customer_id: customer.id, amount: "300.30" });
  await waitForWipe();
  await transaction("invoices").insert({ customer_id: customer.id, amount: "400.41" });
});

await database.migrate.latest();
await database("invoices").where("amount", "<", 250).update({ status: "paid" });
const report = await database("customers").join("invoices", "customers.id", "customer_id").where({ status: "open" }).groupBy("customers.id").sum("amount").first("details");
console.log(report.details.port, report.sum);
console.log(...Object.keys(await database("invoices").columnInfo()).sort());
await database.destroy();
