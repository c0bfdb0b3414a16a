import { fetchText } from "./api.js";
import { createElement, formatCount, formatQuantity, getElement } from "./dom.js";
import { markTablesOutdated } from "./tables.js";

const MAX_ROW_COUNT = 1000;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.e+-]*/g;

// Returns each number as ["number", text], because JSON.parse rounds integers above 2^53.
const parseWithoutRounding = (text) =>
  JSON.parse(text.replace(STRING_OR_NUMBER, (token) => (token.startsWith('"') ? token : `["number","${token}"]`)));

// A script without these keywords only reads. A match may also be a name.
const WRITE_KEYWORD = /^(insert|update|delete|replace|create|drop|alter|pragma|vacuum|analyze|reindex)$/;
const SQL_TOKEN = /--.*|\/\*[^]*?\*\/|(?:'[^']*')+|(?:"[^"]*")+|`[^`]*`|\[[^\]]*\]|\w+|\S/g;
// Text of this form is shown in quotes, to distinguish it from NULL, a blob and other quoted text.
const NON_TEXT_LITERAL = /^(NULL|(x|CAST\(x)?'[^]*'( AS TEXT\))?)$/;
// The class "canceled" also covers timeouts, whose messages matter.
const CANCELLATION = /(context|was) canceled$/;

// runningQuery is the AbortController of the request in flight, or null.
let runningQuery = null;
// unconfirmedWrites maps the tokens of each write whose outcome is unknown to its { sql, key }.
const unconfirmedWrites = new Map();

// Returns the tokens of sql with words in lower case, without comments and semicolons.
const listTokens = (sql) => (sql.match(SQL_TOKEN) ?? [])
  .filter((token) => !/^(--|\/\*|;)/.test(token)).map((token) => (/^\w/.test(token) ? token.toLowerCase() : token));

export const cancelQuery = () => runningQuery?.abort(new Error("Canceled"));

// Run is not disabled, because a disabled button loses the focus.
function setRunningQuery(controller) {
  runningQuery = controller;
  getElement("run").ariaDisabled = controller !== null;
  getElement("cancel").hidden = controller === null;
}

// Shows the first rows of a table, and leaves the text in the query box.
export function handleTableClick({ target: { dataset: { tableName } } }) {
  if (tableName === undefined) return;
  getElement("query").scrollIntoView({ block: "nearest" });
  runQuery(`SELECT * FROM "${tableName.replaceAll('"', '""')}" LIMIT 100`, `Table ${tableName}: `);
}

export async function runQuery(sql, summaryPrefix = "") {
  if (runningQuery) return;
  setRunningQuery(new AbortController());
  getElement("query-result").replaceChildren();
  showSummary("muted", "Running…");
  const tokens = listTokens(sql);
  const mayWrite = tokens.some((token, index) => WRITE_KEYWORD.test(token) && tokens[index + 1] !== "(");
  const normalizedSQL = tokens.join(" ");
  // A retry sends the original text, because a key is valid only for the same request.
  const request = unconfirmedWrites.get(normalizedSQL) ?? { sql, key: await generateKey() };
  const isRetry = unconfirmedWrites.delete(normalizedSQL);
  try {
    await sendScript(request.sql, request.key, summaryPrefix);
    if (mayWrite) markTablesOutdated();
  } catch ({ message, errorClass = "outcome_unknown" }) {
    if (mayWrite && (errorClass === "outcome_unknown" || (isRetry && errorClass !== "sql"))) unconfirmedWrites.set(normalizedSQL, request);
    const reason = errorClass !== "sql" && CANCELLATION.test(message) ? "Canceled" : message;
    showSummary("red", unconfirmedWrites.has(normalizedSQL) ? `${reason}. The write may have committed.` : reason);
  }
  setRunningQuery(null);
}

// A timed key never runs twice. Its time is the node's, because the browser's clock may be far off. The header has whole seconds.
async function generateKey() {
  const text = crypto.getRandomValues(new Uint32Array(4)).join("-");
  const date = await fetch("/livez", { signal: runningQuery.signal }).then((response) => response.headers.get("Date"), () => null);
  return date ? `qk1-${Date.parse(date) + 2000}-${text}` : text;
}

async function sendScript(sql, key, summaryPrefix) {
  const startTime = performance.now();
  const options = { method: "POST", body: JSON.stringify([sql]), headers: { "Idempotency-Key": key }, signal: runningQuery.signal };
  const { results } = parseWithoutRounding(await fetchText("/db/request?exact&split", options));
  const failure = results.at(-1).error_v2;
  if (failure) {
    const prefix = results.length > 1 && failure.class !== "outcome_unknown" && !failure.message.startsWith("COMMIT failed")
      ? `Statement ${results.length} failed, so nothing was changed: ` : "";
    throw Object.assign(new Error(prefix + failure.message), { errorClass: failure.class });
  }
  showSummary("muted", `${summaryPrefix}${results.map(describeResult).join("; ")} in ${formatCount(performance.now() - startTime)} ms`);
  getElement("query-result").replaceChildren(...results.filter((result) => result.columns).map(createResultTable));
}

function showSummary(className, textContent) {
  Object.assign(getElement("query-summary"), { className, textContent });
}

function describeResult({ columns, values: rows = [], rows_affected: [, changedCount] = ["number", "0"] }) {
  if (!columns) return `${formatQuantity(Number(changedCount), "row")} changed`;
  return formatQuantity(rows.length, "row") + (rows.length > MAX_ROW_COUNT ? ` (first ${formatCount(MAX_ROW_COUNT)} shown)` : "");
}

function createResultTable({ columns, values: rows = [] }) {
  const headings = columns.map((name, index) => createElement("th", rows[0]?.[index]?.[0] === "number" ? "number" : "", name));
  return createElement("table", "",
    createElement("thead", "", createElement("tr", "", ...headings)),
    createElement("tbody", "", ...rows.slice(0, MAX_ROW_COUNT).map((row) => createElement("tr", "", ...row.map(createValueCell)))));
}

function createValueCell(value) {
  if (value === null) return createElement("td", "muted", "NULL");
  if (!Array.isArray(value)) return createElement("td", "", NON_TEXT_LITERAL.test(value) ? `'${value.replaceAll("'", "''")}'` : value);
  const [tag, text] = value;
  if (tag === "number") return createElement("td", "number", text);
  const hexDigits = Array.from(atob(text), (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");
  return createElement("td", "muted", tag === "blob" ? `x'${hexDigits}'` : `CAST(x'${hexDigits}' AS TEXT)`);
}
