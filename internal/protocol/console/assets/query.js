import { fetchText } from "./api.js";
import { createElement, formatCount, formatQuantity, getElement } from "./dom.js";

const MAX_ROW_COUNT = 1000;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.e+-]*/g;

// Returns each number as ["number", text], because JSON.parse rounds integers above 2^53.
const parseWithoutRounding = (text) =>
  JSON.parse(text.replace(STRING_OR_NUMBER, (token) => (token.startsWith('"') ? token : `["number","${token}"]`)));

export async function runQuery() {
  getElement("run").disabled = true;
  getElement("query-result").replaceChildren();
  showSummary("muted", "Running…");
  try {
    const startTime = performance.now();
    const body = JSON.stringify([getElement("sql").value]);
    const result = parseWithoutRounding(await fetchText("/db/request?exact&transaction", { method: "POST", body })).results.at(-1);
    if (result.error_v2) showError(result.error_v2.message, result.error_v2.class);
    else showResult(result, performance.now() - startTime);
  } catch (error) {
    showError(error.message, error.errorClass);
  }
  getElement("run").disabled = false;
}

function showSummary(className, textContent) {
  Object.assign(getElement("query-summary"), { className, textContent });
}

function showError(message, errorClass = "outcome_unknown") {
  showSummary("red", errorClass === "outcome_unknown" ? `${message}. If this was a write, it may have committed.` : message);
}

function showResult({ columns, values: rows = [], rows_affected: [, changedCount] = ["number", "0"] }, milliseconds) {
  const count = columns ? formatQuantity(rows.length, "row") : `${formatQuantity(Number(changedCount), "row")} changed`;
  const truncation = rows.length > MAX_ROW_COUNT ? `, first ${formatCount(MAX_ROW_COUNT)} shown` : "";
  showSummary("muted", `${count} in ${formatCount(milliseconds)} ms${truncation}`);
  if (!columns) return;
  const headings = columns.map((name, index) => createElement("th", rows[0]?.[index]?.[0] === "number" ? "number" : "", name));
  getElement("query-result").replaceChildren(
    createElement("thead", "", createElement("tr", "", ...headings)),
    createElement("tbody", "", ...rows.slice(0, MAX_ROW_COUNT).map((row) => createElement("tr", "", ...row.map(createValueCell)))));
}

function createValueCell(value) {
  if (value === null) return createElement("td", "muted", "NULL");
  if (!Array.isArray(value)) return createElement("td", "", value);
  const [tag, text] = value;
  if (tag === "number") return createElement("td", "number", text);
  const hexDigits = Array.from(atob(text), (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");
  return createElement("td", "muted", tag === "blob" ? `x'${hexDigits}'` : `CAST(x'${hexDigits}' AS TEXT)`);
}
