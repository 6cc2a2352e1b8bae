// An account's open holds.

import { createButton, createElement, createRow } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

const PAGE_LENGTH = 20;
const COLUMNS = ["Expires", "Kind", "Payee", "Amount", "Hold", "Reference"];

/** Returns the elements at once and fills them later, so that a failure hides no balance. */
export function createHoldList(account, search) {
  const [body, note] = [createElement("tbody"), createElement("span")];
  const head = createElement("tr", null, ...COLUMNS.map((name) => createElement("th", null, name)));
  let [cursor, isLoading] = ["", false];

  const createHoldRow = (hold) => {
    const row = createRow(
      formatTime(hold.expires_at_ms),
      "hold",
      search.createAccountLink(hold.to),
      search.formatAmount(hold.amount, account),
      search.createTransferLink(account, hold.id),
      createElement("bdi", null, hold.reference ?? ""),
    );
    COLUMNS.forEach((name, index) => (row.cells[index].dataset.label = name));
    return row;
  };
  const loadNextPage = async () => {
    if (isLoading) return;
    isLoading = true;
    try {
      const page = await search.fetchJson(`v1/accounts/${account}/holds?${new URLSearchParams({ cursor, limit: PAGE_LENGTH })}`);
      body.append(...page.holds.map(createHoldRow));
      cursor = page.next_cursor;
      note.replaceChildren(`${cursor == null ? "" : "The first "}${formatCount(body.rows.length, "open hold")}.`);
    } catch (error) {
      note.replaceChildren(createElement("span", "critical", `The holds could not be read: ${error.message}`));
    }
    [moreButton.hidden, isLoading] = [cursor == null, false];
  };
  const moreButton = createButton("Show more holds", loadNextPage);
  moreButton.hidden = true;
  loadNextPage();
  return [createElement("table", "statement holds", createElement("thead", null, head), body), createElement("p", "note", note, " ", moreButton)];
}
