import assert from "node:assert/strict";

export const MARKUP = `<img src=x onerror="document.title='injected'">`;
const ENDLESS_SERIES = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i FROM n)";

async function startQuery(page, sql) {
  await page.locator("#sql").fill(sql);
  await page.locator("#sql").press("Control+Enter");
}

async function readResult(page) {
  await page.locator("#cancel").waitFor({ state: "hidden" });
  return { summary: await page.locator("#query-summary").textContent(), cells: await page.locator("#query-result :is(th, td)").allTextContents() };
}

export async function runQuery(page, sql) {
  await startQuery(page, sql);
  return readResult(page);
}

export async function expectNoteCount(page, expected) {
  assert.deepEqual((await runQuery(page, "SELECT count(*) AS n FROM notes")).cells, ["n", String(expected)]);
}

async function checkResults(page) {
  assert.match((await runQuery(page, "CREATE TABLE notes (body); INSERT INTO notes VALUES (1), (2)")).summary, /^0 rows changed; 2 rows changed in/);
  assert.match((await runQuery(page, "BEGIN; UPDATE notes SET body = ';'; CREATE INDEX bodies ON notes (body); DELETE FROM notes WHERE false; COMMIT")).summary,
    /^0 rows changed; 2 rows changed(; 0 rows changed){3} in/);
  assert.match((await runQuery(page, "DELETE FROM notes; SELECT absent")).summary, /^Statement 2 failed, so nothing was changed/);
  assert.match((await runQuery(page, "BEGIN; DELETE FROM notes; ROLLBACK;")).summary, /^nothing was run: .*ROLLBACK/);
  await expectNoteCount(page, 2);
  const { cells } = await runQuery(page, `SELECT '${MARKUP.replaceAll("'", "''")}' AS [${MARKUP}], 9007199254740993 AS a, x'cafe' AS b, NULL AS c`);
  assert.deepEqual(cells, [MARKUP, "a", "b", "c", MARKUP, "9007199254740993", "x'cafe'", "NULL"]);
  assert.equal((await runQuery(page, `SELECT * FROM [${MARKUP}]`)).summary, `no such table: ${MARKUP}`);
  assert.match((await runQuery(page, `${ENDLESS_SERIES} SELECT hex(zeroblob(5000)) FROM n`)).summary, /exceeds the console's limit of 8 MiB$/);
}

async function checkWriteRunsOnce(page) {
  await page.locator("#sql").fill("INSERT INTO notes VALUES ('double click')");
  await page.locator("#run").click();
  await readResult(page);
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  await readResult(page);
  await expectNoteCount(page, 3);

  await page.route("**/db/request?*", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  const sql = "INSERT INTO notes VALUES ('lost answer')";
  assert.match((await runQuery(page, sql)).summary, /may have committed/);
  assert.match((await runQuery(page, sql)).summary, /^1 row changed/);
  await expectNoteCount(page, 4);

  await page.route("**/db/request?*", (route) => route.fetch().then(() => route.abort()), { times: 1 });
  assert.match((await runQuery(page, "INSERT INTO notes VALUES ('edited')")).summary, /may have committed/);
  await runQuery(page, "DELETE FROM notes WHERE body = 'update'");
  await runQuery(page, "insert into notes values ('edited');\n");
  assert.match((await runQuery(page, "DELETE FROM notes WHERE body = 'edited'")).summary, /^1 row changed/);
}

async function checkCancellation(page) {
  const runningRow = page.locator("#running tr", { hasText: "count(*) FROM n" });
  for (const button of [page.locator("#cancel"), runningRow.getByRole("button")]) {
    await startQuery(page, `${ENDLESS_SERIES} SELECT count(*) FROM n`);
    await runningRow.getByText(/\d s$/).waitFor(); // It has run long enough to be slow.
    await button.click();
    assert.match((await readResult(page)).summary, /^Canceled$/);
    await runningRow.waitFor({ state: "detached" });
  }
  await page.locator("#slow tr", { hasText: "count(*) FROM n" }).nth(1).waitFor();
}

async function checkJobCancellation(page) {
  await startQuery(page, `INSERT INTO notes ${ENDLESS_SERIES} SELECT max(i) FROM n`);
  const jobRow = page.locator("#jobs tr", { hasText: "INSERT INTO notes" });
  await jobRow.getByRole("button").click();
  assert.match((await readResult(page)).summary, /cancel/i);
  await jobRow.locator(".badge", { hasText: "canceled" }).waitFor();
}

async function checkTableList(page) {
  await runQuery(page, `CREATE TABLE [${MARKUP}] AS SELECT 7 AS a`);
  await page.locator("#sql").fill("DELETE FROM notes");
  await page.locator("#tables").getByRole("button", { name: MARKUP }).click();
  assert.equal(await page.locator("#sql").inputValue(), "DELETE FROM notes");
  assert.deepEqual((await readResult(page)).cells, ["a", "7"]);
}

async function checkFailedTableListIsRetried(page) {
  const note = page.locator("section", { has: page.locator("#tables") }).locator(".note");
  await page.route("**/db/query?*", (route) => route.abort());
  await page.locator("#refresh-tables").click();
  await note.getByText("out of date").waitFor();
  await page.unrouteAll({ behavior: "wait" });
  await note.getByText("out of date").waitFor({ state: "detached" });
  assert.match(await page.locator("#tables-time").textContent(), /^as of /);
}

async function checkJobOfAnotherClient(page) {
  await fetch(new URL("/db/execute", page.url()), { method: "POST", body: '["CREATE TABLE elsewhere (a NOT NULL); INSERT INTO elsewhere VALUES (1)"]' });
  for (const [assignment, outcome] of [["a = a", "done"], ["a = nullif(a, a)", "failed"]]) {
    await fetch(new URL("/db/execute?batched", page.url()), { method: "POST", body: JSON.stringify([`UPDATE elsewhere SET ${assignment}`]) });
    await page.locator("#jobs tr", { hasText: assignment }).locator(".badge", { hasText: outcome }).waitFor();
  }
  await page.locator("#tables").getByText("elsewhere").waitFor();
}

export const QUERY_BOX_CHECKS = [checkResults, checkWriteRunsOnce, checkTableList];
export const ACTIVITY_CHECKS = [checkCancellation, checkJobCancellation, checkJobOfAnotherClient, checkFailedTableListIsRetried];
