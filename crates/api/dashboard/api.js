// The token, and requests to the node that served the page.
//
// The token and what it reads stay in this document's memory. Browsers write URLs, `history.state`
// and `sessionStorage` to disk, where they outlive the session.

const REQUEST_TIMEOUT_MS = 15_000;
/** Carries the reason for a sign-out across its reload. */
const NOTE_KEY = "bursa-sign-out-note";
const DEFAULT_NOTE = "The read scope is enough. client.toml has a token.";
const LINK_NOTE = "A token in a link is not accepted, because the browser's history keeps it. Revoke that token, and enter another.";
/** Strings are matched so that the digits in them are skipped. */
const JSON_TOKEN_PATTERN = /"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g;

const session = new AbortController();
let token;
/** When the node last answered a request with the token, which shows that it was not revoked. */
let acceptedMs;

export class ApiError extends Error {
  constructor(status, problem) {
    super(problem.detail);
    [this.status, this.problem] = [status, problem];
  }
}

export function isSignedOut() {
  return session.signal.aborted;
}

export function getAcceptedTime() {
  return acceptedMs;
}

/** Resolves once a token has been entered. */
export async function signIn() {
  const [dialog, input, note] = ["login", "token", "login-note"].map((id) => document.getElementById(id));
  note.textContent = removeFragmentToken() ? LINK_NOTE : (sessionStorage.getItem(NOTE_KEY) ?? DEFAULT_NOTE);
  sessionStorage.removeItem(NOTE_KEY);
  addEventListener("hashchange", () => removeFragmentToken() && signOut(LINK_NOTE));
  // The back/forward cache would restore the document, with its token, after a later sign-out.
  addEventListener("pagehide", discardSession);
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
  while (!token) {
    dialog.showModal();
    await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
    [token, input.value] = [input.value.trim(), ""];
  }
}

/** Returns whether the URL had a token. */
function removeFragmentToken() {
  if (!new URLSearchParams(location.hash.slice(1)).has("token")) return false;
  history.replaceState(null, "", location.pathname);
  return true;
}

/** The next sign-in dialog shows `note`. */
export function signOut(note = DEFAULT_NOTE) {
  if (isSignedOut()) return;
  discardSession();
  sessionStorage.setItem(NOTE_KEY, note);
  location.reload();
}

/** A reload alone would leave the page on screen for as long as the node is silent. */
function discardSession() {
  token = undefined;
  session.abort();
  document.title = "Bursa";
  document.body.replaceChildren();
}

/** Signs out if the token is unknown or revoked. */
export async function fetchJson(path, abortSignal) {
  const headers = { Authorization: `Bearer ${encodeURIComponent(token)}` };
  const signal = AbortSignal.any([session.signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS), abortSignal].filter(Boolean));
  const response = await fetch(path, { headers, signal, cache: "no-store" });
  if (response.status === 401) signOut("That token is unknown or revoked.");
  const body = parseJson(await response.text());
  if (!response.ok) throw new ApiError(response.status, body);
  acceptedMs = Date.now();
  return body;
}

/** Returns an integer above 2^53, such as an account id, as a string, since a number would round it. */
function parseJson(text) {
  const quoteUnsafeInteger = (match) => (/^\d+$/.test(match) && !Number.isSafeInteger(Number(match)) ? `"${match}"` : match);
  return JSON.parse(text.replace(JSON_TOKEN_PATTERN, quoteUnsafeInteger));
}
