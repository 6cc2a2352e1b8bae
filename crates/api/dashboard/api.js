// The token, and requests to the node that served the page.

const REQUEST_TIMEOUT_MS = 15_000;
const TOKEN_KEY = "bursa-token";

export class ApiError extends Error {
  constructor(status, detail) {
    super(detail);
    this.status = status;
  }
}

/** Moves a token in the URL's fragment, which no server sees, out of the address bar. */
export function storeFragmentToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!token) return;
  sessionStorage.setItem(TOKEN_KEY, token);
  history.replaceState(null, "", location.pathname);
  document.getElementById("login").close();
}

function describeRefusal({ status, message }) {
  if (!sessionStorage.getItem(TOKEN_KEY)) return "The read scope is enough. client.toml has a token.";
  return status === 401 ? "That token is unknown or revoked." : `That token cannot read the status: ${message}.`;
}

export async function promptForToken(error) {
  const [dialog, input] = [document.getElementById("login"), document.getElementById("token")];
  document.getElementById("login-note").textContent = describeRefusal(error);
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  if (input.value) sessionStorage.setItem(TOKEN_KEY, input.value.trim());
  input.value = "";
}

/** The reload also discards the data that the token read. */
export function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
}

export async function fetchJson(path, abortSignal) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!token) throw new ApiError(401, "no token");
  const headers = { Authorization: `Bearer ${encodeURIComponent(token)}` };
  const signal = AbortSignal.any([AbortSignal.timeout(REQUEST_TIMEOUT_MS), abortSignal].filter(Boolean));
  const response = await fetch(path, { headers, signal });
  const body = await response.json();
  if (!response.ok) throw new ApiError(response.status, body.detail);
  return body;
}
