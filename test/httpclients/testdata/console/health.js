// Amends the node's status with conditions that are brief or costly to cause.
import assert from "node:assert/strict";

async function runWithStatus(page, amendStatus, check) {
  await page.route("**/status", async (route) => {
    const status = await (await route.fetch()).json();
    amendStatus(status);
    await route.fulfill({ json: status });
  });
  await check();
  await page.unrouteAll({ behavior: "wait" });
}

const fillDisks = (members) => members.forEach((member) => (member.disk = { headroom_bytes: -1 }));

async function checkFullDisks(page) {
  for (const [selectMembers, expected] of [
    [(status) => status.members.filter((member) => member.node_id === status.leader), /Writes that enlarge the database are refused/],
    [(status) => status.members.filter((member) => member.node_id !== status.leader).slice(0, 1), /Degraded: .*The disk of \w+ is full/],
    [(status) => status.members.filter((member) => member.node_id !== status.leader).slice(0, 3), /Writes that enlarge the database are refused/],
  ]) {
    await runWithStatus(page, (status) => fillDisks(selectMembers(status)), () => page.getByRole("alert").getByText(expected).waitFor());
  }
}

async function checkStartingNode(page) {
  await runWithStatus(page, (status) => Object.assign(status, { uptime_seconds: 0.2, leader: "", failure_tolerance: -1, ready: false }), async () => {
    await page.locator("#summary").getByText("Starting").waitFor();
    assert.doesNotMatch(await page.locator("#alert, #summary, #members").allTextContents().then(String), /quorum|unreachable/);
  });
}

// A fake clock makes the time until the page is stale independent of the machine's load.
async function checkStalePageKeepsDiagnosis(original) {
  const page = await original.context().browser().newPage();
  page.setDefaultTimeout(120_000);
  await page.clock.install({ time: 0 });
  await page.clock.pauseAt(3_600_000);
  let answerCount = 0;
  await page.route("**/status", async (route) => {
    if (answerCount++ > 0) return;
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), uptime_seconds: 100, leader: "" } });
  });
  await page.goto(original.url());
  await page.getByRole("alert").getByText("Reads and writes are refused").waitFor();
  await page.clock.runFor(1500);
  assert.doesNotMatch(await page.getByRole("alert").textContent(), /has not answered/);
  await page.clock.runFor(500);
  assert.match(await page.getByRole("alert").textContent(), /^Reads and writes are refused.*has not answered since/s);
  await page.close();
}

async function checkOffScaleLatency(page) {
  await page.route("**/status/history?*", async (route) => {
    const history = await (await route.fetch()).json();
    for (const sample of history.samples) sample.reads.p99_ms = 0.02 * 1.5 ** 35; // The last bound of the node's histogram.
    await route.fulfill({ json: history });
  });
  await page.getByText("off the scale").waitFor();
  await page.unrouteAll({ behavior: "wait" });
}

export const HEALTH_CHECKS = [checkOffScaleLatency, checkFullDisks, checkStartingNode, checkStalePageKeepsDiagnosis];
