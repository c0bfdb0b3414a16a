import { createBadge, createElement, createIncarnation, formatBytes, formatCount, formatQuantity, getElement } from "./dom.js";

const MAX_EVENT_COUNT = 200;
const ACTION_COLORS = { promoted: "green", replaced: "amber", demoted: "amber", removed: "red" };

export function renderStatus(status) {
  const members = status.members ?? [];
  document.title = `${status.node_id} · ${status.cluster_name || "Quorate"}`;
  getElement("cluster-name").textContent = status.cluster_name || "standalone";
  getElement("node-summary").textContent = `${status.node_id} · ${status.state} · version ${status.version}`;
  renderSummary(status, members.filter((member) => member.role === "voter" && member.reachable).length);
  getElement("members").replaceChildren(...members.map((member) => createMemberRow(member, status.leader)));
}

function renderSummary(status, voterCount) {
  const tolerance = status.failure_tolerance;
  const figures = [
    ["Can survive", tolerance < 0 ? "no quorum" : formatQuantity(tolerance, "failure"), ["red", "amber", "green"][Math.sign(tolerance) + 1]],
    ["Reachable voters", `${voterCount} of ${status.target_voters}`],
    ["Leader", status.leader || "none"],
    ["Term", formatCount(status.term)],
    ["Commit index", formatCount(status.commit_index)],
    ["Database", formatBytes(status.database_bytes)],
  ];
  getElement("summary").replaceChildren(...figures.map(([label, value, color = ""]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", color, value))));
}

function createMemberRow(member, leaderID) {
  const role = member.node_id === leaderID ? "leader" : member.has_slot ? member.role : "standby";
  const link = createElement("a", "", createElement("code", "", member.http_addr));
  link.href = `${location.protocol}//${member.http_addr}/`;
  return createElement("tr", "",
    createElement("td", "", createElement("b", "", member.node_id)),
    createElement("td", "", createBadge(role, { leader: "blue", voter: "green" }[role] ?? "amber")),
    createElement("td", "", createIncarnation(member.incarnation)),
    createElement("td", "", link),
    createElement("td", "", createElement("code", "", member.peer_addr)),
    createElement("td", "number", formatCount(member.applied_index)),
    createProgressCell(member));
}

function createProgressCell({ reachable, role, catch_up: catchUp }) {
  if (!reachable) return createElement("td", "red", "unreachable");
  if (!catchUp) return createElement("td", "muted", role === "voter" ? "replicating" : "catching up");
  if (catchUp.phase !== "snapshot" && catchUp.phase !== "replay") return createElement("td", "", catchUp.phase);
  const bar = Object.assign(createElement("progress", ""), { max: Math.max(catchUp.total, 1), value: catchUp.completed });
  const rate = catchUp.phase === "snapshot" ? formatBytes(catchUp.rate_per_second) : `${formatCount(catchUp.rate_per_second)} entries`;
  const timeLeft = catchUp.seconds_left < 0 ? "not gaining" : `${formatCount(catchUp.seconds_left)} s left`;
  return createElement("td", "", bar, `${catchUp.phase} · ${rate}/s · ${timeLeft}`);
}

export function renderTimeline(events) {
  const newestEvents = events.toSorted((first, second) => second.index - first.index).slice(0, MAX_EVENT_COUNT);
  getElement("timeline-note").textContent = `newest ${newestEvents.length} of ${formatQuantity(events.length, "event")}`;
  getElement("timeline").replaceChildren(...newestEvents.map(createEventItem));
}

function createEventItem(event) {
  const time = new Date(event.time).toLocaleString("en-US",
    { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" });
  const description = createElement("div", "", createElement("b", "", event.node_id ?? ""), " ");
  if (event.previous_incarnation) description.append(createIncarnation(event.previous_incarnation), " → ");
  description.append(createIncarnation(event.incarnation ?? ""), createElement("p", "", event.reason));
  return createElement("li", "", createElement("time", "", time), createBadge(event.action, ACTION_COLORS[event.action] ?? "blue"), description);
}
