// Tests the console of the node at NODE_URL in the browser at CHROMIUM_PATH.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { chromium } from "playwright-core";
import { ACCESSIBILITY_CHECKS } from "./accessibility.js";
import { FAULT_CHECKS } from "./faults.js";
import { HEALTH_CHECKS } from "./health.js";
import { ACTIVITY_CHECKS, expectNoteCount, MARKUP, QUERY_BOX_CHECKS } from "./query-box.js";

const { NODE_URL, CHROMIUM_PATH, ADMIN_PASSWORD } = process.env;

async function signIn(page, password) {
  await page.getByLabel("Password").fill(password);
  await page.getByRole("button", { name: "Sign in" }).click();
}

async function checkSignIn(page) {
  let attemptCount = 0;
  page.on("request", (request) => (attemptCount += "authorization" in request.headers()));
  await signIn(page, "wrong password");
  await page.getByText("Sign-in failed").waitFor();
  await page.waitForTimeout(1000); // Two polling intervals.
  assert.deepEqual([attemptCount, await page.locator("#dashboard").isVisible(), await page.getByLabel("Password").inputValue()], [1, false, ""]);
  await signIn(page, ADMIN_PASSWORD);
  await page.locator("#dashboard").waitFor();
  assert.deepEqual(await page.evaluate(() => [localStorage.length, sessionStorage.length, document.cookie, location.search]), [0, 0, "", ""]);
}

async function checkDashboard(page) {
  await page.locator("#members .badge", { hasText: "leader" }).waitFor();
  await page.locator("#timeline li").nth(2).waitFor();
  assert.equal(await page.locator("#members tr").count(), ADMIN_PASSWORD ? 3 : 5);
  await page.locator("#traffic-source", { hasText: ADMIN_PASSWORD ? "3 nodes" : "5 nodes" }).waitFor();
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
  await expectNoteCount(page, 4);
}

async function checkSignOut(page) {
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Password").waitFor();
  assert.equal(await page.locator("td").count(), 0);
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
  page.on("dialog", (dialog) => dialog.accept());
  await page.goto(NODE_URL);
  if (ADMIN_PASSWORD) await checkSignIn(page);
  for (const check of [checkDashboard, ...QUERY_BOX_CHECKS, checkLearnerProgress, checkOtherOrigin]) await check(page);
  for (const check of ADMIN_PASSWORD ? [checkSignOut] : [...ACTIVITY_CHECKS, ...ACCESSIBILITY_CHECKS, ...HEALTH_CHECKS, ...FAULT_CHECKS]) await check(page);
  assert.deepEqual(problems, []);
  await assert.rejects(page.evaluate((markup) => (document.body.innerHTML = markup), MARKUP), /TrustedHTML/);
} finally {
  await browser.close();
}
