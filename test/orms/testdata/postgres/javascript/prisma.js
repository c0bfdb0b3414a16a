import { execFileSync } from "node:child_process";
import { PrismaPg } from "@prisma/adapter-pg";
import { waitForWipe } from "./wipe.js";

// Prisma's schema engine is not part of its npm packages, so the migrations are SQL.
execFileSync("node_modules/.bin/prisma", ["generate"], { env: { ...process.env, PRISMA_SCHEMA_ENGINE_BINARY: "/bin/false", CHECKPOINT_DISABLE: "1" } });
const { PrismaClient } = await import("@prisma/client");
const prisma = new PrismaClient({ adapter: new PrismaPg({ connectionString: process.env.DATABASE_URL }), omit: { invoice: { status: true } } });

await prisma.$executeRaw`CREATE TABLE customers (id serial PRIMARY KEY, name text NOT NULL UNIQUE, details jsonb NOT NULL)`;
await prisma.$executeRaw`CREATE TABLE invoices (id serial PRIMARY KEY, customer_id int NOT NULL REFERENCES customers ON DELETE CASCADE, amount decimal(12, 2) NOT NULL)`;
const name = "Nordfracht";
await prisma.customer.create({ data: { name, details: { port: "Hamburg" }, invoices: { create: [{ amount: "100.10" }, { amount: "200.20" }] } } });
await prisma.customer.create({ data: { name, details: {} } }).catch((error) => console.log(error.code === "P2002" ? "duplicate refused" : error));
await prisma.customer.upsert({ where: { name }, create: { name, details: {} }, update: { details: { port: "Rotterdam" } } });

await prisma.$transaction(
  async (transaction) => {
    const [{ id }] = await transaction.$queryRaw`SELECT id FROM customers WHERE name = ${name} FOR UPDATE`;
    await transaction.invoice.create({ data: { customerId: id, amount: "300.30" } });
    await waitForWipe();
    await transaction.invoice.create({ data: { customerId: id, amount: "400.41" } });
  },
  { maxWait: 600_000, timeout: 600_000 },
);

await prisma.$executeRaw`CREATE TYPE "Status" AS ENUM ('open', 'paid')`;
await prisma.$executeRaw`ALTER TABLE invoices ADD status "Status" NOT NULL DEFAULT 'open'`;
await prisma.$executeRaw`CREATE INDEX ON invoices (status)`;
await prisma.invoice.updateMany({ where: { amount: { lt: 250 }, customer: { name: { startsWith: "nord", mode: "insensitive" } } }, data: { status: "paid" } });
const customer = await prisma.customer.findFirstOrThrow({ where: { details: { path: ["port"], string_contains: "dam" }, invoices: { some: { status: "paid" } } } });
const unpaid = await prisma.invoice.aggregate({ where: { status: "open" }, _sum: { amount: true } });
console.log(customer.details.port, unpaid._sum.amount.toFixed(2));
const columns = await prisma.$queryRaw`SELECT column_name::text FROM information_schema.columns WHERE table_name = 'invoices' ORDER BY 1`;
console.log(...columns.map((column) => column.column_name));
await prisma.$disconnect();
