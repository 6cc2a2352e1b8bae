// One search: the accounts and transfers that a text may name.

import { fetchJson } from "./api.js";
import { createButton, createElement } from "./dom.js";
import { formatCount, formatInteger, formatMoney, formatTime, getAssetId } from "./format.js";
import { createHoldList } from "./holds.js";
import { createStatement, findCredit } from "./statement.js";

const ACCOUNT_PATTERN = /^(\d+|(issuer|recovery|fees:\d+)(@\d+)?)$/;
const UUID_PATTERN = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}";
/** As on the command line. Without an external id, it names all accounts of the group or shard. */
const MEMBER_PATTERN = /^(?<kind>group|shard):(?<name>.+)$/s;
/** One space separates the parts. Any other white space may belong to an external id. */
const TRANSFER_PATTERNS = [`^(?<account>.+)\\s(?<id>${UUID_PATTERN})\\s*$`, `^\\s*(?<id>${UUID_PATTERN})\\s(?<account>.+)$`].map(
  (pattern) => new RegExp(pattern, "i"),
);

const STAGE_DESCRIPTIONS = {
  in_outbox: "Saved, and on its way to the payee's shard",
  queued: "Saved, and at the payee's shard, which has not reported its credit",
  credited: "Credited",
  destination_unavailable: "Saved, and waiting for the payee's shard to have a leader",
  pair_halted: "Saved, and waiting for the halted pair of shards",
  rejected: "Rejected",
  incomplete: "A recovery has lost some legs, and a resend pays them",
};
const HOLD_ENDINGS = { voided: "Voided, and its funds were released", expired: "Expired, and its funds were released" };
const LISTED_ACCOUNT_COUNT_MAX = 100;

/**
 * Each reading of the text may be on another shard. So each is shown as soon as it is found, and
 * one whose shard is down fails alone.
 */
export class Search {
  /** It was stopped before every request had an answer. */
  isInterrupted = false;
  #pendingRequestCount = 0;
  #controller = new AbortController();
  #shownKeys = new Set();
  #assets = [];
  #getCluster;
  #followLink;

  constructor(query, element, getCluster, followLink) {
    [this.#getCluster, this.#followLink] = [getCluster, followLink];
    this.#run(query, element);
  }

  /** A browser has six connections to a node, which lookups on a dead shard would use up. */
  interrupt() {
    if (this.#pendingRequestCount === 0) return;
    this.isInterrupted = true;
    this.#controller.abort();
  }

  /** Every request of the search goes through here, so that `interrupt` aborts it. */
  async fetchJson(path) {
    this.#pendingRequestCount += 1;
    try {
      return await fetchJson(path, this.#controller.signal);
    } finally {
      this.#pendingRequestCount -= 1;
    }
  }

  /** `#loadAssets` must have had `account`, or another of its asset. */
  formatAmount(minorUnits, account) {
    const assetId = getAssetId(account);
    return formatMoney(minorUnits, assetId === 0 ? this.#getCluster().currency_decimals : this.#assets[assetId].decimals);
  }

  async #loadAssets(accounts) {
    if (accounts.every((account) => getAssetId(account) < Math.max(1, this.#assets.length))) return;
    this.#assets = (await this.fetchJson("v1/assets")).assets;
  }

  createAccountLink(account) {
    return createButton(account, () => this.#followLink({ text: `${account}`, account }));
  }

  createTransferLink(account, transferId) {
    return createButton(transferId, () => this.#followLink({ text: `${account} ${transferId}`, account, transferId }));
  }

  async #run(query, element) {
    const readings = listReadings(query);
    const slots = readings.map(() => createElement("div"));
    const [note, failures] = [createElement("p", "note", "Searching…"), createElement("div")];
    element.append(...slots, note, failures);
    const showReading = async (reading, index) => {
      try {
        slots[index].append(...(await this.#createSections(reading)));
      } catch (error) {
        failures.append(createElement("p", "critical", `The lookup of ${reading.description} failed: ${error.message}`));
      }
    };
    await Promise.all(readings.map(showReading));
    if (element.querySelector("article, .critical")) return note.remove();
    note.replaceWith(createElement("p", "verbatim", describeNoMatch(query.text)));
  }

  /** Returns nothing for a 404 that explains nothing, and for a 400, which a text that is too long for an id gets. */
  async #fetchOptional(path) {
    try {
      return await this.fetchJson(path);
    } catch (error) {
      if (error.problem?.unpaid_row_of != null) return error.problem;
      if (![400, 404].includes(error.status)) throw error;
    }
  }

  async #createSections({ path, description, transferId }) {
    const account = await this.#fetchOptional(path);
    if (!account) return [];
    if (account.accounts) return this.#createGroupSections(description, account.accounts);
    const reference = account.name ?? account.id;
    const key = `${reference} ${transferId}`;
    if (this.#shownKeys.has(key)) return [];
    this.#shownKeys.add(key);
    await this.#loadAssets([reference]);
    return [transferId ? await this.#createTransferSection(reference, transferId) : this.#createAccountSection(reference, account)];
  }

  /** A group of one account that has its name is just that account. */
  async #createGroupSections(description, accounts) {
    if (accounts.length <= 1 && accounts.every((account) => account.group === account.external_id)) return [];
    const listed = accounts.slice(0, LISTED_ACCOUNT_COUNT_MAX);
    await this.#loadAssets(listed.map((account) => account.id));
    const fields = listed.map(({ id, external_id: externalId, balance, asset }) => [
      createElement("bdi", "verbatim", formatExternalId(externalId)),
      createElement("span", null, this.createAccountLink(id), `: ${this.formatAmount(balance, id)}${asset === "default" ? "" : ` ${asset}`}`),
    ]);
    const notes = listed.length < accounts.length ? [createElement("p", "note", `The first ${listed.length} of ${formatCount(accounts.length, "account")}.`)] : [];
    return [createSection(`Accounts of ${description}`, fields, ...notes)];
  }

  #createAccountSection(reference, account) {
    const balance = createElement("span", null, this.formatAmount(account.balance, reference));
    const fields = [["Balance", createElement("span", null, balance, account.frozen ? " (frozen)" : "")]];
    if (Number(account.held) > 0) fields.push(["Held", this.formatAmount(account.held, reference)]);
    if (Number(account.debt) > 0) fields.push(["Debt", this.formatAmount(account.debt, reference)]);
    if (account.asset && account.asset !== "default") fields.push(["Asset", account.asset]);
    if (account.status !== "open") fields.push(["Status", account.status]);
    if (account.external_id != null) fields.push(["External id", createElement("bdi", "verbatim", formatExternalId(account.external_id))]);
    if (account.group != null && account.group !== account.external_id) fields.push(["Group", createElement("bdi", "verbatim", formatExternalId(account.group))]);
    // The statement is a later read than the account, so its balance replaces the account's.
    const showBalance = (minorUnits) => {
      balance.textContent = this.formatAmount(minorUnits, reference);
      section.querySelector(".legend").replaceWith(createReadTime());
    };
    const statement =
      account.name?.startsWith("recovery")
        ? [createElement("p", "note", "It has no statement. `bursa cluster recovery-report` lists its payments.")]
        : createStatement(reference, this, showBalance);
    const holds = Number(account.held) > 0 ? createHoldList(reference, this) : [];
    const section = createSection(`Account ${reference}`, fields, ...holds, ...statement);
    return section;
  }

  /** An id is unique per payer, so only the statement of a payee can lead to the transfer. */
  async #createTransferSection(account, id) {
    const fetchTrace = (payer) => this.#fetchOptional(`v1/accounts/${payer}/transfers/${id}/trace`);
    const fetchHold = (payer) => this.#fetchOptional(`v1/accounts/${payer}/holds/${id}`);
    const createOutcomeSection = async (trace, hold) => {
      await this.#loadAssets([trace, ...(trace.legs ?? [])].map(getPayer));
      const kind = hold ? "Hold" : trace.is_seizure ? "Seizure" : trace.is_sweep ? "Sweep" : "Transfer";
      return createSection(`${kind} ${id}`, this.#listTraceFields(trace, hold));
    };
    let ownTrace = await fetchTrace(account);
    if (ownTrace?.unpaid_row_of != null) {
      return createSection(`Payroll row ${id}`, [
        ["Payer", this.createAccountLink(account)],
        ["Payroll", createElement("bdi", "verbatim", ownTrace.unpaid_row_of)],
        ["Stage", "Still to be paid by this payroll. Do not pay it another way."],
      ]);
    }
    const hold = await fetchHold(account);
    if (hold?.state === "held") return createSection(`Hold ${id}`, this.#listHoldFields(hold));
    // An open hold has no trace, and one that has just ended has one now.
    if (hold) ownTrace ??= await fetchTrace(account);
    // A cancel that names the payee stores its rejection there, although the transfer is paid.
    if (ownTrace && ownTrace.result.reason !== "cancelled") return createOutcomeSection(ownTrace, hold);
    const { line, searchedCount, isWhole } = await findCredit(account, id, this);
    const payer = line?.first_payer ?? line?.from_name ?? line?.from;
    const trace = line && (await fetchTrace(payer));
    if (trace) return createOutcomeSection(trace, await fetchHold(payer));
    const extent = isWhole ? "" : ` in its newest ${formatCount(searchedCount, "line")}`;
    const payerOutcome = ownTrace
      ? `Rejected: cancelled, at ${formatTime(ownTrace.unix_ms)}. That does not affect another payer's transfer with this id.`
      : "No outcome. If it sent this id, an attempt may still be in progress.";
    return createSection(`Transfer ${id}`, [
      ["Account", this.createAccountLink(account)],
      ["As payer", payerOutcome],
      ["As payee", `No credit${extent}. Search with the payer to see the outcome.`],
    ]);
  }

  #listHoldFields(hold) {
    return [
      ["Payer", this.createAccountLink(hold.from)],
      ["Payee", this.createAccountLink(hold.to)],
      ["Amount", this.formatAmount(hold.amount, hold.from)],
      ["Stage", "Held, and not yet captured"],
      ["Expires", formatTime(hold.expires_at_ms)],
    ];
  }

  /** `hold` is present if the trace is that of a hold's ending. */
  #listTraceFields(trace, hold) {
    const { result, stage } = trace;
    const hasSeveralAssets = new Set(trace.legs?.map((leg) => getAssetId(getPayer(leg)))).size > 1;
    const formatAmount = (amount, payer) => this.formatAmount(amount, payer) + (hasSeveralAssets ? ` ${this.#assets[getAssetId(payer)].code}` : "");
    const legsByPayer = Map.groupBy(trace.legs ?? [], getPayer);
    const hasRejectedLegs = stage === "rejected" && trace.leg_count > 1;
    const [payerLabel, payeeLabel, amountLabel] = hasRejectedLegs ? ["First payer", "First payee", "Total"] : ["Payer", "Payee", "Amount"];
    const fields = [];
    if (legsByPayer.size > 1) {
      for (const [payer, legs] of legsByPayer) {
        const total = legs.reduce((sum, leg) => sum + BigInt(leg.amount), 0n);
        fields.push(["Payer", createElement("span", null, this.createAccountLink(payer), ` paid ${formatAmount(total, payer)}`)]);
      }
    } else {
      fields.push([payerLabel, this.createAccountLink(getPayer(trace))]);
      // A cancelled id has no payee and no amount.
      if (result.reason !== "cancelled") {
        if (!trace.legs) fields.push([payeeLabel, this.createAccountLink(trace.to_name ?? trace.to)]);
        fields.push([amountLabel, formatAmount(trace.amount, getPayer(trace))]);
      }
    }
    for (const leg of trace.legs ?? []) {
      const parts = [`${formatAmount(leg.amount, getPayer(leg))} to `, this.createAccountLink(leg.to_name ?? leg.to), `: ${STAGE_DESCRIPTIONS[leg.stage] ?? leg.stage}`];
      if (legsByPayer.size > 1) parts.push(", paid by ", this.createAccountLink(getPayer(leg)));
      fields.push([`Leg ${leg.leg_index}`, createElement("span", null, ...parts)]);
    }
    if (hasRejectedLegs) fields.push(["Legs", `${trace.leg_count}, none paid. Only their total and the first payer and payee are kept.`]);
    if (trace.is_seizure) fields.push(["Made by", "an admin"]);
    if (trace.is_sweep) fields.push(["Made by", "the closure of the account"]);
    if (hold?.state === "captured") {
      const releasedAmount = BigInt(hold.amount) - BigInt(hold.captured_amount);
      fields.push(["Captured from", `a hold of ${this.formatAmount(hold.amount, hold.from)}`], ["Released", this.formatAmount(`${releasedAmount}`, hold.from)]);
    }
    if (trace.refund_of) fields.push(["Refund of", this.createTransferLink(trace.to_name ?? trace.to, trace.refund_of)]);
    if (trace.reference != null) fields.push(["Reference", createElement("bdi", null, trace.reference)]);
    const feePayer = getPayer(trace.legs?.find((leg) => leg.source_shard !== leg.destination_shard) ?? trace);
    if (result.fee != null) fields.push(["Fee", formatAmount(result.fee, feePayer)], ["Shards", `${trace.source_shard} → ${trace.destination_shard}`]);
    fields.push(["Recorded", `${formatTime(trace.unix_ms)}, block ${formatInteger(trace.height)}`]);
    fields.push(["Stage", HOLD_ENDINGS[hold?.state] ?? (STAGE_DESCRIPTIONS[stage] ?? stage) + (result.reason ? `: ${result.reason}` : "")]);
    if (trace.receipts_ahead != null) {
      fields.push(["Receipts ahead", formatInteger(trace.receipts_ahead)]);
      fields.push(["Blocks left", `at most ${formatInteger(trace.blocks_left_max)} after its save`]);
    }
    return fields;
  }
}

function getPayer(trace) {
  return trace.from_name ?? trace.from;
}

/** Returns `{path, description, transferId}` items. Each `path` looks up an account. */
function listReadings({ text, account, transferId }) {
  if (account != null) return [{ ...createIdReading(account), transferId }];
  const transferReadings = parseTransferQueries(text).flatMap(({ account, id }) =>
    listAccountReadings(account)
      .filter((reading) => !reading.isList)
      .map((reading) => ({ ...reading, transferId: id.toLowerCase() })),
  );
  return [...listAccountReadings(text), ...transferReadings];
}

/** Returns `{account, id}` items. An external id may be a UUID too, so there may be two. */
function parseTransferQueries(text) {
  return TRANSFER_PATTERNS.flatMap((pattern) => text.match(pattern)?.groups ?? []);
}

function describeNoMatch(text) {
  const isLoneUuid = new RegExp(`^${UUID_PATTERN}$`, "i").test(text.trim());
  const advice = isLoneUuid ? " A transfer id needs its payer or payee, as in: @alice UUID, or issuer UUID for a mint." : "";
  const account = isLoneUuid ? text : (parseTransferQueries(text)[0]?.account ?? text);
  return `No account matches “${account}”.${advice}`;
}

/** Quotes make leading and trailing white space visible. */
function formatExternalId(externalId) {
  return externalId === externalId.trim() ? externalId : `“${externalId}”`;
}

/** `123` may be one account's id and another's external id. External ids are compared exactly, white space included. */
function listAccountReadings(text) {
  const externalIds = (text.startsWith("@") ? [text.slice(1), text] : [text]).filter(Boolean);
  const readings = externalIds.map((id) => createKeyReading({ external_id: id }, `external id “${id}”`));
  readings.push(...listGroupReadings(text));
  return ACCOUNT_PATTERN.test(text.trim()) ? [createIdReading(text.trim()), ...readings] : readings;
}

/** Any text may name a group. A group's name may contain `/@`, so each one gives a reading. */
function listGroupReadings(text) {
  const readings = [createKeyReading({ group: text }, `group “${text}”`)];
  const { kind, name } = text.match(MEMBER_PATTERN)?.groups ?? {};
  if (!kind) return readings;
  readings.push(createKeyReading({ [kind]: name }, `${kind} “${name}”`));
  for (const { index } of name.matchAll("/@")) {
    const [group, id] = [name.slice(0, index), name.slice(index + 2)];
    readings.push(createKeyReading({ [kind]: group, external_id: id }, `external id “${id}” of ${kind} “${group}”`));
  }
  return readings;
}

function createKeyReading(parameters, description) {
  return { path: `v1/accounts?${new URLSearchParams(parameters)}`, description, isList: parameters.external_id == null };
}

function createIdReading(account) {
  return { path: `v1/accounts/${account}`, description: `account ${account}` };
}

function createReadTime() {
  return createElement("span", "legend", `read at ${formatTime(Date.now())}`);
}

function createSection(title, fields, ...children) {
  const items = fields.flatMap(([name, value]) => [createElement("dt", null, name), createElement("dd", null, value)]);
  const heading = createElement("h2", null, title, createReadTime());
  return createElement("article", null, heading, createElement("dl", null, ...items), ...children);
}
