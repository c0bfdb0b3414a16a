import { fetchText } from "./api.js";
import { createButton, createCell, createElement, createRow, formatCount, formatSeconds, formatTime, renderRows, updateChildren } from "./dom.js";

// Returns the note of a panel that shows a report of all members.
function describeMissingEntries({ omitted, node_errors: nodeErrors = {} }) {
  const notes = Object.keys(nodeErrors).map((nodeID) => `no answer from ${nodeID}`);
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

export function renderJobs(jobs) {
  renderRows("jobs", jobs, (job) => {
    const bar = Object.assign(createElement("progress", ""), { value: job.progress });
    const details = [job.kind, job.phase];
    if (job.rows_affected) details.push(`${formatCount(job.rows_affected)} rows`);
    if (job.remaining_seconds) details.push(`${formatSeconds(job.remaining_seconds)} left`);
    return createRow(job.id,
      job.kind === "cleanup" ? createCell("") : createCancelCell("/cluster/jobs", job),
      createCell(formatTime(job.started_at), "muted"), createCell(job.sql, "sql"), createElement("td", "", bar, details.join(" · ")));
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
