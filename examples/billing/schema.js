// After a change here, `npm run generate` writes the next migration.
import { sql } from "drizzle-orm";
import { check, index, integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

export const customers = sqliteTable("customers", {
  id: integer().primaryKey(),
  name: text().notNull().unique(),
  balanceCents: integer("balance_cents").notNull().default(0),
}, () => [check("no_overpayment", sql`balance_cents >= 0`)]);

// An invoice has a positive amount, and a payment a negative one.
export const ledgerEntries = sqliteTable("ledger_entries", {
  id: integer().primaryKey(),
  customerId: integer("customer_id").notNull().references(() => customers.id),
  amountCents: integer("amount_cents").notNull(),
  description: text().notNull(),
  createdAt: text("created_at").notNull().default(sql`CURRENT_TIMESTAMP`),
}, (table) => [index("ledger_entries_by_customer").on(table.customerId)]);
