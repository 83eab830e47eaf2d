import { renderCharts } from "./charts.js";
import { getElement, setText, updateChildren } from "./dom.js";
import { formatAge, formatBytes, formatCount, formatRate, formatTime } from "./format.js";
import { ProcessTable } from "./table.js";

const POLL_INTERVAL_MS = 1000;
const POLL_TIMEOUT_MS = 5000;
const HEALTH_TEXTS = {
  healthy: ["Healthy", "Everything works."],
  degraded: ["Degraded", "Everything works, with less margin."],
  writes_unavailable: ["Writes unavailable", "Some or all uploads and deletions fail."],
  reads_unavailable: ["Reads unavailable", "Some or all blobs cannot be read."],
};

const hasReport = (node) => node.state !== "down" && !node.flags.includes("store_closed");
const formatReported = (field, formatValue) => (node) => (hasReport(node) ? formatValue(node[field]) : "unknown");
const stateColumn = ["State", (process) => process.state, "state"];
const versionColumn = ["Version", (process) => process.version || "unknown"];
const nodeTable = new ProcessTable("nodes", "nodes", {
  states: ["down", "catching_up", "draining", "active", "standby"],
  pageSize: 20,
  columns: [
    ["Node", (node) => node.id],
    stateColumn,
    ["Flags", (node) => [...node.flags, node.quarantine_reason ?? ""].join(" ").trim(), "flags"],
    ["Zone", (node) => node.zone],
    ["Address", (node) => node.address],
    versionColumn,
    ["Slots", (node) => formatCount(node.slot_count), "number"],
    ["Incomplete", (node) => formatCount(node.incomplete_slot_count), "number"],
    ["Missing pairs", formatReported("missing_pairs", formatCount), "number"],
    ["Disk used", formatReported("stored_bytes", formatBytes), "number"],
    ["Disk free", formatReported("free_bytes", formatBytes), "number"],
  ],
});
const serviceTable = new ProcessTable("services", "controllers, gateways and edges", {
  states: ["down", "outside_quorum", "leader", "follower", "up"],
  pageSize: 10,
  columns: [
    ["ID", (process) => process.id],
    stateColumn,
    ["Role", (process) => process.role],
    versionColumn,
    ["Epoch", (process) => String(process.epoch || ""), "number"],
    ["Failed reads", (process) => formatFailures(process.recent_reads), "number"],
    ["Failed writes", (process) => formatFailures(process.recent_writes), "number"],
  ],
});
let updatedAt = null;

const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);

// formatTotal returns the sum of field over the nodes, which is a lower bound if one has no report.
function formatTotal(nodes, field, formatValue) {
  const total = formatValue(sumValues(nodes.filter(hasReport), (node) => node[field]));
  return nodes.every(hasReport) ? total : `at least ${total}`;
}

function formatFailures(counts) {
  return counts ? `${formatCount(counts.failed)} of ${formatCount(counts.total)}` : "";
}

function describeSchedule(status) {
  if (status.schedule_paused && !status.next_rotation) return "Scheduled rotations are paused";
  if (!status.next_rotation) return "No rotation is scheduled";
  const time = formatTime(status.next_rotation);
  return status.is_rotation_announced ? `Rotation announced for ${time}` : `Next rotation ${time}`;
}

function renderHandover(status) {
  const doneCount = status.moved_slot_count - status.awaited_slot_count;
  const missingText = `${formatTotal(status.nodes, "missing_pairs", formatCount)} pairs missing`;
  let texts = ["Complete", "Every owner holds all its data"];
  if (status.awaited_slot_count > 0) {
    texts = [
      `${formatCount(doneCount)} of ${formatCount(status.moved_slot_count)} slots`,
      `${missingText} · due ${formatTime(status.deadline)}`,
    ];
  } else if (status.unchecked_slot_count > 0 && status.unchecked_slot_count === status.incomplete_slot_count) {
    texts = ["Checking", `${formatCount(status.unchecked_slot_count)} slots not yet checked in this epoch`];
  } else if (!status.handover_complete) {
    const behindCount = status.incomplete_slot_count - (status.unchecked_slot_count ?? 0);
    texts = ["Incomplete", `${formatCount(behindCount)} slots down or behind · ${missingText}`];
  }
  setText(getElement("handover"), texts[0]);
  setText(getElement("handover-detail"), texts[1]);
  getElement("handover-progress").value = status.awaited_slot_count > 0
    ? doneCount / status.moved_slot_count
    : 1 - status.incomplete_slot_count / status.slot_count;
}

function renderSummary(status) {
  const [health, healthDetail] = HEALTH_TEXTS[status.health] ?? ["Unknown", "Reload this page."];
  const reads = Object.fromEntries(["failed", "total"].map((field) =>
    [field, sumValues(status.gateways, (gateway) => gateway.recent_reads[field])]));
  const texts = {
    updated: `Updated ${formatTime(updatedAt)}`,
    health,
    "health-detail": status.health === "healthy" && status.warnings.length > 0 ? "See the warnings." : healthDetail,
    tolerance: `${status.spare_shard_count} shards`,
    "tolerance-detail": `may still fail in the worst partition, or any ${status.tolerated_node_failures} nodes`,
    reads: formatRate(status.reads_per_second),
    failures: `${formatFailures(reads)} recent reads failed at the gateways`,
    epoch: status.epoch,
    started: `Started ${formatTime(status.start_time)}`,
    schedule: describeSchedule(status),
    layout: `${status.shard_count} shards × ${status.partition_count} partitions · format ${status.format} · ` +
      `${formatTotal(status.nodes, "stored_bytes", formatBytes)} of disk used, with redundancy`,
  };
  for (const [id, text] of Object.entries(texts)) setText(getElement(id), text);
  document.title = `${health} · Gimbal`;
  getElement("verdict").className = `full ${status.health}`;
  getElement("warnings").hidden = status.warnings.length === 0;
  updateChildren(getElement("warnings"), [...new Set(status.warnings)], "li", (warning) => warning, setText);
}

function renderStatus(status) {
  document.querySelector("main").hidden = false;
  renderSummary(status);
  renderHandover(status);
  renderCharts(status);
  nodeTable.setProcesses(status.nodes.map((node) => ({ ...node, key: node.id })));
  const services = [
    ...(status.controllers ?? []).map((controller) => ({ ...controller, role: "controller" })),
    ...status.gateways.map((gateway) => ({ ...gateway, role: "gateway", state: gateway.is_down ? "down" : "up" })),
    ...(status.edges ?? []).map((edge) => ({ ...edge, role: "edge", state: edge.is_down ? "down" : "up" })),
  ];
  serviceTable.setProcesses(services.map((item) => ({ ...item, key: `${item.role} ${item.id}`, flags: [] })));
}

// renderStaleness shows why the status is out of date, or hides the banner if cause is empty.
function renderStaleness(cause) {
  getElement("stale").hidden = !cause;
  document.querySelector("main").classList.toggle("stale", Boolean(cause));
  setText(getElement("stale-cause"), cause);
  if (!cause) return;
  document.title = "Unknown · Gimbal";
  setText(getElement("stale-age"), updatedAt ? `The status below is ${formatAge(Date.now() - updatedAt)} old.` : "");
}

// fetchStatus returns the status, or else the cause of the failure.
async function fetchStatus() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) });
    if (response.ok) return { status: await response.json(), cause: "" };
    return { cause: "No controller leads, or the leader is still waiting for the nodes." };
  } catch {
    return { cause: "The controller that serves this page does not answer." };
  }
}

async function refreshPage() {
  const { status, cause } = await fetchStatus();
  setTimeout(refreshPage, POLL_INTERVAL_MS);
  if (status) {
    updatedAt = Date.now();
    renderStatus(status);
  }
  renderStaleness(cause);
}

refreshPage();
