// The search box: an account's balance and statement, or a transfer's trace.

import { fetchJson } from "./api.js";
import { createElement, createRow } from "./dom.js";
import { formatCount, formatInteger, formatMoney, formatTime } from "./format.js";

const PAGE_LENGTH = 20;
const ACCOUNT_PATTERN = /^(\d+|issuer|recovery|fees:\d+)$/;
const UUID_PATTERN = /(?:^|\s)([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})(?=\s|$)/gi;
const STATEMENT_COLUMNS = ["Time", "Kind", "Counterparty", "Amount", "Fee", "Balance", "Transfer"];

const STAGE_DESCRIPTIONS = {
  in_outbox: "Saved, and on its way to the payee's shard",
  queued: "Saved, and queued at the payee's shard",
  credited: "Credited",
  destination_unavailable: "Saved, and waiting for the payee's shard to have a leader",
  pair_halted: "Saved, and waiting for the halted pair of shards",
  rejected: "Rejected",
};

const input = document.getElementById("query");
const results = document.getElementById("results");
let getCluster;
let searchCount = 0;

export function enableSearch(getLatestCluster) {
  getCluster = getLatestCluster;
  document.getElementById("search").addEventListener("submit", (event) => {
    event.preventDefault();
    runSearch(input.value);
  });
  input.addEventListener("input", () => input.value || runSearch(""));
}

async function runSearch(text) {
  const searchIndex = ++searchCount;
  [input.value, results.hidden] = [text, !text.trim()];
  results.replaceChildren(createElement("p", "note", "Searching…"));
  if (results.hidden) return;
  const sections = await createSections(text.trim()).catch((error) => [createFailure(error)]);
  if (searchIndex === searchCount) results.replaceChildren(...sections);
}

async function createSections(text) {
  const matches = [...text.matchAll(UUID_PATTERN)];
  // An external id may be a UUID too, so each one is tried as the transfer's id.
  const traceGroups = matches.map(({ 0: match, 1: id, index }) =>
    createTraceSections((text.slice(0, index) + text.slice(index + match.length)).trim(), id),
  );
  const accounts = findAccounts(text).then((accounts) => Promise.all(accounts.map(createAccountSection)));
  const sections = (await Promise.all([accounts, ...traceGroups])).flat();
  if (sections.length > 0) return sections;
  const message = matches.length > 0 ? "A transfer id needs its payer, as in: @alice UUID, or issuer UUID for a mint." : "";
  return [createElement("p", null, `No account matches “${text}”. ${message}`)];
}

/** Returns nothing for a 404, and for a 400, which a text that is too long for an id gets. */
async function fetchOptional(path) {
  try {
    return await fetchJson(path);
  } catch (error) {
    if (![400, 404].includes(error.status)) throw error;
  }
}

/** `123` may be one account's id and another's external id, so both are returned. */
async function findAccounts(text) {
  const externalIds = text.startsWith("@") ? [text.slice(1), text] : [text];
  const paths = externalIds.map((id) => `v1/accounts?${new URLSearchParams({ external_id: id })}`);
  if (ACCOUNT_PATTERN.test(text)) paths.unshift(`v1/accounts/${text}`);
  const accounts = (await Promise.all(paths.map(fetchOptional))).filter(Boolean);
  return [...new Map(accounts.map((account) => [getReference(account), account])).values()];
}

/** `JSON.parse` rounds the id of a system account, so its name is used. */
function getReference(account) {
  return account.name ?? account.id;
}

function formatAmount(minorUnits) {
  return formatMoney(minorUnits, getCluster().currency_decimals);
}

function createFailure(error) {
  return createElement("p", "critical", `The search failed: ${error.message}`);
}

function createButton(label, handleClick) {
  const button = createElement("button", "link", label);
  button.addEventListener("click", handleClick);
  return button;
}

function createAccountLink(reference) {
  return createButton(reference, () => runSearch(`${reference}`));
}

function createSection(title, fields, ...children) {
  const items = fields.flatMap(([name, value]) => [createElement("dt", null, name), createElement("dd", null, value)]);
  const heading = createElement("h2", null, title, createElement("span", "legend", `read at ${formatTime(Date.now())}`));
  return createElement("article", null, heading, createElement("dl", null, ...items), ...children);
}

async function createAccountSection(account) {
  const fields = [["Balance", formatAmount(account.balance) + (account.frozen ? " (frozen)" : "")]];
  if (account.external_id != null) fields.push(["External id", createElement("bdi", null, account.external_id)]);
  if (account.name === "recovery") {
    const note = "It has no statement. `bursa cluster recovery-report` lists its payments.";
    return createSection("Account recovery", fields, createElement("p", "note", note));
  }
  return createSection(`Account ${getReference(account)}`, fields, ...(await createStatement(getReference(account))));
}

async function createStatement(reference) {
  const [body, note] = [createElement("tbody"), createElement("p", "note")];
  let cursor = "";
  const appendPage = async () => {
    const page = await fetchJson(`v1/accounts/${reference}/statement?${new URLSearchParams({ cursor, limit: PAGE_LENGTH })}`);
    cursor = page.next_cursor;
    body.append(...page.lines.map(createStatementRow));
    const count = formatCount(body.rows.length, "line");
    if (page.lines.length < PAGE_LENGTH) return note.replaceChildren(`The whole statement: ${count}, oldest first.`);
    note.replaceChildren(`The oldest ${count}. `, createButton("Show more", loadNextPage));
  };
  const loadNextPage = () => {
    note.replaceChildren("Loading…");
    appendPage().catch((error) => note.replaceChildren(createFailure(error)));
  };
  await appendPage();
  const head = createElement("tr", null, ...STATEMENT_COLUMNS.map((name) => createElement("th", null, name)));
  return [createElement("div", "scroll", createElement("table", null, createElement("thead", null, head), body)), note];
}

function createStatementRow(line) {
  const [payer, payee, isDebit] = [line.from_name ?? line.from, line.to_name ?? line.to, line.kind === "debit"];
  return createRow(
    formatTime(line.unix_ms),
    line.kind,
    createAccountLink(isDebit ? payee : payer),
    formatAmount(isDebit ? `-${line.amount}` : line.amount),
    isDebit ? formatAmount(line.fee) : "",
    formatAmount(line.balance),
    createButton(line.id, () => runSearch(`${payer} ${line.id}`)),
  );
}

async function createTraceSections(payerText, id) {
  const createTraceSection = async (payer) => {
    const title = `Transfer ${id}`;
    const fields = [["Payer", createAccountLink(getReference(payer))]];
    const trace = await fetchOptional(`v1/accounts/${getReference(payer)}/transfers/${id}/trace`);
    if (!trace) return createSection(title, [...fields, ["Stage", "No outcome for this payer. An attempt may still be in progress."]]);
    const { result, stage } = trace;
    // A cancelled id has no payee and no amount.
    if (result.reason !== "cancelled") {
      fields.push(["Payee", createAccountLink(trace.to_name ?? trace.to)], ["Amount", formatAmount(trace.amount)]);
    }
    if (result.fee != null) fields.push(["Fee", formatAmount(result.fee)], ["Shards", `${trace.source_shard} → ${trace.destination_shard}`]);
    fields.push(["Recorded", `${formatTime(trace.unix_ms)}, block ${formatInteger(trace.height)}`]);
    fields.push(["Stage", (STAGE_DESCRIPTIONS[stage] ?? stage) + (result.reason ? `: ${result.reason}` : "")]);
    if (trace.receipts_ahead != null) {
      fields.push(["Receipts ahead", formatInteger(trace.receipts_ahead)]);
      fields.push(["Blocks left", `at most ${formatInteger(trace.blocks_left_max)} after its save`]);
    }
    return createSection(title, fields);
  };
  return payerText ? Promise.all((await findAccounts(payerText)).map(createTraceSection)) : [];
}
