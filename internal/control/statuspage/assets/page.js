// All text reaches the document through textContent, never as markup.

const POLL_INTERVAL_MS = 1000;
const HISTORY_MS = 120_000;
const NODE_STATES = ["down", "catching_up", "draining", "active", "standby"];
const TRAFFIC_CLASSES = ["read", "stream", "write", "repair", "handover", "control"];
const CHART = { left: 72, right: 596, top: 8, bottom: 150 };

const numberFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const getElement = (id) => document.getElementById(id);
let samples = [];

function createElement(tag, className, text = "") {
  return Object.assign(document.createElement(tag), { className, textContent: text });
}

function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

function formatScaled(value, base, units) {
  const exponent = Math.max(0, Math.min(units.length - 1, Math.floor(Math.log(value || 1) / Math.log(base))));
  return `${numberFormat.format(value / base ** exponent)} ${units[exponent]}`;
}

const formatBytes = (bytes) => formatScaled(bytes, 1024, ["B", "KiB", "MiB", "GiB", "TiB", "PiB"]);
const formatBitRate = (bits) => formatScaled(bits, 1000, ["bit/s", "kbit/s", "Mbit/s", "Gbit/s", "Tbit/s"]);
const formatLatency = (seconds) => formatScaled(seconds * 1000, 1000, ["ms", "s"]);
const formatTime = (time) => new Date(time).toLocaleTimeString();

// Returns the lowest of 1, 2, 4, 6 and 8 times a power of ten that is at least value.
function getAxisLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find((step) => step * magnitude >= value);
}

// series maps a name, which is also its CSS class, to a function of one sample.
function renderChart(id, series, formatValue, minLimit) {
  const latest = samples.at(-1);
  const limit = getAxisLimit(Math.max(minLimit, ...Object.values(series).flatMap((getValue) => samples.map(getValue))));
  const getX = (time) => CHART.right - ((latest.time - time) / HISTORY_MS) * (CHART.right - CHART.left);
  const getY = (value) => CHART.bottom - (value / limit) * (CHART.bottom - CHART.top);
  const shapes = [0, limit / 2, limit].flatMap((value) => [
    createShape("line", { x1: CHART.left, x2: CHART.right, y1: getY(value), y2: getY(value) }),
    createShape("text", { x: CHART.left - 6, y: getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
  ]);
  samples.forEach((sample, index) => {
    if (index === 0 || sample.epoch === samples[index - 1].epoch) return;
    const x = getX(sample.time);
    shapes.push(
      createShape("line", { x1: x, x2: x, y1: CHART.top, y2: CHART.bottom + 16 }),
      createShape("text", { x: x - 4, y: CHART.bottom + 15, "text-anchor": "end" }, `epoch ${sample.epoch}`),
    );
  });
  const legend = Object.entries(series).map(([name, getValue]) => {
    const points = samples.map((sample) => `${getX(sample.time)},${getY(getValue(sample))}`).join(" ");
    shapes.push(createShape("polyline", { class: name, points }));
    return createElement("span", name, `${name} ${formatValue(getValue(latest))}`);
  });
  getElement(id).replaceChildren(...shapes);
  getElement(`${id}-legend`).replaceChildren(...legend);
}

function renderCharts(status) {
  const time = performance.now();
  samples = samples.filter((sample) => time - sample.time < HISTORY_MS);
  samples.push({ time, epoch: status.epoch, p50: status.read_p50_seconds, p99: status.read_p99_seconds, sent: status.sent_bytes_per_second });
  renderChart("latency", { p50: (sample) => sample.p50, p99: (sample) => sample.p99 }, formatLatency, 0.001);
  const classes = TRAFFIC_CLASSES.map((name) => [name, (sample) => 8 * (sample.sent[name] ?? 0)]);
  renderChart("bandwidth", Object.fromEntries(classes), formatBitRate, 1e6);
}

function renderSummary(status) {
  const doneCount = status.moved_slot_count - status.awaited_slot_count;
  const sumOverNodes = (field) => status.nodes.reduce((sum, node) => sum + node[field], 0);
  const isMoving = status.awaited_slot_count > 0;
  const texts = {
    schedule: `Epoch started at ${formatTime(status.start_time)}` +
      (status.next_rotation ? ` · next rotation at ${formatTime(status.next_rotation)}` : ""),
    epoch: status.epoch,
    layout: `${status.shard_count} shards × ${status.partition_count} partitions · ${formatBytes(sumOverNodes("stored_bytes"))} stored`,
    handover: isMoving ? `${doneCount} of ${status.moved_slot_count} slots` : status.handover_complete ? "Complete" : "Repair needed",
    "handover-detail": status.handover_complete ? "Every owner holds all its data"
      : `${sumOverNodes("missing_pairs")} pairs missing · ` +
        (isMoving ? `due at ${formatTime(status.deadline)}` : `${status.incomplete_slot_count} slots incomplete`),
    reads: `${numberFormat.format(status.reads_per_second)} / s`,
    gateways: `${status.gateways.filter((gateway) => !gateway.is_down).length} of ${status.gateways.length} gateways up`,
    tolerance: `${status.spare_shard_count} shards`,
    "tolerance-detail": "may still go down in the worst partition",
  };
  for (const [id, text] of Object.entries(texts)) getElement(id).textContent = text;
  getElement("handover-progress").value = isMoving ? doneCount / status.moved_slot_count : 1;
}

function createNodeItem(node) {
  const item = createElement("li", node.state);
  item.title = [node.address, node.zone, node.quarantine_reason].filter(Boolean).join("\n");
  const progress = createElement("progress", "");
  progress.value = node.slot_count ? 1 - node.incomplete_slot_count / node.slot_count : 0;
  const work = node.missing_pairs ? `${node.missing_pairs} missing` : formatBytes(node.stored_bytes);
  item.append(
    createElement("span", "state", node.state),
    createElement("b", "", node.id),
    createElement("span", "flags", node.flags.join(" ")),
    progress,
    createElement("p", "detail", `${node.slot_count} slots · ${work}`),
  );
  return item;
}

// Nodes that need attention come first, so that they are visible in a large cluster.
function renderNodes(nodes) {
  const getRank = (node) => 2 * NODE_STATES.indexOf(node.state) - (node.flags.length > 0);
  getElement("nodes").replaceChildren(...nodes.toSorted((a, b) => getRank(a) - getRank(b)).map(createNodeItem));
  getElement("node-legend").replaceChildren(...[...NODE_STATES, "slow"].map((name) => {
    const count = nodes.filter((node) => node.state === name || node.flags.includes(name)).length;
    return createElement("span", name, `${count} ${name}`);
  }));
}

function renderWarnings(warnings, isStale) {
  getElement("warnings").replaceChildren(...warnings.map((warning) => createElement("li", "", warning)));
  document.querySelector("main").classList.toggle("stale", isStale);
}

async function refreshPage() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(5 * POLL_INTERVAL_MS) });
    if (!response.ok) throw new Error(await response.text());
    const status = await response.json();
    renderSummary(status);
    renderCharts(status);
    renderNodes(status.nodes);
    renderWarnings(status.warnings, false);
  } catch (error) {
    renderWarnings([`The status is out of date: ${error.message}`], true);
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

refreshPage();
