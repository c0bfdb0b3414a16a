// Runs transactions with the configuration of docs/drivers.md. See test/drivers/replacement_test.go.
import { setTimeout as sleep } from "node:timers/promises";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { sqliteTable, text } from "drizzle-orm/sqlite-core";

const database = drizzle({
  connection: {
    url: `https://${process.env.LOAD_BALANCER}:4001`,
    authToken: `quorate:${process.env.PASSWORD}`,
    fetch: (request) => fetch(request, { signal: AbortSignal.timeout(10000) }),
  },
});
const entries = sqliteTable("entries", { worker: text() });

async function runTransaction(name) {
  await database.transaction(async (transaction) => {
    for (let count = 0; count < 2; count++) {
      await transaction.insert(entries).values({ worker: name });
      await sleep(50);
    }
  });
  await database.$count(entries, eq(entries.worker, name));
}

async function runWorker(worker) {
  for (;;) {
    const outcome = await runTransaction(`drizzle${worker}`).then(() => "ok", (error) => JSON.stringify(`${error}: ${error.cause} ${error.cause?.cause}`));
    console.log(`${worker} ${outcome}`);
    await sleep(20);
  }
}

for (let worker = 0; worker < process.env.WORKER_COUNT; worker++) runWorker(worker);
