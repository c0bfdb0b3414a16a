export const getElement = (id) => document.getElementById(id);

// Strings among children become text nodes, never markup.
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

// A key identifies an element among its siblings in updateChildren.
export function setKey(element, key) {
  element.dataset.key = key;
  return element;
}

// Makes the children of parent equal to children. It changes existing nodes instead of replacing them, so
// that focus and selection survive a refresh.
export function updateChildren(parent, ...children) {
  const getIdentity = (node, index) => `${node.nodeName} ${node.dataset?.key ?? index}`;
  const unusedNodes = new Set(parent.childNodes);
  const nodesByIdentity = new Map([...unusedNodes].map((node, index) => [getIdentity(node, index), node]));
  const nodes = children.map((child, index) => {
    const model = child instanceof Node ? child : new Text(child);
    const existing = nodesByIdentity.get(getIdentity(model, index));
    return unusedNodes.delete(existing) ? updateNode(existing, model) : model;
  });
  for (const node of unusedNodes) node.remove();
  let next = parent.firstChild;
  for (const node of nodes) {
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

function updateNode(existing, model) {
  if (existing.isEqualNode(model)) return existing;
  if (existing instanceof Text) return Object.assign(existing, { data: model.data });
  for (const name of existing.getAttributeNames()) existing.toggleAttribute(name, model.hasAttribute(name));
  for (const { name, value } of model.attributes) existing.setAttribute(name, value);
  updateChildren(existing, ...model.childNodes);
  return existing;
}

export const createCell = (content, className = "") => createElement("td", className, content);

export const createRow = (key, ...cells) => setKey(createElement("tr", "", ...cells), key);

// Fills the table body with the given id. entries may be null.
export function renderRows(id, entries, createEntryRow) {
  updateChildren(getElement(id), ...(entries?.length ? entries.map(createEntryRow) : [createRow("", createCell("None", "muted"))]));
}

// The handler of an ancestor reads data from the button's dataset, because updateChildren copies no listeners.
export function createButton(label, data) {
  const button = createElement("button", "link", label);
  Object.assign(button.dataset, data);
  return button;
}

export const createBadge = (text, color) => createElement("span", `badge ${color}`, text);

export const createIncarnation = (incarnation) =>
  Object.assign(createElement("code", "", incarnation.slice(0, 12)), { title: incarnation });

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export const formatSeconds = (seconds) => (seconds < 1 ? `${formatCount(seconds * 1000)} ms` : `${seconds.toFixed(1)} s`);

const timeFormat = new Intl.DateTimeFormat("en-US",
  { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23", timeZoneName: "short" });

export const formatTime = (time) => timeFormat.format(new Date(time));

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${units[exponent]}`;
}
