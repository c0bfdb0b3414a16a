import { createBadge, createCell, createElement, createIncarnation, createRow, formatBytes, formatCount, getElement, updateChildren } from "./dom.js";
import { isServing, isStarting } from "./health.js";

export function renderMembers(status) {
  updateChildren(getElement("members"), ...status.members.map((member) => createMemberRow(member, status)));
}

function createMemberRow(member, status) {
  const role = member.node_id === status.leader ? "leader" : member.has_slot ? member.role : "standby";
  const roleColor = member.reachable && isServing(status) ? { leader: "blue", voter: "green" }[role] ?? "amber" : "muted";
  const link = createElement("a", "", createElement("code", "", member.http_addr));
  link.href = `${location.protocol}//${member.http_addr}/`;
  const traffic = member.reachable && member.client_traffic;
  return createRow(member.node_id,
    createCell(createElement("b", "", member.node_id)),
    createCell(createBadge(role, roleColor)),
    createStateCell(member, status),
    createCell(member.applied_index > 0 ? formatCount(member.applied_index) : "unknown", "number"),
    createCell(traffic ? formatCount(traffic.reads.per_second + traffic.writes.per_second) : "unknown", "number"),
    createDelayCell(findHealth(member, status)),
    createCell(createIncarnation(member.incarnation)),
    createCell(link),
    createCell(createElement("code", "", member.peer_addr)));
}

const findHealth = (member, status) => status.health?.find((health) => health.node_id === member.node_id);

function createDelayCell(health) {
  if (!health) return createCell("unknown", "number");
  const parts = [
    ["round trip to a quorum", health.quorum_round_trip_ms], ["jitter", health.jitter_ms], ["processor queue", health.queue_delay_ms],
    ["disk wait", health.disk_wait_ms], ["apply lag", health.apply_lag_ms],
  ];
  const title = parts.map(([name, milliseconds]) => `${name}: ${milliseconds.toFixed(1)} ms`).join("\n");
  return Object.assign(createCell(`${health.delay_ms.toFixed(1)} ms`, "number"), { title });
}

function createStateCell(member, status) {
  const { reachable, role, catch_up: catchUp } = member;
  const health = findHealth(member, status);
  if (isStarting(status)) return createCell("connecting", "muted");
  if (!reachable) return createCell("unreachable", "red");
  if (!isServing(status)) return createCell("no quorum", "amber");
  if (health?.client_share === 0) return createCell(`slow${health.slow_cause ? `: ${health.slow_cause}` : ""}`, "amber");
  if (health?.client_share < 1) return createCell(`clients returning · ${Math.round(100 * health.client_share)}%`, "muted");
  if (!catchUp) return createCell(role === "voter" ? "replicating" : "catching up", "muted");
  if (catchUp.phase !== "snapshot" && catchUp.phase !== "replay") return createCell(catchUp.phase);
  const bar = Object.assign(createElement("progress", ""), { max: Math.max(catchUp.total, 1), value: catchUp.completed });
  const rate = catchUp.phase === "snapshot" ? formatBytes(catchUp.rate_per_second) : `${formatCount(catchUp.rate_per_second)} entries`;
  const timeLeft = catchUp.seconds_left < 0 ? "not gaining" : `${formatCount(catchUp.seconds_left)} s left`;
  return createElement("td", "", bar, `${catchUp.phase} · ${rate}/s · ${timeLeft}`);
}

// On a narrow screen, focusing a link scrolls the node IDs out of view.
export function handleMembersBlur({ currentTarget, relatedTarget }) {
  if (!currentTarget.contains(relatedTarget)) currentTarget.closest(".scroll").scrollLeft = 0;
}
