// Polls the API, and marks the page as stale when the polls stop.

import { fetchJson, getAcceptedTime, isSignedOut, signIn, signOut } from "./api.js";
import { setContent } from "./dom.js";
import { formatInteger } from "./format.js";
import { discardResults, enableSearch } from "./search.js";
import { createSample, renderCharts, renderDashboard, renderStale } from "./view.js";

const POLL_INTERVAL_MS = 800;
/** At a fixed interval, every poll would see the same moment of a block. */
const POLL_JITTER_MS = 500;
/** A hidden tab polls too, so that its title stays true. */
const HIDDEN_POLL_INTERVAL_MS = 10_000;
const AGE_INTERVAL_MS = 250;
const HISTORY_MS = 180_000;
/** A live node answers a poll within the 3 s that it waits for a silent peer. */
const STALE_MS = 3700;
/** A silent node cannot report a revocation, so results, totals and hot accounts last only as long as a node's token lease. */
const UNCONFIRMED_TOKEN_MS_MAX = 10_000;

class RemovedNodeError extends Error {}

let clusterId;
let cluster;
let status;
let samples = [];
/** The `shards` of /v1/hot-accounts, or a `note` on why there are none. */
let hotAccounts = {};
let isSampling = false;
let receivedMs;
/** When the outstanding poll started. Browsers delay the timers of hidden tabs, so only this says that a node is slow. */
let pollStartMs;
/** Why the latest poll failed, if it did. */
let failure;
/** The acceptance of the token after which the results were last discarded. */
let expiredAcceptedMs;

async function refreshDashboard() {
  const newStatus = await fetchJson("v1/status");
  if (cluster?.map_version !== newStatus.map_version) cluster = await fetchJson("v1/cluster");
  if (newStatus.node_removed) throw new RemovedNodeError();
  clusterId ??= newStatus.cluster_id;
  // Search results, samples and currency decimals all belong to the first cluster.
  if (newStatus.cluster_id !== clusterId || cluster.cluster_id !== clusterId) return signOut("Another cluster answers at this address now.");
  [status, receivedMs, pollStartMs, failure] = [newStatus, Date.now(), undefined, undefined];
  // A cached status repeats its time, and a clock that jumped back makes later samples obsolete.
  const isKept = ({ timeMs }) => timeMs < status.unix_ms && timeMs >= status.unix_ms - HISTORY_MS;
  samples = [...samples.filter(isKept), createSample(status)];
  renderPage();
  if (!isSampling && !hotAccounts.isForbidden && !document.hidden) refreshHotAccounts();
}

/** Runs beside the polls, which a slow shard must not delay. */
async function refreshHotAccounts() {
  isSampling = true;
  try {
    hotAccounts = await fetchJson("v1/hot-accounts");
  } catch (error) {
    const isForbidden = error.status === 403;
    hotAccounts = { isForbidden, note: isForbidden ? "the heaviest accounts need a read token" : "the heaviest accounts are unavailable" };
  }
  isSampling = false;
  if (!getStaleReason()) renderPage();
}

/** A node that reaches no shard cannot know whether a token is revoked, so it refuses most. */
function describeFailure(error) {
  if (error instanceof RemovedNodeError) return { label: "This node was removed", advice: "Open another node of the cluster." };
  if (error.status == null) return { label: "This node does not answer" };
  if (!error.message.includes("contact with no shard")) return { label: `No status: ${error.message}` };
  const advice = "This node is in contact with no shard. To see its status, sign out and enter a metrics or admin token.";
  return { label: "Payments are stopped here", advice };
}

function getStaleReason() {
  return failure ?? (status && Date.now() - pollStartMs > STALE_MS ? { label: "No update from this node" } : undefined);
}

function renderPage() {
  if (isSignedOut()) return;
  if (status) renderDashboard(cluster, status, hotAccounts);
  renderAge();
  if (status) renderCharts(cluster, status, samples);
}

function renderAge() {
  if (isSignedOut()) return;
  const [reason, { classList }] = [getStaleReason(), document.documentElement];
  const wasStale = classList.contains("stale");
  classList.toggle("stale", reason != null);
  if (reason) renderStale(reason, cluster, status);
  if (reason) expireResults();
  if (!status) return;
  setContent("age", `data is ${formatInteger((Date.now() - receivedMs + status.age_ms) / 1000)} s old`);
  if (reason && !wasStale) renderCharts(cluster, status, samples);
}

/** Acts once per silence, so that a search during it can show its failure. */
function expireResults() {
  const acceptedMs = getAcceptedTime();
  if (acceptedMs === expiredAcceptedMs || Date.now() - acceptedMs < UNCONFIRMED_TOKEN_MS_MAX) return;
  expiredAcceptedMs = acceptedMs;
  discardResults("The results were discarded, because the node has stopped confirming the token.");
  hotAccounts = { isForbidden: hotAccounts.isForbidden, note: "the node has stopped confirming the token" };
  if (!status) return;
  status = { ...status, audit: null };
  renderPage();
}

/** Resolves when the next poll is due, which is at once when the tab is shown again. */
function waitForNextPoll() {
  const delayMs = (document.hidden ? HIDDEN_POLL_INTERVAL_MS : POLL_INTERVAL_MS) + Math.random() * POLL_JITTER_MS;
  return new Promise((resolve) => {
    document.onvisibilitychange = () => document.hidden || resolve();
    setTimeout(resolve, delayMs);
  });
}

addEventListener("resize", renderPage);
document.getElementById("sign-out").addEventListener("click", () => signOut());
for (const checkbox of document.querySelectorAll(".show-all input")) checkbox.addEventListener("change", renderPage);
enableSearch(() => cluster);
await signIn();
setInterval(renderAge, AGE_INTERVAL_MS);

while (!isSignedOut()) {
  const interval = waitForNextPoll();
  try {
    pollStartMs = Date.now();
    await refreshDashboard();
  } catch (error) {
    if (error.status === 403) signOut(`That token cannot read the status: ${error.message}.`);
    if (isSignedOut()) break;
    failure = describeFailure(error);
    renderAge();
    console.error(error);
  }
  await interval;
}
