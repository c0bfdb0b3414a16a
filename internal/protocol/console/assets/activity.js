import { fetchDocument, fetchText } from "./api.js";
import { createBadge, createButton, createCell, createElement, createRow, formatCount, formatSeconds, formatTime, renderRows, updateChildren } from "./dom.js";
import { refreshPanel } from "./panel.js";
import { markTablesOutdated } from "./tables.js";

// Returns the note of a panel that shows a report of all members.
function describeMissingEntries({ omitted, node_errors: nodeErrors = {} }) {
  const notes = Object.entries(nodeErrors).map(([nodeID, message]) => `no entries of ${nodeID} (${message})`);
  return [...notes, ...(omitted > 0 ? [`${formatCount(omitted)} more not shown`] : [])].join(", ");
}

const createClientCell = (query) => createCell([query.node_id, query.protocol, query.user, query.client_address].filter(Boolean).join(" · "), "muted");

const createCancelCell = (path, { id, sql }) => createCell(createButton("Cancel", { cancelPath: `${path}?id=${encodeURIComponent(id)}`, sql }));

export function renderRunningQueries(report) {
  renderRows("running", report.queries, (query) => createRow(query.id,
    createCancelCell("/cluster/queries", query), createCell(formatSeconds(query.seconds), "number"),
    createCell(query.sql, "sql"), createCell(query.waiting_for), createClientCell(query)));
  return describeMissingEntries(report);
}

export function renderSlowQueries(report) {
  renderRows("slow", report.queries, (query) => createRow(`${query.id} ${query.start_time}`,
    createCell(formatTime(query.start_time), "muted"), createCell(formatSeconds(query.seconds), "number"), createCell(query.sql, "sql"),
    query.error_class ? createCell(query.error_class, "number red") : createCell(formatCount(query.rows), "number"), createClientCell(query)));
  return describeMissingEntries(report);
}

function createProgressCell(job) {
  const details = [job.kind, ...(job.rows_affected ? [`${formatCount(job.rows_affected)} rows`] : [])];
  if (job.ended_at) {
    const [outcome, color] = { "": ["done", "green"], canceled: ["canceled", "amber"], outcome_unknown: ["outcome unknown", "amber"] }[job.error_class ?? ""] ?? ["failed", "red"];
    return createElement("td", "", createBadge(outcome, color), ` after ${formatSeconds((new Date(job.ended_at) - new Date(job.started_at)) / 1000)} · ${details.join(" · ")}`);
  }
  details.push(job.phase, ...(job.remaining_seconds ? [`${formatSeconds(job.remaining_seconds)} left`] : []));
  return createElement("td", "", Object.assign(createElement("progress", ""), { value: job.progress }), details.join(" · "));
}

let lastJobEnd;

export function refreshJobs() {
  return refreshPanel("jobs", "/cluster/jobs", async (runningJobs) => {
    const endedJobs = await fetchDocument("/cluster/jobs/ended");
    if (endedJobs[0]?.ended_at !== lastJobEnd) markTablesOutdated();
    lastJobEnd = endedJobs[0]?.ended_at;
    // A job that ends between the two requests is in both lists.
    const jobsByKey = new Map([...runningJobs, ...endedJobs].map((job) => [`${job.id} ${job.started_at}`, job]));
    renderRows("jobs", [...jobsByKey], ([key, job]) => createRow(key,
      job.kind === "cleanup" || job.ended_at ? createCell("") : createCancelCell("/cluster/jobs", job),
      createCell(formatTime(job.started_at), "muted"), createCell(job.sql, "sql"), createProgressCell(job)));
    return "running, or ended under the current leader";
  });
}

// The rows move at each refresh, so the confirmation names the statement that the click has hit.
export async function handleCancelClick({ target }) {
  const { cancelPath, sql } = target.dataset;
  const output = target.closest("section")?.querySelector("output");
  if (!cancelPath || !confirm(`Cancel this statement?\n\n${sql}`)) return;
  const failure = await fetchText(cancelPath, { method: "DELETE" }).then(() => "", (error) => `Not canceled: ${error.message}`);
  updateChildren(output, failure);
}
