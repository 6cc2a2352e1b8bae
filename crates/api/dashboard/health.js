// Derives what is wrong from a status. Every condition that holds is reported, so none hides another.

import { formatCount, formatInteger, formatList, formatMoney } from "./format.js";

export const SEVERITIES = ["good", "warning", "critical"];

/** A background audit starts every 10 s. */
const AUDIT_AGE_MS_MAX = 25_000;

/** Most severe first. Under one with `stopsPayments`, the shard saves no transfer. */
const SHARD_CONDITIONS = [
  {
    name: "diverged",
    severity: "critical",
    stopsPayments: true,
    isPresent: (shard) => shard.health === "diverged",
    advice: "Its replicas hold conflicting commits. Run bursa cluster recover-shard.",
  },
  {
    name: "copied files",
    severity: "critical",
    stopsPayments: true,
    isPresent: (shard) => shard.awaits_resume,
    advice: "If you moved the replicas, run bursa cluster resume-shard --all. If they are old copies, stop them.",
  },
  {
    name: "no leader",
    severity: "critical",
    stopsPayments: true,
    isPresent: (shard) => shard.health === "leaderless" && !shard.awaits_resume,
    advice: "Bring back a majority of each shard's nodes. If their disks are gone, see bursa cluster recover-shard.",
  },
  {
    name: "rewound",
    severity: "critical",
    stopsPayments: true,
    isPresent: (shard) => shard.recovery_phase === "rewound",
    advice: "Another shard has seen entries that it lost. Run bursa cluster recover-shard.",
  },
  {
    name: "reconciling",
    severity: "critical",
    stopsPayments: true,
    isPresent: (shard) => shard.recovery_phase === "reconciling",
    advice: "A recovered shard opens once it has reconciled with every other shard.",
  },
  {
    name: "disk full",
    severity: "critical",
    stopsPayments: true,
    isPresent: (shard) => shard.disk_full,
    advice: "New transfers are refused until the leader and a majority of the replicas are up and have free space.",
  },
  {
    name: "stalled",
    severity: "critical",
    stopsPayments: true,
    isPresent: (shard) => shard.health === "refusing" && shard.recovery_phase === "open" && !shard.disk_full && shard.halted_pair_count === 0,
    advice: "The leader has applied nothing for 5 s. Check its nodes' disks and links.",
  },
  {
    name: "replica mismatch",
    label: "Replica mismatch",
    severity: "critical",
    isPresent: (shard) => shard.replica_mismatch,
    advice: "A replica stopped or diverged. Keep its state directory and log.",
  },
  {
    name: "pair halted",
    label: "Pair halted",
    severity: "critical",
    isPresent: (shard) => shard.halted_pair_count > 0,
    advice: "Transfers between the pair's shards are refused until the rewound one has reconciled.",
  },
  {
    name: "damaged",
    label: "Damaged files",
    severity: "warning",
    isPresent: (shard) => shard.health === "damaged",
    advice: "A history file or an archived object is not repaired yet. Erase no node until it is.",
  },
  {
    name: "id index incomplete",
    label: "Id index incomplete",
    severity: "warning",
    isPresent: (shard) => shard.nodes_without_id_index.length > 0,
    advice: "A replica needs the archive or a repair to check random transfer ids. Erase no node until it can.",
  },
  {
    name: "receipts overdue",
    label: "Receipts overdue",
    severity: "warning",
    isPresent: (shard) => shard.receipts_overdue && shard.serving,
    advice: "Their destination is down, cut off or halted. It is the bright column of the heat map.",
  },
  {
    name: "overloaded",
    label: "Overloaded",
    severity: "warning",
    isPresent: (shard) => shard.shedding,
    advice: "The leader gets more transfers than it can save, and sheds some as overloaded, the heaviest payers' first.",
  },
  {
    name: "congested",
    label: "Congested",
    severity: "warning",
    isPresent: (shard) => shard.congested,
    advice: "Demand exceeds the receipt quota, so transfers with the lowest max_fee are refused.",
  },
  {
    name: "leader starting",
    label: "Leader starting",
    severity: "warning",
    isPresent: (shard) => shard.leader != null && !shard.serving && shard.health !== "refusing",
    advice: "Transfers wait until the new leader has loaded its state.",
  },
  {
    name: "degraded",
    label: "Degraded",
    severity: "warning",
    isPresent: (shard) => shard.health === "degraded",
    advice: "A replica is missing, behind or on an unhealthy node, so another failure may stop payments.",
  },
];

export function getShardConditions(shard) {
  return SHARD_CONDITIONS.filter(({ isPresent }) => isPresent(shard));
}

export function getNodeSeverity(node) {
  return { ready: "good", not_ready: "warning", slow_disk: "warning", slow_network: "warning", slow_cpu: "warning" }[node.health] ?? "critical";
}

export function getHealthName(node) {
  return node.health.replaceAll("_", " ").replace("cpu", "CPU");
}

export function getNodeAddress(cluster, index) {
  const node = cluster.nodes.find((node) => node.index === index);
  return node && `${node.host.includes(":") ? `[${node.host}]` : node.host}:${node.client_port}`;
}

/** An audit needs every shard, so without them the latest one says nothing about the present. */
export function isAuditCurrent({ audit, audit_age_ms: ageMs, shards }) {
  return audit != null && ageMs <= AUDIT_AGE_MS_MAX && shards.every((shard) => shard.leader != null && shard.recovery_phase === "open");
}

/** Returns `{severity, text}` items, most severe first. Those with a `label` are on the badge too. */
export function findProblems(cluster, status) {
  const problems = [
    ...findAuditProblems(cluster, status),
    ...findStoppedPayments(status),
    ...findNodeProblems(cluster, status),
    ...findShardProblems(status),
    ...findArchiveProblems(status),
    ...findRetainedHistories(status),
    ...findRedundancyProblems(status),
    ...findRefusals(status),
  ];
  return problems.toSorted((first, second) => SEVERITIES.indexOf(second.severity) - SEVERITIES.indexOf(first.severity));
}

function findAuditProblems(cluster, { audit }) {
  if (audit?.ok !== false) return [];
  const totals = audit.assets?.find((asset) => !asset.ok) ?? { ...audit, decimals: cluster.currency_decimals };
  const total = BigInt(totals.balances) + BigInt(totals.fees) + BigInt(totals.in_flight);
  const excess = total - BigInt(totals.supply) - BigInt(totals.recovery_adjustment);
  const [cause, amount] = excess === 0n ? ["Closed accounts hold", totals.closed_balances] : ["The money differs from the supply by", excess];
  const unit = totals.code && audit.assets.length > 1 ? ` ${totals.code}` : "";
  const text = `${cause} ${formatMoney(amount, totals.decimals)}${unit}. Stop accepting transfers, and confirm with bursa audit.`;
  return [{ label: "Audit mismatch", severity: "critical", text }];
}

function findStoppedPayments({ shards }) {
  const isStopped = (shard) => getShardConditions(shard).some(({ stopsPayments }) => stopsPayments);
  const count = shards.filter(isStopped).length;
  if (count === 0) return [];
  const extent = count < shards.length ? ` on ${formatInteger(count)} of ${formatCount(shards.length, "shard")}` : "";
  return [{ label: `Payments are stopped${extent}`, severity: "critical" }];
}

function findNodeProblems(cluster, { nodes }) {
  const unhealthyNodes = nodes.filter((node) => node.health !== "ready");
  return [...Map.groupBy(unhealthyNodes, getHealthName)].map(([health, group]) => {
    const names = group.map(({ index }) => `node ${index} (${getNodeAddress(cluster, index)})`);
    return {
      label: `${group.length === 1 ? `Node ${group[0].index}` : formatCount(group.length, "node")}: ${health}`,
      severity: getNodeSeverity(group[0]),
      text: `${capitalizeText(health)}: ${formatList(names)}.`,
    };
  });
}

function findShardProblems({ shards }) {
  return SHARD_CONDITIONS.flatMap(({ name, label, severity, isPresent, advice }) => {
    const indexes = shards.filter((shard) => isPresent(shard)).map((shard) => shard.index);
    if (indexes.length === 0) return [];
    const subject = indexes.length === shards.length ? "every shard" : `shard${indexes.length > 1 ? "s" : ""} ${formatList(indexes)}`;
    return [{ label, severity, text: `${capitalizeText(name)}: ${subject}. ${advice}` }];
  });
}

function findArchiveProblems({ nodes }) {
  const failingNodes = nodes.filter((node) => node.archive_error != null);
  if (failingNodes.length === 0) return [];
  const names = formatList(failingNodes.map(({ index }) => `node ${index}`));
  const text = `Archive unavailable: ${names}. History stays on local disk. ${failingNodes[0].archive_error}`;
  return [{ label: "Archive unavailable", severity: "warning", text }];
}

function findRetainedHistories({ nodes }) {
  const names = nodes.filter((node) => node.retained_history_count > 0).map(({ index }) => `node ${index}`);
  if (names.length === 0) return [];
  const text = `Retained histories: ${formatList(names)}. They may hold confirmed transfers that the ledger lacks. See bursa cluster retained list.`;
  return [{ label: "Retained histories", severity: "warning", text }];
}

function findRedundancyProblems({ shards, critical_zones: zones }) {
  if (shards.some((shard) => shard.health === "no_redundancy")) {
    return [{ label: "No redundancy", severity: "warning", text: "With fewer than 3 nodes, the cluster survives no node's failure." }];
  }
  const losses = Object.entries(zones ?? {}).map(([zone, count]) => `losing ${zone} stops ${formatCount(count, "shard")}`);
  if (losses.length === 0) return [];
  const text = `${capitalizeText(formatList(losses))}. To survive the failure of a zone, the cluster needs working nodes in 3 zones.`;
  return [{ label: "No zone redundancy", severity: "warning", text }];
}

/** Congestion has its own label, but a burst between two polls shows only in the refusals. */
function findRefusals({ refused_per_second: rate, shards }) {
  if (!rate || shards.some((shard) => shard.congested)) return [];
  return [{ label: "Refusing transfers", severity: "warning" }];
}

function capitalizeText(text) {
  return text[0].toUpperCase() + text.slice(1);
}
