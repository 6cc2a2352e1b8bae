// An account's statement, newest first.

import { createButton, createElement, createRow } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

/** Each click on "Show more" doubles the lines shown, up to the longest page. */
const FIRST_PAGE_LENGTH = 20;
const PAGE_LENGTH_MAX = 1000;
const SEARCHED_LINE_COUNT_MAX = 20_000;
const COLUMNS = ["Time", "Kind", "Counterparty", "Amount", "Fee", "Balance", "Transfer", "Reference"];

function fetchPage(account, cursor, limit, search) {
  return search.fetchJson(`v1/accounts/${account}/statement?${new URLSearchParams({ order: "desc", cursor, limit })}`);
}

/** Returns the `line` that credits `id` to `account`, or else how much of the statement was searched. */
export async function findCredit(account, id, search) {
  let [cursor, searchedCount] = ["", 0];
  while (searchedCount < SEARCHED_LINE_COUNT_MAX) {
    const { lines, next_cursor: nextCursor } = await fetchPage(account, cursor, PAGE_LENGTH_MAX, search);
    const line = lines.find((line) => line.id === id && line.kind !== "debit");
    if (line || lines.length === 0) return { line, isWhole: true };
    [cursor, searchedCount] = [nextCursor, searchedCount + lines.length];
  }
  return { searchedCount, isWhole: false };
}

/**
 * Returns the elements at once and fills them later, so that a failure hides no balance.
 * `showBalance` gets the balance after the newest line.
 */
export function createStatement(account, search, showBalance) {
  const [body, note] = [createElement("tbody"), createElement("span")];
  const head = createElement("tr", null, ...COLUMNS.map((name) => createElement("th", null, name)));
  let [cursor, isLoading] = ["", false];

  const appendPage = async () => {
    const [firstRow, limit] = [body.rows.length, Math.min(Math.max(FIRST_PAGE_LENGTH, body.rows.length), PAGE_LENGTH_MAX)];
    // A page may be shorter than its limit, so only an empty one ends the statement.
    let isWhole = false;
    while (!isWhole && body.rows.length < firstRow + limit) {
      const page = await fetchPage(account, cursor, firstRow + limit - body.rows.length, search);
      if (body.rows.length === 0 && page.lines.length > 0) showBalance(page.lines[0].balance);
      [cursor, isWhole] = [page.next_cursor, page.lines.length === 0];
      body.append(...page.lines.map((line) => createLineRow(line, search)));
    }
    const count = formatCount(body.rows.length, "line");
    note.replaceChildren(isWhole ? `The whole statement: ${count}, newest first.` : `The newest ${count}.`);
    if (isWhole && document.activeElement === moreButton) {
      (body.rows[firstRow] ?? body.lastChild)?.querySelector("button").focus({ preventScroll: true });
    }
    moreButton.hidden = isWhole;
  };
  const loadNextPage = async () => {
    if (isLoading) return;
    isLoading = true;
    note.replaceChildren("Loading…");
    try {
      await appendPage();
    } catch (error) {
      note.replaceChildren(createElement("span", "critical", `The statement could not be read: ${error.message}`));
      moreButton.hidden = false;
    }
    isLoading = false;
  };
  const moreButton = createButton("Show more", loadNextPage);
  moreButton.hidden = true;
  loadNextPage();
  return [createElement("table", "statement", createElement("thead", null, head), body), createElement("p", "note", note, " ", moreButton)];
}

function createLineRow(line, search) {
  const [payer, payee, isDebit] = [line.from_name ?? line.from, line.to_name ?? line.to, line.kind === "debit"];
  const row = createRow(
    formatTime(line.unix_ms),
    line.kind + (line.refund_of ? " (refund)" : line.is_seizure ? " (seizure)" : ""),
    search.createAccountLink(isDebit ? payee : payer),
    search.formatAmount(isDebit ? `-${line.amount}` : line.amount, payer),
    isDebit ? search.formatAmount(line.fee, payer) : "",
    search.formatAmount(line.balance, payer),
    search.createTransferLink(line.first_payer ?? payer, line.id),
    createElement("bdi", null, line.reference ?? ""),
  );
  COLUMNS.forEach((name, index) => (row.cells[index].dataset.label = name));
  return row;
}
