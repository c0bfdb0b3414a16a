import { createBadge, createElement, createIncarnation, formatTime, getElement, setKey, updateChildren } from "./dom.js";

const MAX_EVENT_COUNT = 200;
const ACTION_COLORS = { promoted: "green", replaced: "amber", demoted: "amber", removed: "red", "no leader": "red" };

// The two sources are polled separately, because membership events need a quorum and leader changes do not.
let membershipEvents = [];
let leaderEvents = [];

export function setMembershipEvents(events) {
  membershipEvents = events;
  renderTimeline();
}

export function setLeaderChanges(changes) {
  leaderEvents = changes.map(({ time, term, leader }) =>
    ({ time, index: 0, node_id: leader, action: leader ? "leader" : "no leader", reason: `term ${term}, as seen by this node` }));
  renderTimeline();
}

function renderTimeline() {
  const events = [...membershipEvents, ...leaderEvents]
    .sort((first, second) => Date.parse(second.time) - Date.parse(first.time) || second.index - first.index);
  updateChildren(getElement("timeline"), ...events.slice(0, MAX_EVENT_COUNT).map(createEventItem));
}

function createEventItem(event) {
  const description = createElement("div", "", createElement("b", "", event.node_id ?? ""), " ");
  if (event.previous_incarnation) description.append(createIncarnation(event.previous_incarnation), " → ");
  description.append(createIncarnation(event.incarnation ?? ""), createElement("p", "", event.reason));
  const badge = createBadge(event.action, ACTION_COLORS[event.action] ?? "blue");
  return setKey(createElement("li", "", createElement("time", "", formatTime(event.time)), badge, description),
    [event.time, event.index, event.node_id, event.action].join());
}
