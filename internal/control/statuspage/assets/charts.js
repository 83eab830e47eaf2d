import { getElement, updateTexts } from "./dom.js";
import { formatBitRate, formatLatency } from "./format.js";

const HISTORY_MS = 120_000;
const TRAFFIC_CLASSES = ["read", "stream", "write", "repair", "handover", "control"];
const CHART = { left: 72, top: 8, bottom: 120, characterWidth: 7 };

let samples = [];

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

// Returns the lowest of 1, 2, 4, 6 and 8 times a power of ten that is at least value.
function getAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find((step) => step * magnitude >= value);
}

// series maps a name, which is also its CSS class, to a function of one sample.
function renderChart(id, series, formatValue, minLimit) {
  const latest = samples.at(-1);
  const right = getElement(id).clientWidth - 4;
  const values = Object.values(series).flatMap((getValue) => samples.map(getValue));
  const limit = getAxisLimit(Math.max(minLimit, ...values));
  const getX = (time) => right - ((latest.time - time) / HISTORY_MS) * (right - CHART.left);
  const getY = (value) => CHART.bottom - (value / limit) * (CHART.bottom - CHART.top);
  const shapes = [0, limit / 2, limit].flatMap((value) => [
    createShape("line", { x1: CHART.left, x2: right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: CHART.left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  let labelX = 0;
  samples.forEach((sample, index) => {
    if (index === 0 || sample.epoch === samples[index - 1].epoch) return;
    const x = getX(sample.time);
    shapes.push(createShape("line", { x1: x, x2: x, y1: CHART.top, y2: CHART.bottom + 16 }));
    const label = `epoch ${sample.epoch}`;
    if (x - labelX < label.length * CHART.characterWidth) return;
    labelX = x;
    shapes.push(createShape("text", { x: x - 4, y: CHART.bottom + 15, "text-anchor": "end" }, label));
  });
  const legend = Object.entries(series).map(([name, getValue]) => {
    const points = samples.filter((sample) => getValue(sample) !== null)
      .map((sample) => `${getX(sample.time)},${getY(getValue(sample))}`).join(" ");
    shapes.push(createShape("polyline", { class: name, points }));
    return [`${name} ${getValue(latest) === null ? "unknown" : formatValue(getValue(latest))}`, name];
  });
  getElement(id).replaceChildren(...shapes);
  updateTexts(getElement(`${id}-legend`), "span", legend);
}

export function renderCharts(status) {
  const time = performance.now();
  samples = samples.filter((sample) => time - sample.time < HISTORY_MS);
  const { epoch, read_p50_seconds: p50, read_p99_seconds: p99, sent_bytes_per_second: sent } = status;
  // The quantiles are 0 without a successful read.
  samples.push({ time, epoch, p50: p50 || null, p99: p99 || null, sent });
  renderChart("latency", { p50: (sample) => sample.p50, p99: (sample) => sample.p99 }, formatLatency, 0.001);
  const classes = TRAFFIC_CLASSES.map((name) => [name, (sample) => 8 * (sample.sent[name] ?? 0)]);
  renderChart("bandwidth", Object.fromEntries(classes), formatBitRate, 1e6);
}
