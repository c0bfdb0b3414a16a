import { handleCancelClick, refreshJobs, renderRunningQueries, renderSlowQueries } from "./activity.js";
import { fetchDocument, hasCredentials, setCredentials } from "./api.js";
import { addSamples, getLastSampleTime, renderCharts } from "./charts.js";
import { formatTime, getElement, updateChildren } from "./dom.js";
import { assessHealth, renderSummary } from "./health.js";
import { handleMembersBlur, renderMembers } from "./members.js";
import { refreshPanel } from "./panel.js";
import { cancelQuery, handleTableClick, runQuery } from "./query.js";
import { markTablesOutdated, refreshOutdatedTables } from "./tables.js";
import { setLeaderChanges, setMembershipEvents } from "./timeline.js";

const STALE_AFTER_MILLISECONDS = 1750;

const signInForm = getElement("sign-in");
const dashboard = getElement("dashboard");
let staleTimer;

// Polling pauses while the sign-in form is shown, so that a wrong password is not sent repeatedly.
async function repeatWhile(isEnabled, intervalMilliseconds, refresh) {
  for (;;) {
    if (isEnabled()) await refresh();
    await new Promise((resolve) => setTimeout(resolve, isEnabled() ? intervalMilliseconds : 100));
  }
}

function showAlert(message, color) {
  Object.assign(getElement("alert"), { hidden: message === "", className: color });
  updateChildren(getElement("alert"), message);
}

// The last diagnosis stays, because on a slow link the page is stale in every round.
function markPageStale(status, answerTime) {
  document.body.classList.add("stale");
  const warning = `${status.node_id} has not answered since ${formatTime(answerTime)}, so this page is out of date. Open another member's address.`;
  showAlert(`${assessHealth(status).message} ${warning}`.trim(), "red");
}

function handleStatus(status) {
  status.members ??= [];
  if (dashboard.hidden) markTablesOutdated();
  dashboard.hidden = false;
  getElement("sign-out").hidden = !hasCredentials();
  document.body.classList.remove("stale");
  clearTimeout(staleTimer);
  staleTimer = setTimeout(markPageStale, STALE_AFTER_MILLISECONDS, status, Date.now());
  const { message, color } = assessHealth(status);
  showAlert(message, color);
  renderSummary(status);
  renderMembers(status);
}

function handleStatusError(error) {
  const needsSignIn = error.errorClass === "unauthenticated" || (error.errorClass && hasCredentials() && dashboard.hidden);
  if (!needsSignIn) {
    if (dashboard.hidden) showAlert(`The node does not answer: ${error.message}`, "red"); // Otherwise staleTimer reports it.
    return;
  }
  clearTimeout(staleTimer);
  showAlert(hasCredentials() ? `Sign-in failed: ${error.message}` : "", "red");
  dashboard.hidden = true;
  signInForm.hidden = false;
  signInForm.elements.password.focus();
}

function handleHistory({ samples, leader_changes: leaderChanges }) {
  addSamples(samples);
  setLeaderChanges(leaderChanges);
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  setCredentials(signInForm.elements.user.value, signInForm.elements.password.value);
  signInForm.elements.password.value = "";
  signInForm.hidden = true;
});
getElement("sign-out").addEventListener("click", () => location.reload()); // It discards the credentials and all results.
getElement("query").addEventListener("submit", (event) => {
  event.preventDefault();
  runQuery(getElement("sql").value);
});
// A short write ends between the clicks of a double click, or before a held key repeats.
getElement("run").addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
getElement("run").addEventListener("keydown", (event) => event.key === "Enter" && event.repeat && event.preventDefault());
getElement("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) getElement("run").click();
});
getElement("cancel").addEventListener("click", cancelQuery);
getElement("refresh-tables").addEventListener("click", markTablesOutdated);
getElement("tables").addEventListener("click", handleTableClick);
getElement("members").addEventListener("focusout", handleMembersBlur);
getElement("period").addEventListener("change", renderCharts);
dashboard.addEventListener("click", handleCancelClick);
addEventListener("resize", renderCharts);

// A browser opens six connections to a host, so panels share a loop and leave two for the user's requests.
const isDashboardShown = () => !dashboard.hidden;
repeatWhile(() => signInForm.hidden, 500, async () => {
  await fetchDocument("/status").then(handleStatus, handleStatusError);
  if (isDashboardShown()) await refreshPanel("throughput", `/status/history?since=${getLastSampleTime()}`, handleHistory);
});
repeatWhile(isDashboardShown, 1000, async () => {
  await refreshPanel("running", "/cluster/queries", renderRunningQueries);
  await refreshPanel("slow", "/cluster/queries/slow", renderSlowQueries);
});
repeatWhile(isDashboardShown, 1000, refreshJobs);
repeatWhile(isDashboardShown, 100, refreshOutdatedTables);
repeatWhile(isDashboardShown, 3000, () => refreshPanel("timeline", "/cluster/history", setMembershipEvents));
