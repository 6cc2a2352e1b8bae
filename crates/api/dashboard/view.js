// Renders the responses of /v1/cluster and /v1/status. Green means healthy now, and nothing else.

import { HEAT_COLORS, drawHeatMap, drawShardBars, drawTimeSeries } from "./charts.js";
import { createElement, createRow, setContent } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatDuration, formatInteger, formatList, formatMoney, formatPercent, formatShardFee } from "./format.js";
import { SEVERITIES, findProblems, getHealthName, getNodeAddress, getNodeSeverity, isAuditCurrent } from "./health.js";
import { renderShards, selectVisibleItems, sortByRank } from "./shards.js";

const NODE_CARD_COUNT = 9;
const NODE_LINK_COUNT = 8;
const CHART_SPAN_MS_MIN = 20_000;

const THROUGHPUT_SERIES = [
  { key: "credited", label: "credited", color: "info", isFilled: true },
  { key: "debited", label: "debited", color: "accent" },
  { key: "refused", label: "refused", color: "critical" },
  { key: "shed", label: "shed", color: "warning" },
];
const LATENCY_SERIES = [
  { key: "p99", label: "p99", color: "accent", isFilled: true },
  { key: "p50", label: "median", color: "info" },
];

/**
 * A caller waits for `saved` or for `credited`, and the slower of the two is shown. The credit
 * latency alone would cover only local transfers when no caller waits for a credit.
 */
function getClientLatency({ save_latency_ms: save, credit_latency_ms: credit }) {
  if (credit && !(save?.p99 >= credit.p99)) return { ...credit, stage: "credited" };
  return save && { ...save, stage: "saved" };
}

/** Returns the part of `status` that the time series keep. */
export function createSample(status) {
  const { p50, p99 } = getClientLatency(status) ?? {};
  const { debited_per_second: debited, credited_per_second: credited, refused_per_second: refused, shed_per_second: shed } = status;
  return { timeMs: status.unix_ms, debited, credited, refused, shed, p50, p99 };
}

function renderBadge(text, severity) {
  setContent("health", text);
  document.getElementById("health").className = `badge ${severity}`;
  document.title = severity === "good" ? "Bursa" : `${text} · Bursa`;
}

/** Replaces the verdict on the cluster, which is unknown now, with links to the nodes that were up. */
export function renderStale({ label, advice }, cluster, status) {
  renderBadge(label, "critical");
  const createLink = ({ index }) => {
    const link = createElement("a", null, `node ${index}`);
    link.href = `${location.protocol}//${getNodeAddress(cluster, index)}/`;
    return link;
  };
  const otherNodes = status?.nodes.filter((node) => node.index !== status.node) ?? [];
  const downNames = otherNodes.filter((node) => node.health === "down").map(({ index }) => `node ${index}`);
  const links = otherNodes.filter((node) => node.health !== "down").slice(0, NODE_LINK_COUNT).map(createLink);
  const sentences = [
    advice,
    status && `Everything below is the last report of node ${status.node}.`,
    downNames.length > 0 && `It could not reach ${formatList(downNames)}.`,
    links.length > 0 && "Try ",
  ];
  const text = sentences.filter(Boolean).join(" ");
  if (text) setContent("problems", createElement("li", "critical", text, ...links.flatMap((link) => [link, " "])));
}

export function renderDashboard(cluster, status, hotAccounts) {
  const facts = [
    formatCount(cluster.shard_count, "shard"),
    formatCount(status.nodes.length, "node"),
    `${formatDuration(cluster.block_interval_ms)} blocks`,
    `height ${formatInteger(Math.max(...status.shards.map((shard) => shard.height)))}`,
  ];
  setContent("cluster-summary", facts.join(" · "));
  renderProblems(findProblems(cluster, status));
  renderFigures(status);
  renderAudit(cluster, status);
  renderNodes(cluster, status);
  renderShards(cluster, status, hotAccounts);
}

function renderProblems(problems) {
  const labels = problems.flatMap(({ label }) => label ?? []);
  renderBadge(labels.join(" · ") || "All shards serving", problems[0]?.severity ?? "good");
  const described = problems.filter(({ text }) => text);
  setContent("problems", ...described.map(({ severity, text }) => createElement("li", severity, text)));
}

function renderFigures(status) {
  const latency = getClientLatency(status);
  setContent("debited", formatInteger(status.debited_per_second));
  setContent("credited", formatInteger(status.credited_per_second));
  setContent("latency", formatDuration(latency?.p99));
  setContent("latency-note", latency ? `until ${latency.stage}; median ${formatDuration(latency.p50)}` : "no transfer completed");
  setContent("refused", formatInteger(status.refused_per_second));
  setContent("shed", formatInteger(status.shed_per_second));

  // Ages are in blocks, which a shard without a leader does not produce.
  const leaderlessCount = status.shards.filter((shard) => shard.leader == null).length;
  const receiptCount = status.shards.reduce((sum, shard) => sum + shard.outbox_receipts, 0);
  const oldestAge = Math.max(...status.shards.map((shard) => shard.oldest_receipt_age_blocks));
  const [figure, note] =
    leaderlessCount > 0
      ? ["Unknown", `${formatCount(leaderlessCount, "shard")} without a leader`]
      : [formatInteger(receiptCount), receiptCount > 0 ? `receipts; the oldest is ${formatCount(oldestAge, "block")} old` : "receipts"];
  setContent("in-flight", figure);
  setContent("in-flight-note", note);
}

function renderAudit(cluster, status) {
  const { audit } = status;
  if (!audit) {
    setContent("audit", "Unknown");
    setContent("audit-note", "waiting for every shard");
    return setContent("money");
  }
  const [verdict, severity, verb] = !audit.ok
    ? ["Mismatch", "critical", "checked"]
    : isAuditCurrent(status)
      ? ["Balanced", "good", "checked"]
      : ["Unknown", null, "last completed"];
  setContent("audit", createElement("span", severity, verdict));
  setContent("audit-note", `${verb} ${formatInteger(status.audit_age_ms / 1000)} s ago`);
  const assets = audit.assets?.length > 1 ? audit.assets : [{ ...audit, decimals: cluster.currency_decimals }];
  const createRows = (totals) =>
    [
      ["Account balances", totals.balances],
      ["In flight between shards", totals.in_flight],
      ["Collected fees", totals.fees],
      ["Less what recoveries created", -BigInt(totals.recovery_adjustment)],
      ["Supply", totals.supply],
    ].map(([name, amount]) => createRow(assets.length > 1 ? `${totals.code}: ${name}` : name, formatMoney(amount, totals.decimals)));
  setContent("money", ...assets.flatMap(createRows));
}

function renderNodes(cluster, { nodes }) {
  const createCard = (node) => {
    const lines = [getNodeAddress(cluster, node.index), ...describeNode(node)];
    const name = createElement("b", getNodeSeverity(node), `node ${node.index}`);
    return createElement("div", "node", name, ...lines.map((line) => createElement("p", null, line)));
  };
  const sortByUrgency = (nodes) => sortByRank(nodes, (node) => SEVERITIES.indexOf(getNodeSeverity(node)));
  setContent("nodes", ...selectVisibleItems("all-nodes", nodes, NODE_CARD_COUNT, sortByUrgency).map(createCard));
  setContent("node-summary", `${nodes.filter((node) => node.health === "ready").length} of ${nodes.length} ready`);
}

function describeNode(node) {
  if (node.health === "down") return ["down"];
  return [
    node.health === "ready" ? `leads ${node.leader_count} of ${node.replica_count}` : getHealthName(node),
    node.core_count
      ? `${formatPercent(node.cpu_percent && node.cpu_percent / node.core_count)} of ${formatCount(node.core_count, "core")}`
      : `${formatPercent(node.cpu_percent)} CPU`,
    `${formatBytes(node.rss_bytes)} memory`,
    `${formatBytes(node.disk_free_bytes)} disk free`,
  ];
}

export function renderCharts(cluster, status, samples) {
  const spanMs = Math.max(CHART_SPAN_MS_MIN, samples.at(-1).timeMs - samples[0].timeMs);
  for (const [name, allSeries, format] of [
    ["throughput", THROUGHPUT_SERIES, formatCompact],
    ["latency", LATENCY_SERIES, formatDuration],
  ]) {
    setContent(`${name}-legend`, ...allSeries.map(({ color, key, label }) => createElement("span", color, `${label} ${format(samples.at(-1)[key])}`)));
    drawTimeSeries(document.getElementById(`${name}-chart`), samples, spanMs, allSeries, format);
  }

  for (const [id, key, color, format] of [
    ["debited-bars", "debited_per_second", "accent", formatCompact],
    ["credited-bars", "credited_per_second", "info", formatCompact],
    ["delay-bars", "queueing_delay_ms", "critical", formatDuration],
    ["backlog-bars", "backlog_peak", "accent", formatCompact],
    ["fee-bars", "current_fee", "warning", (fee) => formatShardFee(fee, cluster)],
  ]) {
    const values = status.shards.map((shard) => Number(shard[key] ?? 0));
    setContent(`${id}-peak`, drawShardBars(document.getElementById(id), values, color, format));
  }

  const receiptsMax = Math.max(1, ...status.in_flight.receipts.flat());
  document.getElementById("heat-scale").style.background = `linear-gradient(90deg, ${HEAT_COLORS})`;
  setContent("heat-max", formatCompact(receiptsMax));
  setContent("heat-map-peak", drawHeatMap(document.getElementById("heat-map"), status.in_flight, cluster.shard_count, receiptsMax));
}
