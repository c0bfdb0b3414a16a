import { createElement, getElement } from "./dom.js";

const WINDOW_SECONDS = 60;
const PLOT = { left: 46, right: 590, top: 8, bottom: 128 };

const CHARTS = {
  throughput: [
    { label: "Reads", className: "blue", getValue: (sample) => sample.reads.per_second },
    { label: "Writes", className: "amber", getValue: (sample) => sample.writes.per_second },
  ],
  latency: [
    { label: "Reads p99", className: "blue", getValue: (sample) => sample.reads.p99_ms },
    { label: "p50", className: "blue dashed", getValue: (sample) => sample.reads.p50_ms },
    { label: "Writes p99", className: "amber", getValue: (sample) => sample.writes.p99_ms },
    { label: "p50", className: "amber dashed", getValue: (sample) => sample.writes.p50_ms },
  ],
};

let samples = [];

const formatValue = (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });

export function recordTraffic({ reads, writes }) {
  const seconds = performance.now() / 1000;
  samples = [...samples.filter((sample) => seconds - sample.seconds <= WINDOW_SECONDS), { seconds, reads, writes }];
  for (const [id, seriesList] of Object.entries(CHARTS)) {
    const legend = seriesList.map(({ label, className, getValue }) =>
      createElement("span", className, label, createElement("b", "", formatValue(getValue(samples.at(-1))))));
    getElement(id).replaceChildren(createElement("div", "legend", ...legend), createPlot(seriesList, seconds));
  }
}

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

function computeAxisMaximum(values) {
  const maximum = Math.max(...values) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * Math.ceil(maximum / magnitude);
}

function createPlot(seriesList, nowSeconds) {
  const maximum = computeAxisMaximum(seriesList.flatMap((series) => samples.map(series.getValue)));
  const getX = (sample) => PLOT.right - ((nowSeconds - sample.seconds) / WINDOW_SECONDS) * (PLOT.right - PLOT.left);
  const getY = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);
  const grid = [0, maximum / 2, maximum].flatMap((value) => [
    createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: PLOT.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  const lines = seriesList.map(({ className, getValue }) =>
    createShape("polyline", { class: className, points: samples.map((sample) => [getX(sample), getY(getValue(sample))]).join(" ") }));
  return createShape("svg", { viewBox: `0 0 ${PLOT.right + 2} ${PLOT.bottom + 20}`, "aria-hidden": true }, ...grid, ...lines,
    createShape("text", { x: PLOT.left, y: PLOT.bottom + 16 }, `${WINDOW_SECONDS} s ago`),
    createShape("text", { x: PLOT.right, y: PLOT.bottom + 16, "text-anchor": "end" }, "now"));
}
