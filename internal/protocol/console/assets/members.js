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
    createCell(createIncarnation(member.incarnation)),
    createCell(link),
    createCell(createElement("code", "", member.peer_addr)));
}

function createStateCell({ reachable, role, catch_up: catchUp }, status) {
  if (isStarting(status)) return createCell("connecting", "muted");
  if (!reachable) return createCell("unreachable", "red");
  if (!isServing(status)) return createCell("no quorum", "amber");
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
