// The search box, and the browser's history of its results.

import { createElement } from "./dom.js";
import { Search } from "./lookup.js";

/** Back and Forward restore this many results with their loaded pages. Older ones are read again. */
const KEPT_VIEW_COUNT = 20;

const input = document.getElementById("query");
const results = document.getElementById("results");
/** By the key in `history.state`. Browsers write that state to disk, so it holds nothing else. */
const queries = new Map();
/** By the same key, oldest first. */
const views = new Map();
let currentView;
let getCluster;

export function enableSearch(getLatestCluster) {
  getCluster = getLatestCluster;
  history.scrollRestoration = "manual";
  document.getElementById("search").addEventListener("submit", (event) => {
    event.preventDefault();
    openView({ text: input.value });
  });
  input.addEventListener("input", () => input.value || !currentView?.query.text || openView({ text: "" }));
  // A refresh patches these links in place, so they cannot have listeners of their own.
  document.querySelector("main").addEventListener("click", ({ target: { dataset } }) => {
    if (dataset.account) followLink({ text: dataset.account, account: dataset.account });
  });
  addEventListener("popstate", ({ state }) => restoreView(state?.key));
}

/** Forgets every search and its results, also those that Back and Forward would restore. */
export function discardResults(note) {
  if (views.size === 0) return;
  const hadResults = !results.hidden;
  showView(createView(undefined, { text: "" }));
  queries.clear();
  views.clear();
  results.replaceChildren(createElement("p", "note", note));
  results.hidden = !hadResults;
}

/** `query` has the `text` of the search box. A link's also has its exact `account` and `transferId`. */
function openView(query) {
  const key = Math.random();
  queries.set(key, query);
  history.pushState({ key }, "");
  showView(createView(key, query));
}

function followLink(query) {
  openView(query);
  focusResults();
}

function focusResults() {
  results.focus({ preventScroll: true });
  input.scrollIntoView();
}

function restoreView(key) {
  const view = views.get(key);
  if (!view || view.search?.isInterrupted) {
    showView(createView(key, queries.get(key) ?? { text: "" }));
    return focusResults();
  }
  showView(view);
  view.focusedElement.focus({ preventScroll: true });
  scrollTo(0, view.scrollY);
}

function createView(key, query) {
  const element = createElement("div");
  const view = { query, element, search: query.text ? new Search(query, element, getCluster, followLink) : undefined };
  views.set(key, view);
  if (views.size > KEPT_VIEW_COUNT) views.delete(views.keys().next().value);
  return view;
}

function showView(view) {
  if (currentView) {
    Object.assign(currentView, { scrollY, focusedElement: document.activeElement });
    currentView.search?.interrupt();
  }
  currentView = view;
  [input.value, results.hidden] = [view.query.text, !view.query.text];
  results.replaceChildren(view.element);
}
