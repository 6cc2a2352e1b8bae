// The table of the most urgent shards, with their heaviest accounts.

import { createElement, createRow, setContent } from "./dom.js";
import { formatInteger, formatPercent, formatShardFee } from "./format.js";
import { SEVERITIES, getShardConditions } from "./health.js";

const SHARD_ROW_COUNT = 6;
const COLUMNS = ["Shard", "State", "Leader", "Debited/s", "Credited/s", "Quota used", "Peak backlog", "Fee", "Heaviest payers", "Heaviest payees"];
/** An account with this fraction of all the cluster's transfers is highlighted. */
const DOMINANT_FRACTION = 0.05;

/** Sorts by descending rank, and keeps the order of equal ranks. */
export function sortByRank(items, getRank) {
  return items.toSorted((first, second) => getRank(second) - getRank(first));
}

/** Returns all `items` if the checkbox `id` is set, or else the `count` most urgent. */
export function selectVisibleItems(id, items, count, sortByUrgency) {
  const checkbox = document.getElementById(id);
  checkbox.parentElement.hidden = items.length <= count;
  return checkbox.checked || items.length <= count ? items : sortByUrgency(items).slice(0, count);
}

function getSeverity(shard) {
  return getShardConditions(shard)[0]?.severity ?? "good";
}

function sortByUrgency(shards) {
  return [
    (shard) => (shard.debited_per_second ?? 0) + (shard.credited_per_second ?? 0),
    (shard) => Number(shard.congested || shard.shedding),
    (shard) => SEVERITIES.indexOf(getSeverity(shard)),
  ].reduce(sortByRank, shards);
}

export function renderShards(cluster, status, hotAccounts) {
  const hotAccountsByShard = new Map(hotAccounts.shards?.map((entry) => [entry.shard, entry]));
  const createAccountList = (accounts = []) => {
    const items = accounts.map(({ account, name, share, transfers_per_second: rate }) => {
      const link = createElement("button", "link", name ?? account);
      link.dataset.account = name ?? account;
      const isDominant = rate >= DOMINANT_FRACTION * status.debited_per_second;
      return createElement("span", `hot-account${isDominant ? " dominant" : ""}`, link, ` (${formatPercent(100 * share)})`);
    });
    return items.length > 0 ? createElement("span", null, ...items) : "";
  };
  const createShardRow = (shard) => {
    const state = getShardConditions(shard).map(({ name }) => name);
    const { payers, payees } = hotAccountsByShard.get(shard.index) ?? {};
    const row = createRow(
      shard.index,
      createElement("span", `state ${getSeverity(shard)}`, state.join(", ") || "ok"),
      shard.leader == null ? "–" : `node ${shard.leader}`,
      formatInteger(shard.debited_per_second),
      formatInteger(shard.credited_per_second),
      formatPercent(shard.quota_percent),
      shard.serving ? formatInteger(shard.backlog_peak) : "–",
      shard.serving ? formatShardFee(shard.current_fee, cluster) : "–",
      createAccountList(payers),
      createAccountList(payees),
    );
    COLUMNS.forEach((name, index) => (row.cells[index].dataset.label = name));
    return row;
  };
  setContent("shard-columns", createElement("tr", null, ...COLUMNS.map((name) => createElement("th", null, name))));
  setContent("shard-note", hotAccounts.note ?? "an account's share of its shard is estimated from a sample");
  setContent("shards", ...selectVisibleItems("all-shards", status.shards, SHARD_ROW_COUNT, sortByUrgency).map(createShardRow));
}
