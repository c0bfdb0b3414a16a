export const getElement = (id) => document.getElementById(id);

// Strings among children become text nodes, never markup.
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const createBadge = (text, color) => createElement("span", `badge ${color}`, text);

export const createIncarnation = (incarnation) =>
  Object.assign(createElement("code", "", incarnation.slice(0, 12)), { title: incarnation });

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent > 0 ? 1 : 0)} ${units[exponent]}`;
}
