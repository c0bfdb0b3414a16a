// Runs transactions on the pool of docs/drivers.md. See replacement_test.go.
const { setTimeout: sleep } = require("node:timers/promises");
const { Pool } = require("pg");

const pool = new Pool({
  host: process.env.LOAD_BALANCER, port: 4003, database: "quorate", user: "quorate", password: process.env.PASSWORD,
  ssl: { host: process.env.LOAD_BALANCER }, connectionTimeoutMillis: 10000, query_timeout: 10000, maxLifetimeSeconds: 300,
});
pool.on("error", () => {});
pool.on("connect", (client) => {
  client.on("error", () => {}); // The query fails too. Without a listener, the event ends the process.
  client.connection.on("parameterStatus", ({ parameterName }) => (client.isDraining ||= parameterName === "quorate.draining"));
});
pool.on("release", (error, client) => client.isDraining && client.end());

async function runTransaction(name) {
  const client = await pool.connect();
  try {
    await client.query("BEGIN");
    for (let count = 0; count < 2; count++) {
      await client.query("INSERT INTO entries VALUES ($1)", [name]);
      await sleep(50);
    }
    await client.query("COMMIT");
    client.release();
  } catch (error) {
    client.release(error);
    throw error;
  }
  await pool.query("SELECT count(*) FROM entries WHERE worker = $1", [name]);
}

async function runWorker(worker) {
  for (;;) {
    console.log(`${worker} ${await runTransaction(`node-postgres${worker}`).then(() => "ok", (error) => error.message)}`);
    await sleep(20);
  }
}

for (let worker = 0; worker < process.env.WORKER_COUNT; worker++) runWorker(worker);
