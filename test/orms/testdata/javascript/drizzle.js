import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { relative } from "node:path";
import { promisify } from "node:util";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { accounts, invoices } from "./drizzle-schema.js";
import { checkTransactions, url } from "./scenario.js";

// drizzle-kit accepts only relative paths.
const migrationsDirectory = relative(".", `${tmpdir()}/migrations`);
const pullDirectory = relative(".", `${tmpdir()}/pull`);

// drizzle-kit exits with status 0 after some errors, so the effect of each command is checked.
async function runKit(command, schemaVersion, outputDirectory = migrationsDirectory) {
  const env = { ...process.env, SCHEMA_VERSION: schemaVersion, OUTPUT_DIRECTORY: outputDirectory };
  const { stdout, stderr } = await promisify(execFile)("node_modules/.bin/drizzle-kit", [command], { env });
  console.log(command, stdout.slice(-1000), stderr);
  return stdout + stderr;
}

const database = drizzle(url);

async function expectVersion(version) {
  const { sql } = await database.get("SELECT sql FROM sqlite_schema WHERE name = 'drizzle_accounts'");
  assert.match(sql, new RegExp(`min_length_${version}`));
  assert.deepEqual(await database.select({ terms: invoices.terms }).from(invoices), [{ terms: 1 }]);
  const terms = await database.get("SELECT * FROM pragma_table_info('drizzle_invoices') WHERE name = 'terms'");
  assert.deepEqual([terms.notnull, terms.dflt_value], [1, String(version)]);
}

await database.run("DROP TABLE IF EXISTS __drizzle_migrations"); // It holds the history of the billing example.
await runKit("generate", 1);
await migrate(database, { migrationsFolder: migrationsDirectory });
const [account] = await database.insert(accounts).values({ name: "Maersk" }).returning();
await database.insert(invoices).values({ accountId: account.id });
await runKit("generate", 2);
await runKit("migrate", 2);
await expectVersion(2);
await runKit("push", 3);
await expectVersion(3);
await runKit("pull", 3, pullDirectory);
assert.match(readFileSync(`${pullDirectory}/schema.ts`, "utf8"), /references\(\(\) => drizzleAccounts.id, { onDelete: "cascade" }/);

// drizzle-kit writes no typing marker, so its rebuild of a typed table changes nothing.
await database.run("ALTER TABLE drizzle_accounts ADD CONSTRAINT quorate_typed CHECK (1)");
const readSchema = () => database.all("SELECT sql FROM sqlite_schema WHERE name LIKE '%drizzle%'");
const typedSchema = await readSchema();
assert.match(await runKit("push", 4), /would make the typed table/);
await runKit("generate", 4);
await assert.rejects(migrate(database, { migrationsFolder: migrationsDirectory }), /would make the typed table/);
assert.deepEqual(await readSchema(), typedSchema);
assert.deepEqual(await database.select().from(accounts), [account]);
await database.run("ALTER TABLE drizzle_accounts DROP CONSTRAINT quorate_typed");

await checkTransactions(
  (body) => database.transaction((transaction) => body(async (name) => (await transaction.insert(accounts).values({ name }).returning())[0].id)),
  () => database.select().from(accounts));
