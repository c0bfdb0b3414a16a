// Pauses nodes of the five-node cluster. PROCESS_IDS maps each node ID to its process ID.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";

const { NODE_URL, NODE_ID, PROCESS_IDS } = process.env;
const processIDs = JSON.parse(PROCESS_IDS);
const otherNodeIDs = Object.keys(processIDs).filter((nodeID) => nodeID !== NODE_ID);

async function runWhilePaused(page, nodeIDs, check) {
  for (const nodeID of nodeIDs) process.kill(processIDs[nodeID], "SIGSTOP");
  try {
    await check();
  } finally {
    for (const nodeID of nodeIDs) process.kill(processIDs[nodeID], "SIGCONT");
  }
  await page.locator("#alert").waitFor({ state: "hidden" });
}

async function expectInViewport(locator) {
  const { x, y, width, height } = await locator.boundingBox();
  const viewport = locator.page().viewportSize();
  assert.ok(x >= 0 && y >= 0 && x + width <= viewport.width && y + height <= viewport.height, `${locator} is at ${[x, y, width, height]}`);
}

async function checkSilentMember(page) {
  await page.setViewportSize({ width: 390, height: 900 });
  await page.evaluate(() => scrollTo(0, 0));
  await runWhilePaused(page, otherNodeIDs.slice(0, 1), async () => {
    await page.getByRole("alert").getByText(`Degraded: ${otherNodeIDs[0]} is unreachable.`).waitFor();
    await page.locator("#summary .amber", { hasText: "1 failure" }).waitFor();
    await expectInViewport(page.locator("#members tr", { has: page.locator(".badge.muted") }).getByText("unreachable").first());
  });
}

async function checkLostQuorum(page) {
  await runWhilePaused(page, otherNodeIDs.slice(0, 3), async () => {
    await page.getByRole("alert").getByText("Reads and writes are refused").waitFor();
    assert.equal((await fetch(`${NODE_URL}/db/execute`, { method: "POST", body: '["DELETE FROM notes WHERE false"]' })).status, 503);
    await page.locator("#throughput .legend", { hasText: /Writes0Errors(?!0$)/ }).waitFor();
    assert.equal(await page.locator("#members").getByText("replicating").count(), 0);
    await page.locator("#timeline .badge", { hasText: "no leader" }).first().waitFor();
  });
}

async function checkSilentOwnNode(page) {
  const initialSegmentCount = (await page.locator("#throughput path.blue").getAttribute("d")).match(/M/g).length;
  await page.evaluate(() => scrollTo(0, document.body.scrollHeight));
  await runWhilePaused(page, [NODE_ID], async () => {
    await expectInViewport(page.getByRole("alert").getByText(`${NODE_ID} has not answered since`));
    assert.equal(await page.locator("#summary").evaluate((summary) => getComputedStyle(summary).opacity), "0.4");
    await setTimeout(2000); // The pause must exceed the interval from which a chart has a gap.
  });
  await page.reload();
  await page.waitForFunction((count) => document.querySelector("#throughput path.blue")?.getAttribute("d").match(/M/g).length > count, initialSegmentCount);
}

export const FAULT_CHECKS = [checkSilentMember, checkLostQuorum, checkSilentOwnNode];
