import { createElement, formatQuantity, formatTime, getElement, updateChildren } from "./dom.js";

const RETENTION_MILLISECONDS = 3_600_000;
// The node takes a sample each second, so a longer interval is one in which it did not run.
const MAX_SAMPLE_INTERVAL_MILLISECONDS = 2500;
const PLOT = { left: 46, top: 8, bottom: 128 };

const formatRate = (value) => value.toLocaleString("en-US", { notation: "compact", maximumSignificantDigits: 3 });
// A latency is the upper bound of a histogram bucket, except that the last bucket, from 19 s, has no bound.
const isOffScale = (latency) => latency > 29_000;
export const formatLatency = (value) => isOffScale(value) ? "> 19,000" : `≤ ${value.toLocaleString("en-US", { maximumSignificantDigits: 2, roundingMode: "ceil" })}`;

// getValue returns null if the sample has no value. A second without requests has no latency.
const CHARTS = [
  { id: "throughput", formatValue: formatRate, seriesList: [
    { label: "Reads", className: "blue", getValue: (sample) => sample.reads.per_second },
    { label: "Writes", className: "amber", getValue: (sample) => sample.writes.per_second },
    { label: "Errors", className: "red", getValue: (sample) => sample.errors_per_second },
  ] },
  { id: "latency", formatValue: formatLatency, seriesList: [
    { label: "Reads p99", className: "blue", getValue: (sample) => sample.reads.p99_ms || null },
    { label: "p50", className: "blue dashed", getValue: (sample) => sample.reads.p50_ms || null },
    { label: "Writes p99", className: "amber", getValue: (sample) => sample.writes.p99_ms || null },
    { label: "p50", className: "amber dashed", getValue: (sample) => sample.writes.p50_ms || null },
  ] },
];

let samples = [];

export const getLastSampleTime = () => samples.at(-1)?.unix_ms ?? 0;

const listVisibleSamples = () => samples.filter((sample) => sample.unix_ms >= getLastSampleTime() - getElement("period").value * 1000);

export function addSamples(newSamples) {
  if (newSamples.length === 0) return;
  samples = [...samples.filter((sample) => newSamples.at(-1).unix_ms - sample.unix_ms <= RETENTION_MILLISECONDS), ...newSamples];
  renderCharts();
}

export function renderCharts() {
  const latest = samples.at(-1);
  if (!latest) return;
  updateChildren(getElement("traffic-source"), `requests per second on ${formatQuantity(latest.node_count, "node")}`);
  const hasOffScalePoint = listVisibleSamples().some((sample) => isOffScale(sample.reads.p99_ms) || isOffScale(sample.writes.p99_ms));
  updateChildren(getElement("latency-scale"), hasOffScalePoint ? "points at 29 s are off the scale" : "");
  for (const { id, formatValue, seriesList } of CHARTS) {
    const legend = seriesList.map(({ label, className, getValue }) =>
      createElement("span", className, label, createElement("b", "", getValue(latest) === null ? "–" : formatValue(getValue(latest)))));
    updateChildren(getElement(id), createElement("div", "legend", ...legend), createPlot(seriesList, getElement(id).clientWidth));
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

// Returns path data with a gap wherever a sample or a value is missing. "h0" draws a lone sample as a dot.
function formatPath(visibleSamples, getValue, formatPoint) {
  return visibleSamples.map((sample, index) => {
    if (getValue(sample) === null) return "";
    const previous = visibleSamples[index - 1];
    const point = formatPoint(sample.unix_ms, getValue(sample));
    const isConnected = previous && getValue(previous) !== null && sample.unix_ms - previous.unix_ms <= MAX_SAMPLE_INTERVAL_MILLISECONDS;
    return isConnected ? `L${point}` : `M${point}h0`;
  }).join("");
}

function createPlot(seriesList, width) {
  const [period] = getElement("period").selectedOptions;
  const periodMilliseconds = period.value * 1000;
  const startTime = getLastSampleTime() - periodMilliseconds;
  const visibleSamples = listVisibleSamples();
  const maximum = computeAxisMaximum(seriesList.flatMap((series) => visibleSamples.map(series.getValue)));
  const right = width - 2;
  const getX = (time) => PLOT.left + ((time - startTime) / periodMilliseconds) * (right - PLOT.left);
  const getY = (value) => PLOT.bottom - (value / maximum) * (PLOT.bottom - PLOT.top);
  const formatPoint = (time, value) => `${getX(time).toFixed(1)},${getY(value).toFixed(1)}`;
  const grid = [0, maximum / 2, maximum].flatMap((value) => [
    createShape("line", { x1: PLOT.left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: PLOT.left - 8, y: getY(value) + 4, "text-anchor": "end" }, formatRate(value)),
  ]);
  const paths = seriesList.map(({ className, getValue }) => createShape("path", { class: className, d: formatPath(visibleSamples, getValue, formatPoint) }));
  return createShape("svg", { height: PLOT.bottom + 20, "aria-hidden": true }, ...grid, ...paths.reverse(),
    createShape("text", { x: PLOT.left, y: PLOT.bottom + 16 }, `${period.text} earlier`),
    createShape("text", { x: right, y: PLOT.bottom + 16, "text-anchor": "end" }, formatTime(getLastSampleTime())));
}
