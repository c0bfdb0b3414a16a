// Checks the texts of the console on a minimal DOM. See console_test.go.
import assert from "node:assert/strict";
import test from "node:test";
import { refreshJobs, renderRunningQueries } from "./activity.js";
import { formatLatency } from "./charts.js";
import { runQuery } from "./query.js";

globalThis.Node = class {
  childNodes = [];
  dataset = {};
  classList = { toggle() {} };
  append(...children) { this.childNodes.push(...children); }
  replaceChildren(...children) { this.childNodes = children; }
  insertBefore(child) { this.append(child); }
  closest() { return this; }
  querySelector(selector) { return document.getElementById(selector); }
  toString() { return this.data ?? this.childNodes.join("|"); }
};
globalThis.Text = class extends Node {
  constructor(data) { super().data = data; }
};
const elements = {};
globalThis.document = { createElement: () => new Node(), getElementById: (id) => (elements[id] ??= new Node()) };

// Runs sql against a node that answers with results, and returns the summary line.
async function runWithResults(sql, ...results) {
  globalThis.fetch = async () => Response.json({ results });
  await runQuery(sql);
  return elements["query-summary"].textContent;
}

test("a failed commit names no statement", async () => {
  const runWithError = (message) => runWithResults("DELETE FROM t; SELECT 1", {}, { error_v2: { class: "sql", message } });
  assert.equal(await runWithError("COMMIT failed: FOREIGN KEY"), "COMMIT failed: FOREIGN KEY");
  assert.equal(await runWithError("no such table"), "Statement 2 failed, so nothing was changed: no such table");
});

test("only a write may have committed", async () => {
  const result = { error_v2: { class: "outcome_unknown", message: "lost" } };
  assert.equal(await runWithResults("DELETE FROM u", result), "lost. The write may have committed.");
  assert.equal(await runWithResults("SELECT replace(a, 'insert', '') FROM u", result), "lost");
});

test("text differs from NULL and from a blob", async () => {
  await runWithResults("SELECT a FROM t", { columns: ["a"], values: [[null], ["NULL"], [["blob", "AQ=="]], ["x'01'"], ["'NULL'"], ["null and void"]] });
  assert.equal(`${elements["query-result"]}`, "a|NULL|'NULL'|x'01'|'x''01'''|'''NULL'''|null and void");
});

test("a statement panel gives the error of a member", () => {
  assert.equal(renderRunningQueries({ node_errors: { n2: "no quorum" } }), "no entries of n2 (no quorum)");
});

test("the jobs panel says whose ended jobs it lists", async () => {
  globalThis.fetch = async () => Response.json([]);
  assert.equal(await refreshJobs(), undefined);
  assert.match(`${elements[".note"]}`, /current leader/);
});

test("the last latency bucket has no upper bound", () => {
  assert.equal(formatLatency(30_000), "> 19,000");
  assert.equal(formatLatency(12), "≤ 12");
});
