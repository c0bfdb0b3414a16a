import { createElement, formatBytes, formatCount, formatQuantity, getElement, updateChildren } from "./dom.js";

export const isServing = (status) => status.leader !== "" && status.failure_tolerance >= 0;

const countReachableVoters = (status) => status.members.filter((member) => member.role === "voter" && member.reachable).length;

// Returns a label, its color and, unless the cluster is healthy, a message for the alert.
export function assessHealth(status) {
  if (!isServing(status)) {
    return { label: "Unavailable", color: "red", message: `Reads and writes are refused, because ${status.node_id} reaches no quorum. ${status.reason}` };
  }
  const problems = status.members
    .filter((member) => !member.reachable || (member.has_slot && member.role !== "voter"))
    .map((member) => `${member.node_id} is ${member.reachable ? "catching up" : "unreachable"}.`);
  if (!status.ready) problems.push(`This node is not a ready voter. ${status.reason}`);
  if (problems.length === 0 && countReachableVoters(status) < status.target_voters) problems.push("The cluster has too few voters.");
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
    ["Can survive", isServing(status) ? formatQuantity(status.failure_tolerance, "failure") : "no quorum", color],
    ["Reachable voters", `${countReachableVoters(status)} of ${status.target_voters}`],
    ["Leader", status.leader || "none"],
    ["Term", formatCount(status.term)],
    ["Commit index", formatCount(status.commit_index)],
    ["Database", formatBytes(status.database_bytes)],
  ];
  updateChildren(getElement("summary"), ...figures.map(([name, value, valueColor = ""]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", valueColor, value))));
}
