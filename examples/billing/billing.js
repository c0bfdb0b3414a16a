// Migrates the schema, then invoices a customer and records payments.
import { setTimeout } from "node:timers/promises";
import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { customers, ledgerEntries } from "./schema.js";

const { DATABASE_URL = "http://127.0.0.1:4001", DATABASE_TOKEN } = process.env;
const database = drizzle({ connection: { url: DATABASE_URL, authToken: DATABASE_TOKEN } });

// After these codes the transaction has changed nothing. OUTCOME_UNKNOWN is not among them.
const RETRYABLE_CODES = ["SQLITE_BUSY", "STREAM_EXPIRED", "UNAVAILABLE", "OVERLOADED"];
const MAX_ATTEMPT_COUNT = 10;

// Drizzle wraps the error of a statement, but not that of a commit.
function getErrorCode(error) {
  return error.code ?? error.cause?.code;
}

// Runs body again after a conflict with another transaction or a change of leader.
async function runTransaction(body) {
  for (let attemptCount = 1; ; attemptCount++) {
    try {
      return await database.transaction(body);
    } catch (error) {
      if (attemptCount === MAX_ATTEMPT_COUNT || !RETRYABLE_CODES.includes(getErrorCode(error))) throw error;
      await setTimeout(Math.random() * 5 * 2 ** attemptCount);
    }
  }
}

function formatCents(cents) {
  return (cents / 100).toFixed(2);
}

async function postEntry(customerId, amountCents, description) {
  const entry = await runTransaction(async (transaction) => {
    const [inserted] = await transaction.insert(ledgerEntries).values({ customerId, amountCents, description }).returning();
    await transaction.update(customers).set({ balanceCents: sql`${customers.balanceCents} + ${amountCents}` }).where(eq(customers.id, customerId));
    return inserted;
  });
  console.log(`Entry ${entry.id}: ${description}, ${formatCents(amountCents)}`);
}

await migrate(database, { migrationsFolder: `${import.meta.dirname}/migrations` });

const name = "Nordic Timber";
await database.insert(customers).values({ name }).onConflictDoNothing();
const fetchCustomer = () => database.select().from(customers).where(eq(customers.name, name)).get();
const { id } = await fetchCustomer();

await postEntry(id, 125_000, "Freight from Oslo to Busan");
await postEntry(id, -40_000, "Bank transfer");
try {
  await postEntry(id, -99_999_999_00, "Mistyped bank transfer");
} catch (error) {
  if (getErrorCode(error) !== "SQLITE_CONSTRAINT") throw error;
  console.log("An overpayment was rolled back");
}
console.log(`Balance: ${formatCents((await fetchCustomer()).balanceCents)}`);
