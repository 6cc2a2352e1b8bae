// Renders the responses of /v1/cluster and /v1/status. Text is only ever inserted as text.

import { HEAT_COLORS, drawHeatMap, drawShardBars, drawTimeSeries } from "./charts.js";
import { formatBytes, formatCompact, formatCount, formatDuration, formatInteger, formatMoney } from "./format.js";

const NODE_CARD_COUNT_MAX = 9;
const SHARD_ROW_COUNT = 6;
const CHART_SPAN_MS_MIN = 20_000;
const AUDIT_STALE_MS = 60_000;
const SEVERITIES = ["good", "warning", "critical"];

const THROUGHPUT_SERIES = [
  { key: "credited", label: "credited", color: "good", isFilled: true },
  { key: "refused", label: "refused", color: "critical" },
];
const LATENCY_SERIES = [
  { key: "creditP99", label: "credit p99", color: "accent", isFilled: true },
  { key: "creditP50", label: "credit p50", color: "info" },
  { key: "saveP99", label: "save p99", color: "warning" },
];

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

function createRow(...cells) {
  return createElement("tr", null, ...cells.map((cell) => createElement("td", null, cell)));
}

/** Returns the part of `status` that the time series keep. */
export function createSample(status) {
  return {
    timeMs: status.unix_ms,
    credited: status.credited_per_second,
    refused: status.refused_per_second,
    creditP99: status.credit_latency_ms?.p99,
    creditP50: status.credit_latency_ms?.p50,
    saveP99: status.save_latency_ms?.p99,
  };
}

export function renderHealth(text, severity, isStale) {
  const badge = document.getElementById("health");
  badge.textContent = text;
  badge.className = `badge ${severity}`;
  document.querySelector("main").classList.toggle("stale", isStale);
}

export function renderDashboard(cluster, status, samples) {
  const facts = [
    formatCount(cluster.shard_count, "shard"),
    formatCount(status.nodes.length, "node"),
    `${formatDuration(cluster.block_interval_ms)} blocks`,
    `height ${formatInteger(Math.max(...status.shards.map((shard) => shard.height)))}`,
  ];
  setContent("cluster-summary", facts.join("  ·  "));
  renderHealth(...getClusterState(cluster, status), false);
  renderFigures(status);
  renderAudit(cluster, status);
  renderNodes(cluster, status);
  renderShards(cluster, status);
  renderCharts(cluster, status, samples);
}

function getShardState(cluster, shard) {
  if (shard.replica_mismatch) return ["mismatch", "critical"];
  if (shard.leader == null) return ["no leader", "critical"];
  if (shard.halted_pair_count > 0) return ["pair halted", "critical"];
  if (shard.caught_up_replicas < cluster.placement[shard.index].length) return ["degraded", "warning"];
  if (shard.base_fee !== "0") return ["congested", "warning"];
  return ["ok", "good"];
}

function getClusterState(cluster, status) {
  const criticalCount = status.shards.filter((shard) => getShardState(cluster, shard)[1] === "critical").length;
  const unhealthyCount = status.nodes.filter((node) => node.health !== "ready").length;
  if (status.audit?.ok === false) return ["Audit mismatch", "critical"];
  if (criticalCount > 0) return [`${formatCount(criticalCount, "shard")} impaired`, "critical"];
  if (unhealthyCount > 0) return [`${formatCount(unhealthyCount, "node")} unhealthy`, "warning"];
  return ["All shards serving", "good"];
}

function renderFigures(status) {
  const oldestAge = Math.max(...status.shards.map((shard) => shard.oldest_receipt_age_blocks));
  setContent("credited", formatInteger(status.credited_per_second));
  setContent("latency", formatDuration(status.credit_latency_ms?.p99));
  setContent("latency-note", `median ${formatDuration(status.credit_latency_ms?.p50)}`);
  setContent("in-flight", formatInteger(status.shards.reduce((sum, shard) => sum + shard.outbox_receipts, 0)));
  setContent("in-flight-note", `receipts; the oldest is ${formatCount(oldestAge, "block")} old`);
  setContent("refused", formatInteger(status.refused_per_second));
}

function renderAudit(cluster, { audit, audit_age_ms: ageMs }) {
  if (!audit) return setContent("audit-note", "waiting for every shard");
  const severity = !audit.ok ? "critical" : ageMs > AUDIT_STALE_MS ? "warning" : "good";
  setContent("audit", createElement("span", severity, audit.ok ? "Balanced" : "Mismatch"));
  setContent("audit-note", `checked ${formatInteger(ageMs / 1000)} s ago`);
  const rows = [
    ["Account balances", audit.balances],
    ["In flight between shards", audit.in_flight],
    ["Collected fees", audit.fees],
    ["Lost in recovery, net", -BigInt(audit.recovery_adjustment)],
    ["Supply", audit.supply],
  ];
  setContent("money", ...rows.map(([name, amount]) => createRow(name, formatMoney(amount, cluster.currency_decimals))));
}

function renderNodes(cluster, { nodes }) {
  const isCompact = nodes.length > NODE_CARD_COUNT_MAX;
  const addresses = new Map(cluster.nodes.map((node) => [node.index, `${node.host}:${node.client_port}`]));
  const createNode = (node) => {
    const severity = { ready: "good", not_ready: "warning" }[node.health] ?? "critical";
    const name = `node ${node.index}`;
    const lines = describeNode(node);
    const paragraphs = lines.map((line) => createElement("p", null, line));
    const element = isCompact
      ? createElement("div", severity)
      : createElement("div", "node", createElement("b", severity, name), ...paragraphs);
    element.title = [name, addresses.get(node.index), ...lines].join("\n");
    return element;
  };
  document.getElementById("nodes").classList.toggle("compact", isCompact);
  setContent("nodes", ...nodes.map(createNode));
  setContent("node-summary", `${nodes.filter((node) => node.health === "ready").length} of ${nodes.length} ready`);
}

function describeNode(node) {
  if (node.health === "down") return ["down"];
  return [
    node.health === "ready" ? `leads ${node.leader_count} of ${node.replica_count}` : node.health.replace("_", " "),
    `${formatInteger(node.cpu_percent)}% CPU · ${formatBytes(node.rss_bytes)}`,
    `${formatBytes(node.disk_free_bytes)} disk free`,
  ];
}

function renderShards(cluster, { shards }) {
  const getRank = (shard) => SEVERITIES.indexOf(getShardState(cluster, shard)[1]);
  const compareShards = (first, second) =>
    getRank(second) - getRank(first) ||
    second.backlog - first.backlog ||
    second.credited_per_second - first.credited_per_second;
  const createShardRow = (shard) => {
    const [state, severity] = getShardState(cluster, shard);
    return createRow(
      shard.index,
      shard.leader == null ? "–" : `node ${shard.leader}`,
      formatInteger(shard.credited_per_second),
      formatInteger(shard.backlog),
      formatMoney(shard.base_fee, cluster.currency_decimals),
      createElement("span", severity, state),
    );
  };
  setContent("shards", ...shards.toSorted(compareShards).slice(0, SHARD_ROW_COUNT).map(createShardRow));
}

export function renderCharts(cluster, status, samples) {
  const spanMs = Math.max(CHART_SPAN_MS_MIN, samples.at(-1).timeMs - samples[0].timeMs);
  for (const [name, allSeries, format] of [
    ["throughput", THROUGHPUT_SERIES, formatCompact],
    ["latency", LATENCY_SERIES, formatDuration],
  ]) {
    setContent(`${name}-legend`, ...allSeries.map(({ color, label }) => createElement("span", color, label)));
    drawTimeSeries(document.getElementById(`${name}-chart`), samples, spanMs, allSeries, format);
  }

  for (const [id, key, color, format] of [
    ["credited-bars", "credited_per_second", "good", formatCompact],
    ["backlog-bars", "backlog", "info", formatCompact],
    ["fee-bars", "base_fee", "warning", (fee) => formatMoney(fee, cluster.currency_decimals)],
  ]) {
    drawShardBars(document.getElementById(id), status.shards.map((shard) => Number(shard[key])), color, format);
  }

  const receiptsMax = Math.max(1, ...status.in_flight.receipts.flat());
  document.getElementById("heat-scale").style.background = `linear-gradient(90deg, ${HEAT_COLORS})`;
  setContent("heat-max", formatCompact(receiptsMax));
  drawHeatMap(document.getElementById("heat-map"), status.in_flight, cluster.shard_count, receiptsMax);
}
