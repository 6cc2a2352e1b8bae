import { type ClientOptions, loadConfig } from "./config.js";
import { ApiError, createUnknownOutcome } from "./errors.js";
import * as pages from "./pages.js";
import { PayrollBatch } from "./payroll.js";
import { RowSender } from "./rows.js";
import { Transport } from "./transport.js";
import type {
  AccountId,
  AccountReference,
  Body,
  Input,
  Query,
  Schemas,
  Transfer,
  TransferResult,
  WaitOptions,
} from "./types.js";

/** JSON escapes can expand a 128-byte external id sixfold, and a body is limited to 4 MiB. */
const EXTERNAL_ID_BATCH_LENGTH_MAX = 5000;

const FIRST_ASSET_ID_END = 1n << 52n;
const ASSET_ID_BITS = 44n;

/** Selects a group, or the house accounts of a shard. */
type AccountOwner = Omit<Query<"find_account">, "external_id">;

type Transaction = Body<"submit_transactions">["transactions"][number];

const getPayer = (row: { from: AccountReference }) => row.from;

/**
 * A connection to a cluster.
 *
 * A request that fails on one node is resent to the next, for up to `timeoutMs`. After that, methods
 * that move money return the status `unknown`, and others throw `UnavailableError`. A refused request
 * throws `ApiError`, unless the call may have taken effect.
 */
export class Client {
  private readonly transport: Transport;
  private readonly rows: RowSender;

  constructor(options: ClientOptions) {
    this.transport = new Transport(options);
    this.rows = new RowSender(this.transport);
  }

  /** Creates a client from the `client.toml` that `bursa init` wrote. */
  static async fromConfig(path: string, options: Partial<ClientOptions> = {}): Promise<Client> {
    return new Client({ ...(await loadConfig(path)), ...options });
  }

  /** Ends open calls as their timeout would. */
  close(): Promise<void> {
    return this.transport.close();
  }

  /** Concurrent calls share a request. Sending the same `id` again never pays twice. */
  sendTransfer(transfer: Transfer, options: WaitOptions = {}): Promise<TransferResult> {
    return this.rows.sendRow("submit_transfers", transfer, transfer.from, options);
  }

  /** Returns one result per transfer, in order. The timeout applies to each batch of 16,384. */
  sendTransfers(transfers: Iterable<Transfer>, options: WaitOptions = {}) {
    return this.rows.sendRows("submit_transfers", transfers, getPayer, options);
  }

  /** To the calls below, a transaction is a transfer of its first payer. */
  async sendTransaction(transaction: Transaction, options: WaitOptions = {}) {
    return this.rows.sendRow(
      "submit_transactions",
      transaction,
      getFirstPayer(transaction),
      options,
    );
  }

  /** Like `sendTransfers`. */
  sendTransactions(transactions: Iterable<Transaction>, options: WaitOptions = {}) {
    return this.rows.sendRows("submit_transactions", transactions, getFirstPayer, options);
  }

  /** Returns `undefined` if no outcome is committed yet, which is not final. */
  getTransfer(payer: AccountReference, id: string) {
    return this.transport.find("get_transfer", { path: { id: payer, uuid: id } });
  }

  /**
   * Returns the transfer's outcome if it has one, and otherwise rejects `id` permanently. `as_payer`
   * is implied if this client has returned `unknown` or `retry_later` for that payer and id.
   */
  cancelTransfer(payer: AccountReference, id: string, options: Query<"cancel_transfer"> = {}) {
    const query = this.rows.isUnsettled(payer, id) ? { as_payer: true } : options;
    return this.transport.send("cancel_transfer", { path: { id: payer, uuid: id }, query });
  }

  traceTransfer(payer: AccountReference, id: string) {
    return this.transport.find("trace_transfer", { path: { id: payer, uuid: id } });
  }

  getQuote(from: AccountReference, to: AccountReference) {
    return this.transport.send("get_quote", { query: { from, to } });
  }

  /** Reserves funds. The status of a hold that was created is `held`. */
  createHold(hold: Input<Schemas["NewHold"]>) {
    return this.rows.sendRow("create_holds", hold, hold.from, {});
  }

  createHolds(holds: Iterable<Input<Schemas["NewHold"]>>) {
    return this.rows.sendRows("create_holds", holds, getPayer, {});
  }

  /** Pays `amount`, or else the whole hold, and releases the rest. */
  captureHold(capture: Input<Schemas["BatchCapture"]>, options: WaitOptions = {}) {
    return this.rows.sendRow("capture_holds", capture, capture.from, options);
  }

  captureHolds(captures: Iterable<Input<Schemas["BatchCapture"]>>, options: WaitOptions = {}) {
    return this.rows.sendRows("capture_holds", captures, getPayer, options);
  }

  voidHold(payer: AccountId, id: string) {
    const row: Input<Schemas["BatchVoid"]> = { from: payer, id };
    return this.rows.sendRow("void_holds", row, payer, {});
  }

  /** Releases the holds of these payers and ids. The status of each is then `voided`. */
  voidHolds(holds: Iterable<Input<Schemas["BatchVoid"]>>) {
    return this.rows.sendRows("void_holds", holds, getPayer, {});
  }

  /** Returns `undefined` if the hold is not created yet, which is not final. */
  getHold(payer: AccountId, id: string) {
    return this.transport.find("get_hold", { path: { id: payer, uuid: id } });
  }

  /** Yields the open holds of `payer`, by ascending id. */
  iterateHolds(payer: AccountId) {
    const readPage = (cursor?: string) =>
      this.transport.send("list_holds", { path: { id: payer }, query: { cursor } });
    return pages.iteratePages(readPage, (page) => page.holds);
  }

  /** Sends no request. */
  selectPayroll(payer: AccountId, batch: string): PayrollBatch {
    return new PayrollBatch(this.transport, payer, batch);
  }

  /** Creates the account of this key, or returns the one that it has. */
  createAccount(externalId: string, options: AccountOwner & { asset?: string } = {}) {
    return this.transport.send("create_account", { body: { ...options, external_id: externalId } });
  }

  async createAccounts(externalIds: readonly string[]) {
    const accounts: Schemas["CreatedAccount"][] = [];
    for (const batch of splitExternalIds(externalIds)) {
      try {
        const body = { external_ids: batch };
        accounts.push(...(await this.transport.send("create_accounts", { body })).accounts);
      } catch (error) {
        throw error instanceof ApiError && accounts.length > 0
          ? createUnknownOutcome(error)
          : error;
      }
    }
    return accounts;
  }

  async findAccount(externalId: string, owner: AccountOwner = {}) {
    // Without it, the answer would be a list.
    if (typeof externalId !== "string") throw new TypeError("externalId must be a string");
    const found = await this.transport.find("find_account", {
      query: { ...owner, external_id: externalId },
    });
    return found as Schemas["Account"] | undefined;
  }

  async listAccounts({ group, shard }: AccountOwner) {
    const found = await this.transport.send("find_account", { query: { group, shard } });
    return (found as Schemas["GroupAccounts"]).accounts;
  }

  async findAccounts(externalIds: readonly string[]) {
    const accounts: (Schemas["Account"] | undefined)[] = [];
    for (const batch of splitExternalIds(externalIds)) {
      const page = await this.transport.send("find_accounts", { body: { external_ids: batch } });
      accounts.push(...page.accounts.map((account) => account ?? undefined));
    }
    return accounts;
  }

  async getAccount(account: AccountReference) {
    const found = await this.transport.find("get_account", { path: { id: account } });
    return found as Schemas["Account"] | undefined;
  }

  /** Returns the balance after every line at or before `time`, which must have passed. */
  async getBalanceAsOf(account: AccountReference, time: Date) {
    const parts = { path: { id: account }, query: { as_of: time.toISOString() } };
    return (await this.transport.find("get_account", parts))?.balance;
  }

  freezeAccount(account: AccountId) {
    return this.writeAccount(account, (parts) => this.transport.send("freeze_account", parts));
  }

  unfreezeAccount(account: AccountId) {
    return this.writeAccount(account, (parts) => this.transport.send("unfreeze_account", parts));
  }

  /** Closes `account` for ever, and moves its balance to `sweepTo`. Safe to repeat. */
  closeAccount(
    account: AccountId,
    sweepTo: AccountId,
    { wait }: Pick<Query<"close_account">, "wait"> = {},
  ) {
    return this.writeAccount(account, ({ path, query }) => {
      const parts = {
        path,
        query: { ...query, wait: wait ?? "closed" },
        body: { sweep_to: sweepTo },
      };
      return this.transport.send("close_account", parts);
    });
  }

  /** Returns `undefined` if the account is open or does not exist. */
  getClosure(account: AccountId) {
    return this.transport.find("get_closure", { path: { id: account } });
  }

  getLimits(account: AccountId) {
    return this.transport.send("get_limits", { path: { id: account } });
  }

  /** Replaces all spending limits of `account`. */
  setLimits(account: AccountId, limits: Body<"set_limits">["debit_limits"]) {
    const [path, body] = [{ id: account }, { debit_limits: limits }];
    const readVersion = async () => (await this.getLimits(account)).version;
    return this.transport.sendAtVersion("version", readVersion, (version) =>
      this.transport.send("set_limits", { path, query: { version }, body }),
    );
  }

  getStatement(account: AccountReference, query: pages.StatementQuery = {}) {
    return pages.getStatement(this.transport, account, query);
  }

  /** Yields the lines that the account has now. */
  iterateStatement(
    account: AccountReference,
    query: Parameters<typeof pages.iterateStatement>[2] = {},
  ) {
    return pages.iterateStatement(this.transport, account, query);
  }

  /** Yields every page that has lines, and waits for further ones without end. */
  followStatement(
    account: AccountReference,
    options: Parameters<typeof pages.followStatement>[2] = {},
  ) {
    return pages.followStatement(this.transport, account, options);
  }

  getFeed(query: pages.FeedQuery = {}) {
    return pages.getFeed(this.transport, query);
  }

  /** Returns an endless iterator over the pages that have events, once "latest" is resolved. */
  followFeed(options: Parameters<typeof pages.followFeed>[1] = {}) {
    return pages.followFeed(this.transport, options);
  }

  getShard(shard: number) {
    return this.transport.send("get_shard", { path: { index: shard } });
  }

  getEvents(shard: number, query: Query<"get_events"> = {}) {
    return this.transport.send("get_events", { path: { index: shard }, query });
  }

  /** Creates an asset, or returns the one that has this code and these fields. */
  createAsset(asset: Body<"create_asset">) {
    return this.transport.send("create_asset", { body: asset });
  }

  async listAssets() {
    return (await this.transport.send("list_assets", {})).assets;
  }

  /** Takes available money from `payer`, despite a freeze or a spending limit. */
  seizeMoney(payer: AccountId, seizure: Body<"seize_money">, options: WaitOptions = {}) {
    return this.rows.sendRow("seize_money", seizure, payer, options);
  }

  async mintMoney(mint: Body<"mint_money">, options: WaitOptions = {}) {
    return this.rows.sendRow("mint_money", mint, `issuer${getAssetSuffix(mint.to)}`, options);
  }

  burnMoney(burn: Body<"burn_money">, options: WaitOptions = {}) {
    return this.rows.sendRow("burn_money", burn, burn.from as AccountReference, options);
  }

  async collectFees(collection: Body<"collect_fees">, options: WaitOptions = {}) {
    const payer = `fees:${collection.shard}${getAssetSuffix(collection.to)}` as const;
    return this.rows.sendRow("collect_fees", collection, payer, options);
  }

  runAudit() {
    return this.transport.send("run_audit", {});
  }

  /** Returns the secret. After `UnavailableError`, revoke the name before another try. */
  async createToken(token: Body<"create_token">) {
    const create = (query: Query<"create_token">) =>
      this.transport.send("create_token", { query, body: token });
    return (await this.writeTokens(create)).token;
  }

  async listTokens() {
    return (await this.transport.send("list_tokens", {})).tokens;
  }

  /** Returns once every shard refuses the token. Repeat it after `UnavailableError`. */
  async revokeToken(name: string): Promise<void> {
    await this.writeTokens((query) =>
      this.transport.send("revoke_token", { path: { name }, query }),
    );
  }

  private writeAccount<T>(
    account: AccountId,
    sendWrite: (parts: {
      path: { id: AccountId };
      query: { freeze_version: bigint };
    }) => Promise<T>,
  ): Promise<T> {
    const path = { id: account };
    const readVersion = async () =>
      ((await this.transport.send("get_account", { path })) as Schemas["Account"]).freeze_version;
    return this.transport.sendAtVersion("freeze_version", readVersion, (version) =>
      sendWrite({ path, query: { freeze_version: version } }),
    );
  }

  private writeTokens<T>(sendWrite: (query: { map_version: bigint }) => Promise<T>): Promise<T> {
    const readVersion = async () => (await this.transport.send("list_tokens", {})).map_version;
    return this.transport.sendAtVersion("map_version", readVersion, (version) =>
      sendWrite({ map_version: version }),
    );
  }
}

function getFirstPayer({ postings: [first] }: Transaction): AccountReference {
  const payer = first && ("from" in first ? first.from : first.sources[0]?.account);
  if (payer === undefined) throw new TypeError("postings must begin with one that has a payer");
  return payer;
}

/** Returns the end of the names of the system accounts in the asset of `account`. */
function getAssetSuffix(account: AccountId): string {
  const assetId = (BigInt(account) - FIRST_ASSET_ID_END) >> ASSET_ID_BITS;
  return assetId > 0n ? `@${assetId}` : "";
}

function* splitExternalIds(externalIds: readonly string[]): Generator<string[]> {
  for (let start = 0; start < externalIds.length; start += EXTERNAL_ID_BATCH_LENGTH_MAX) {
    yield externalIds.slice(start, start + EXTERNAL_ID_BATCH_LENGTH_MAX);
  }
}
