// Obtains a token and polls the API.

import { createSample, renderCharts, renderDashboard, renderHealth } from "./view.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10_000;
const HISTORY_MS = 180_000;
const TOKEN_KEY = "bursa-token";

class UnauthorizedError extends Error {}

let cluster;
let status;
let samples = [];

/** Moves a token in the URL's fragment, which no server sees, out of the address bar. */
function storeFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", location.pathname);
  document.getElementById("login").close();
}

async function promptForToken() {
  const [dialog, input] = [document.getElementById("login"), document.getElementById("token")];
  document.getElementById("login-note").textContent = sessionStorage.getItem(TOKEN_KEY)
    ? "That token is unknown or revoked."
    : "The read scope is enough. client.toml has a token.";
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  if (input.value) sessionStorage.setItem(TOKEN_KEY, input.value.trim());
  input.value = "";
}

async function fetchJson(path) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!token) throw new UnauthorizedError();
  const headers = { Authorization: `Bearer ${encodeURIComponent(token)}` };
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.status === 401) throw new UnauthorizedError();
  if (!response.ok) throw new Error(`${path} returned status ${response.status}`);
  return response.json();
}

async function refreshDashboard() {
  status = await fetchJson("v1/status");
  if (cluster?.map_version !== status.map_version) cluster = await fetchJson("v1/cluster");
  // A cached status repeats its time, and a clock that jumped back makes later samples obsolete.
  const isKept = ({ timeMs }) => timeMs < status.unix_ms && timeMs >= status.unix_ms - HISTORY_MS;
  samples = [...samples.filter(isKept), createSample(status)];
  renderDashboard(cluster, status, samples);
}

addEventListener("hashchange", storeFragmentToken);
addEventListener("resize", () => samples.length > 0 && renderCharts(cluster, status, samples));
storeFragmentToken();

for (;;) {
  const interval = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  try {
    if (!document.hidden) await refreshDashboard();
  } catch (error) {
    if (error instanceof UnauthorizedError) {
      renderHealth("Token required", "warning", true);
      await promptForToken();
      continue;
    }
    console.error(error);
    renderHealth("This node does not answer", "critical", true);
  }
  await interval;
}
