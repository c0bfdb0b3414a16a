// Tests the console of the node at NODE_URL in the browser at CHROMIUM_PATH.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { chromium } from "playwright-core";

const { NODE_URL, CHROMIUM_PATH, ADMIN_PASSWORD } = process.env;
const MARKUP = `<img src=x onerror="document.title='injected'">`;

async function signIn(page, password) {
  await page.getByLabel("Password").fill(password);
  await page.getByRole("button", { name: "Sign in" }).click();
}

async function runQuery(page, sql) {
  await page.locator("#sql").fill(sql);
  await page.locator("#sql").press("Control+Enter");
  await page.locator("#run:enabled").waitFor();
  return { summary: await page.locator("#query-summary").textContent(), cells: await page.locator("#query-result :is(th, td)").allTextContents() };
}

async function checkDashboard(page) {
  await page.locator("#members .badge", { hasText: "leader" }).waitFor();
  await page.locator("#timeline li").nth(2).waitFor();
  assert.equal(await page.locator("#members tr").count(), ADMIN_PASSWORD ? 3 : 5);
  assert.equal(await page.locator("svg polyline").count(), 6);
}

async function checkQueryBox(page) {
  assert.match((await runQuery(page, "CREATE TABLE notes (body); INSERT INTO notes VALUES (1), (2)")).summary, /^2 rows changed/);
  const { cells } = await runQuery(page, `SELECT '${MARKUP.replaceAll("'", "''")}' AS [${MARKUP}], 9007199254740993 AS a, x'cafe' AS b, NULL AS c`);
  assert.deepEqual(cells, [MARKUP, "a", "b", "c", MARKUP, "9007199254740993", "x'cafe'", "NULL"]);
  assert.equal((await runQuery(page, `SELECT * FROM [${MARKUP}]`)).summary, `no such table: ${MARKUP}`);
  const endless = await runQuery(page, "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT hex(zeroblob(5000)) FROM n");
  assert.match(endless.summary, /exceeds the console's limit/);
}

// A real snapshot of this small database ends too soon to be observed, so the status is amended.
async function checkLearnerProgress(page) {
  await page.route("**/status", async (route) => {
    const status = await (await route.fetch()).json();
    const catchUp = { phase: "snapshot", completed: 1, total: 4, rate_per_second: 3 * 2 ** 20, seconds_left: 12 };
    status.members.push({ ...status.members[0], node_id: MARKUP, role: "learner", reachable: true, catch_up: catchUp });
    await route.fulfill({ json: status });
  });
  await page.locator("#members tr", { hasText: MARKUP }).getByText("snapshot · 3.0 MiB/s · 12 s left").waitFor();
  await page.unrouteAll({ behavior: "wait" });
}

async function checkOtherOrigin(page) {
  const server = createServer((_, response) => response.end("another site")).listen(0, "127.0.0.1").unref();
  await once(server, "listening");
  const otherPage = await page.context().newPage();
  await otherPage.goto(`http://127.0.0.1:${server.address().port}/`);
  // The promise resolves only if the browser has sent the request and received an answer.
  await otherPage.evaluate((url) => fetch(url, { method: "POST", mode: "no-cors", credentials: "include", body: "DELETE FROM notes" }), `${NODE_URL}/db/execute`);
  await otherPage.close();
  assert.deepEqual((await runQuery(page, "SELECT count(*) AS n FROM notes")).cells, ["n", "2"]);
}

const browser = await chromium.launch({ executablePath: CHROMIUM_PATH, args: ["--disable-gpu", "--disable-quic"] });
try {
  const context = await browser.newContext({ ignoreHTTPSErrors: true }); // The cluster has its own CA.
  context.setDefaultTimeout(120_000);
  const page = await context.newPage();
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Security Policy|Trusted/.test(message.text()) && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(NODE_URL) || problems.push(request.url()));
  await page.goto(NODE_URL);
  if (ADMIN_PASSWORD) {
    await signIn(page, "wrong password");
    await page.getByText("Sign-in failed").waitFor();
    await signIn(page, ADMIN_PASSWORD);
  }
  for (const check of [checkDashboard, checkQueryBox, checkLearnerProgress, checkOtherOrigin]) await check(page);
  assert.deepEqual(problems, []);
  await assert.rejects(page.evaluate((markup) => (document.body.innerHTML = markup), MARKUP), /TrustedHTML/);
} finally {
  await browser.close();
}
