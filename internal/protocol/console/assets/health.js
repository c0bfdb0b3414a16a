import { createElement, formatBytes, formatCount, formatQuantity, getElement, updateChildren } from "./dom.js";

export const isServing = (status) => status.leader !== "" && status.failure_tolerance >= 0;

const STARTUP_SECONDS = 3;

// A new process has not yet heard from the other members.
export const isStarting = (status) => status.uptime_seconds < STARTUP_SECONDS && !(status.ready && status.members.every((member) => member.reachable));

const hasFullDisk = (member) => member.disk?.headroom_bytes <= 0;

// Growth needs headroom on the leader and on a quorum.
function canGrow(status) {
  const fullVoters = status.members.filter((member) => member.role === "voter" && hasFullDisk(member));
  return fullVoters.length <= status.failure_tolerance && !fullVoters.some((member) => member.node_id === status.leader);
}

const countReachableVoters = (status) => status.members.filter((member) => member.role === "voter" && member.reachable).length;

// Returns a label, its color and, unless the cluster is healthy, a message for the alert.
export function assessHealth(status) {
  if (isStarting(status)) return { label: "Starting", color: "amber", message: `${status.node_id} is starting.` };
  if (!isServing(status)) {
    return { label: "Unavailable", color: "red", message: `Reads and writes are refused, because ${status.node_id} reaches no quorum. ${status.reason}` };
  }
  const problems = status.members
    .filter((member) => !member.reachable || (member.has_slot && member.role !== "voter"))
    .map((member) => `${member.node_id} is ${member.reachable ? "catching up" : "unreachable"}.`);
  if (!status.ready) problems.push(`This node is not a ready voter. ${status.reason}`);
  if (problems.length === 0 && countReachableVoters(status) < status.target_voters) problems.push("The cluster has too few voters.");
  problems.push(...status.members.filter(hasFullDisk).map((member) => `The disk of ${member.node_id} is full.`));
  problems.push(...(status.health ?? []).filter((health) => health.client_share === 0 && health.slow_cause !== "cold cache")
    .map((health) => `${health.node_id} is slow, and asks its clients to use other nodes.`));
  if (status.archive?.error) problems.push(`Archiving fails: ${status.archive.error}`);
  if (!canGrow(status)) return { label: "Disk full", color: "red", message: `Writes that enlarge the database are refused. ${problems.join(" ")}` };
  if (problems.length === 0) return { label: "Healthy", color: "green", message: "" };
  return { label: "Degraded", color: "amber", message: `Degraded: ${problems.join(" ")}` };
}

export function renderSummary(status) {
  const { label, color } = assessHealth(status);
  document.title = `${status.node_id} · ${status.cluster_name || "Quorate"}`;
  updateChildren(getElement("cluster-name"), status.cluster_name || "standalone");
  updateChildren(getElement("node-summary"), `${status.node_id} · ${status.state} · version ${status.version}`);
  const figures = [
    ["Health", label, color],
    ["Can survive", isStarting(status) ? "unknown" : isServing(status) ? formatQuantity(status.failure_tolerance, "failure") : "no quorum", color],
    ["Reachable voters", isStarting(status) ? "unknown" : `${countReachableVoters(status)} of ${status.target_voters}`],
    ["Leader", status.leader || "none"],
    ["Term", formatCount(status.term)],
    ["Commit index", formatCount(status.commit_index)],
    ["Database", formatBytes(status.database_bytes)],
  ];
  updateChildren(getElement("summary"), ...figures.map(([name, value, valueColor = ""]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", valueColor, value))));
}
