// Each SCHEMA_VERSION changes the check constraint, for which drizzle-kit rebuilds the table, and the
// column terms, for which it generates ALTER COLUMN.
import { sql } from "drizzle-orm";
import { check, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

const version = process.env.SCHEMA_VERSION ?? "1";

export const accounts = sqliteTable("drizzle_accounts", {
  id: integer().primaryKey({ autoIncrement: true }),
  name: text().notNull().unique(),
}, () => [check(`min_length_${version}`, sql.raw(`length(name) > ${version}`))]);

export const invoices = sqliteTable("drizzle_invoices", {
  accountId: integer("account_id").notNull().references(() => accounts.id, { onDelete: "cascade" }),
  terms: version === "1" ? integer().default(1) : integer().notNull().default(Number(version)),
});
