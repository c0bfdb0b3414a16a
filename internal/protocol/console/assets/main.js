import { fetchText, hasCredentials, setCredentials } from "./api.js";
import { recordTraffic } from "./charts.js";
import { renderStatus, renderTimeline } from "./cluster.js";
import { getElement } from "./dom.js";
import { runQuery } from "./query.js";

const STATUS_INTERVAL_MILLISECONDS = 1000;
const HISTORY_INTERVAL_MILLISECONDS = 3000;
const POLL_TIMEOUT_MILLISECONDS = 10000;

const signInForm = getElement("sign-in");

// Polling pauses while the sign-in form is shown, so that a wrong password is not sent repeatedly.
async function pollDocument(path, intervalMilliseconds, handleDocument, handleError) {
  for (;;) {
    if (signInForm.hidden) {
      await fetchText(path, { signal: AbortSignal.timeout(POLL_TIMEOUT_MILLISECONDS) }).then(JSON.parse).then(handleDocument).catch(handleError);
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMilliseconds));
  }
}

function showAlert(message) {
  Object.assign(getElement("alert"), { textContent: message, hidden: message === "" });
}

function handleStatus(status) {
  getElement("dashboard").hidden = false;
  showAlert(status.ready ? "" : `This node is not ready: ${status.reason}`);
  renderStatus(status);
  recordTraffic(status);
}

function handleStatusError(error) {
  const needsSignIn = error.errorClass === "unauthenticated" || (error.errorClass && hasCredentials() && getElement("dashboard").hidden);
  if (!needsSignIn) {
    showAlert(`The node does not answer, so this page is out of date: ${error.message}`);
    return;
  }
  showAlert(hasCredentials() ? `Sign-in failed: ${error.message}` : "");
  getElement("dashboard").hidden = true;
  signInForm.hidden = false;
  signInForm.elements.password.focus();
}

signInForm.addEventListener("submit", (event) => {
  event.preventDefault();
  setCredentials(signInForm.elements.user.value, signInForm.elements.password.value);
  signInForm.elements.password.value = "";
  signInForm.hidden = true;
});
getElement("query").addEventListener("submit", (event) => {
  event.preventDefault();
  runQuery();
});
getElement("sql").addEventListener("keydown", (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) getElement("run").click();
});

pollDocument("/status", STATUS_INTERVAL_MILLISECONDS, handleStatus, handleStatusError);
pollDocument("/cluster/history", HISTORY_INTERVAL_MILLISECONDS, renderTimeline, (error) => {
  getElement("timeline-note").textContent = `out of date: ${error.message}`;
});
