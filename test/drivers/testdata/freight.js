// Runs one iteration of the freight transactions with node-postgres for each input line.
const assert = require("node:assert/strict");
const readline = require("node:readline");
const pg = require("pg");

// node-postgres takes one host, so the application chooses among them.
async function connectToCluster(url) {
  const [, prefix, hosts, suffix] = url.match(/^(.*@)([^/]+)(.*)$/);
  for (const host of hosts.split(",")) {
    const client = new pg.Client(prefix + host + suffix.replace("verify-ca", "verify-full"));
    client.on("error", () => {});
    try {
      await client.connect();
    } catch (error) {
      if (error instanceof pg.DatabaseError) throw error;
      continue;
    }
    const { rows } = await client.query("SELECT pg_is_in_recovery() AS standby");
    if (rows[0].standby === url.endsWith("standby")) return client;
    await client.end();
  }
  throw new Error("no host matches target_session_attrs");
}

async function checkTypes(client) {
  const expected = ["9007199254740993", 0.1, "Köln", Buffer.from([0, 255]), true, new Date("2026-03-01T10:20:30.456Z"), "12.25"];
  await client.query("REPLACE INTO samples VALUES ($1, $2, $3, $4, $5, $6, $7)", expected);
  const { rows } = await client.query("SELECT * FROM samples WHERE id = $1 AND created = $2", [expected[0], expected[5]]);
  assert.deepEqual(Object.values(rows[0]), expected);
}

async function runIteration(client, id, number) {
  await client.query(`SET quorate.idempotency_key = 'track-${id}-${number}';
    UPDATE shipments SET status = status + 1, updated_at = ${number} WHERE id = ${id};
    INSERT INTO shipment_events (shipment_id, status, location, created_at) VALUES (${id}, ${number}, 'Hamburg', ${number})`);

  await client.query("BEGIN");
  await client.query("SELECT set_config('quorate.idempotency_key', $1, true)", [`bill-${id}-${number}`]);
  await client.query("INSERT INTO invoices (account_id, shipment_id, amount_cents, created_at) VALUES ($1, $1, 100, $2)", [id, number]);
  await client.query({ name: "bill", text: "UPDATE accounts SET balance_cents = balance_cents + $2 WHERE id = $1" }, [id, 100]);
  await client.query("COMMIT");

  const shipment = await client.query({ name: "shipment", text: "SELECT * FROM shipments WHERE id = $1" }, [id]);
  const events = await client.query({ text: "SELECT * FROM shipment_events WHERE shipment_id = $1 ORDER BY id DESC LIMIT $2", rows: 4 }, [id, 10]);
  const account = await client.query("SELECT balance_cents FROM accounts WHERE id = $1", [id]);
  assert.equal(events.rows.length, Math.min(number, 10));
  return `${shipment.rows[0].status} ${events.rows[0].status} ${account.rows[0].balance_cents}`;
}

async function main() {
  let client;
  for await (const line of readline.createInterface({ input: process.stdin })) {
    try {
      client ??= await connectToCluster(process.argv[2]);
      await checkTypes(client);
      console.log(await runIteration(client, ...line.split(" ").map(Number)));
    } catch (error) {
      if (error instanceof assert.AssertionError || error instanceof TypeError) throw error;
      console.log("error", error instanceof pg.DatabaseError ? error.code : "", JSON.stringify(error.message));
      client?.end();
      client = undefined;
    }
  }
  await client?.end();
}

main();
