// Generated from the OpenAPI document by `npm run generate`. Do not edit.

export interface components {
  schemas: {
    Account: {
      asset: string;
      group?: string | null;
      house: boolean;
    } & {
      available: components["schemas"]["Amount"];
      balance: components["schemas"]["Amount"];
      debt: components["schemas"]["Amount"];
      external_id?: string | null;
      freeze_version: bigint;
      frozen: boolean;
      height: bigint;
      held: components["schemas"]["Amount"];
      id: bigint;
      name?: string | null;
      status: components["schemas"]["AccountStatusName"];
    };
    AccountKey: {
      asset?: string | null;
      external_id: components["schemas"]["ExternalId"];
      group?: components["schemas"]["ExternalId"] | null;
      shard?: components["schemas"]["u32"] | null;
    };
    AccountKeys: {
      external_ids: components["schemas"]["ExternalId"][];
    };
    AccountOrGroup: components["schemas"]["Account"] | components["schemas"]["GroupAccounts"];
    AccountState: components["schemas"]["Account"] | components["schemas"]["PastBalance"];
    AccountStatusName: "open" | "closing" | "closed";
    Amount: bigint;
    AnyAccount: bigint | string;
    Asset: {
      code: string;
      decimals: number;
      fee_ceiling: components["schemas"]["Amount"];
      id: components["schemas"]["u8"];
      issuer_account_name: string;
    };
    AssetAudit: {
      balances: components["schemas"]["Amount"];
      closed_balances: components["schemas"]["Amount"];
      fees: components["schemas"]["Amount"];
      in_flight: components["schemas"]["Amount"];
      ok: boolean;
      recovery_adjustment: components["schemas"]["Amount"];
      supply: components["schemas"]["Amount"];
    } & {
      code: string;
      decimals: number;
    };
    Assets: {
      assets: components["schemas"]["Asset"][];
    };
    Audit: ({
      balances: components["schemas"]["Amount"];
      closed_balances: components["schemas"]["Amount"];
      fees: components["schemas"]["Amount"];
      in_flight: components["schemas"]["Amount"];
      ok: boolean;
      recovery_adjustment: components["schemas"]["Amount"];
      supply: components["schemas"]["Amount"];
    } & Record<string, unknown>) & {
      assets: components["schemas"]["AssetAudit"][];
    };
    BatchCapture: {
      amount?: components["schemas"]["MinorUnits"];
      code?: components["schemas"]["MemoCode"];
      from: components["schemas"]["OrdinaryAccount"];
      id: string;
      legs?: components["schemas"]["NewLegs"];
      max_fee?: components["schemas"]["MinorUnits"];
      reference?: components["schemas"]["MemoReference"];
    };
    BatchVoid: {
      from: components["schemas"]["OrdinaryAccount"];
      id: string;
    };
    Block: {
      backlog: bigint;
      base_fee: components["schemas"]["Amount"];
      credited: bigint;
      height: bigint;
      max_delay_blocks: bigint;
      sealed_unix_ms: bigint;
    };
    Blocks: {
      blocks: components["schemas"]["Block"][];
    };
    Burn: {
      amount: components["schemas"]["MinorUnits"];
      code?: components["schemas"]["MemoCode"];
      from: components["schemas"]["AnyAccount"];
      id: string;
      max_fee?: components["schemas"]["MinorUnits"];
      reference?: components["schemas"]["MemoReference"];
    };
    Capture: {
      amount?: components["schemas"]["MinorUnits"];
      code?: components["schemas"]["MemoCode"];
      legs?: components["schemas"]["NewLegs"];
      max_fee?: components["schemas"]["MinorUnits"];
      reference?: components["schemas"]["MemoReference"];
    };
    CaptureBatch: {
      captures: components["schemas"]["BatchCapture"][];
    };
    CloseBody: {
      sweep_to: components["schemas"]["OrdinaryAccount"];
    };
    Closure: {
      account: bigint;
      balance: components["schemas"]["Amount"];
      blocked_by?: string | null;
      held: components["schemas"]["Amount"];
      pending_shards: number[];
      status: components["schemas"]["AccountStatusName"];
      sweep_to: bigint;
      swept: components["schemas"]["Amount"];
    };
    ClosureStage: "closing" | "closed";
    CreatedAccount: {
      asset: string;
      group?: string | null;
      house: boolean;
    } & {
      external_id: string;
      id: bigint;
      replayed: boolean;
      status: components["schemas"]["AccountStatusName"];
    };
    CreatedAccounts: {
      accounts: components["schemas"]["CreatedAccount"][];
    };
    CreatedToken: {
      name: string;
      scope: components["schemas"]["TokenScope"];
      token: string;
    };
    Event: {
      code?: number | null;
      first_payer?: bigint | null;
      is_partial?: boolean;
      is_seizure?: boolean;
      leg_count?: number | null;
      leg_index?: number | null;
      reference?: string | null;
      refund_of?: string | null;
    } & {
      amount: components["schemas"]["Amount"];
      asset_id?: components["schemas"]["u8"] | null;
      event_id: string;
      fee: components["schemas"]["Amount"];
      from: bigint;
      from_name?: string | null;
      height: bigint;
      id: string;
      kind: components["schemas"]["EventKind"];
      reason?: string | null;
      sequence?: bigint | null;
      to: bigint;
      to_name?: string | null;
      unix_ms: bigint;
    };
    EventKind:
      | "debit"
      | "credit"
      | "rejected"
      | "account_created"
      | "frozen"
      | "unfrozen"
      | "account_closing"
      | "account_closed"
      | "pair_resumed"
      | "shortfall"
      | "repayment"
      | "recovered"
      | "hold_created"
      | "hold_captured"
      | "hold_voided"
      | "hold_expired"
      | "id_reserved";
    EventPage: {
      events: components["schemas"]["Event"][];
      next_cursor: string;
    };
    ExternalId: string;
    FeeCollection: {
      amount: components["schemas"]["MinorUnits"];
      code?: components["schemas"]["MemoCode"];
      id: string;
      max_fee?: components["schemas"]["MinorUnits"];
      reference?: components["schemas"]["MemoReference"];
      shard: components["schemas"]["u32"];
      to: components["schemas"]["OrdinaryAccount"];
    };
    FeedEvent: ({
      code?: number | null;
      first_payer?: bigint | null;
      is_partial?: boolean;
      is_seizure?: boolean;
      leg_count?: number | null;
      leg_index?: number | null;
      reference?: string | null;
      refund_of?: string | null;
    } & {
      amount: components["schemas"]["Amount"];
      asset_id?: components["schemas"]["u8"] | null;
      event_id: string;
      fee: components["schemas"]["Amount"];
      from: bigint;
      from_name?: string | null;
      height: bigint;
      id: string;
      kind: components["schemas"]["EventKind"];
      reason?: string | null;
      sequence?: bigint | null;
      to: bigint;
      to_name?: string | null;
      unix_ms: bigint;
    }) & {
      index: bigint;
      shard: number;
    };
    FeedPage: {
      events: components["schemas"]["FeedEvent"][];
      next_cursor: string;
      unavailable_shards: number[];
    };
    FoundAccounts: {
      accounts: (components["schemas"]["Account"] | null)[];
    };
    GroupAccounts: {
      accounts: components["schemas"]["Account"][];
    };
    Hold: {
      code?: number | null;
      first_payer?: bigint | null;
      is_partial?: boolean;
      is_seizure?: boolean;
      leg_count?: number | null;
      leg_index?: number | null;
      reference?: string | null;
      refund_of?: string | null;
    } & {
      amount: components["schemas"]["Amount"];
      capture?: components["schemas"]["TransferResult"] | null;
      captured_amount?: components["schemas"]["Amount"] | null;
      expires_at_ms?: bigint | null;
      from: bigint;
      id: string;
      state: components["schemas"]["HoldState"];
      to: bigint;
    };
    HoldBatch: {
      holds: components["schemas"]["NewHold"][];
    };
    HoldPage: {
      holds: components["schemas"]["Hold"][];
      next_cursor: string | null;
    };
    HoldState: "held" | "captured" | "voided" | "expired";
    HotAccount: {
      account: bigint;
      name?: string | null;
      share: number;
      transfers_per_second: number;
    };
    HotShard: {
      payees: components["schemas"]["HotAccount"][];
      payers: components["schemas"]["HotAccount"][];
      shard: number;
    };
    HotShards: {
      shards: components["schemas"]["HotShard"][];
    };
    Limit: {
      amount: components["schemas"]["Amount"];
      period: components["schemas"]["LimitPeriodName"];
      resets_at: string;
      used: components["schemas"]["Amount"];
    };
    LimitPeriodName: "day" | "month";
    Limits: {
      debit_limits: components["schemas"]["Limit"][];
      version: bigint;
    };
    MemoCode: number | null;
    MemoReference: string | null;
    MinorUnits: bigint;
    Mint: {
      amount: components["schemas"]["MinorUnits"];
      code?: components["schemas"]["MemoCode"];
      id: string;
      max_fee?: components["schemas"]["MinorUnits"];
      reference?: components["schemas"]["MemoReference"];
      to: components["schemas"]["OrdinaryAccount"];
    };
    NewAccounts: {
      accounts?: components["schemas"]["AccountKey"][] | null;
      external_ids?: components["schemas"]["ExternalId"][] | null;
    };
    NewAsset: {
      code: string;
      decimals: number;
      fee_ceiling?: components["schemas"]["MinorUnits"] | null;
    };
    NewHold: {
      amount: components["schemas"]["MinorUnits"];
      code?: components["schemas"]["MemoCode"];
      expires_in_ms: bigint;
      from: components["schemas"]["OrdinaryAccount"];
      id: string;
      reference?: components["schemas"]["MemoReference"];
      to: components["schemas"]["OrdinaryAccount"];
    };
    NewLeg: {
      amount: components["schemas"]["MinorUnits"];
      to: components["schemas"]["OrdinaryAccount"];
    };
    NewLegs: components["schemas"]["NewLeg"][];
    NewLimit: {
      amount: components["schemas"]["MinorUnits"];
      period: components["schemas"]["LimitPeriodName"];
    };
    NewLimits: {
      debit_limits: components["schemas"]["NewLimit"][];
    };
    NewPayment: components["schemas"]["NewTransfer"] | components["schemas"]["NewSplit"];
    NewPayrollRow: {
      account?: components["schemas"]["OrdinaryAccount"];
      amount: components["schemas"]["MinorUnits"];
      external_id?: string;
      reference: string;
    };
    NewPosting:
      | {
          amount: components["schemas"]["MinorUnits"];
          from: components["schemas"]["OrdinaryAccount"];
          to: components["schemas"]["OrdinaryAccount"];
        }
      | {
          amount: components["schemas"]["MinorUnits"];
          sources: components["schemas"]["NewSource"][];
          to: components["schemas"]["OrdinaryAccount"];
        };
    NewSource: {
      account: components["schemas"]["OrdinaryAccount"];
      max?: components["schemas"]["MinorUnits"];
    };
    NewSplit: {
      code?: components["schemas"]["MemoCode"];
      from: components["schemas"]["OrdinaryAccount"];
      id: string;
      legs: components["schemas"]["NewLegs"];
      max_fee?: components["schemas"]["MinorUnits"];
      reference?: components["schemas"]["MemoReference"];
      refund_of?: null;
    };
    NewTransaction: {
      code?: components["schemas"]["MemoCode"];
      id: string;
      max_fee?: components["schemas"]["MinorUnits"];
      postings: components["schemas"]["NewPosting"][];
      reference?: components["schemas"]["MemoReference"];
    };
    NewTransfer: {
      amount: components["schemas"]["MinorUnits"];
      code?: components["schemas"]["MemoCode"];
      from: components["schemas"]["OrdinaryAccount"];
      id: string;
      max_fee?: components["schemas"]["MinorUnits"];
      reference?: components["schemas"]["MemoReference"];
      refund_of?: string | null;
      to: components["schemas"]["OrdinaryAccount"];
    };
    OrdinaryAccount: bigint;
    Pair: {
      acknowledged: bigint;
      backlog: bigint;
      granted_window: bigint;
      halted: boolean;
      next_expected: bigint;
      next_send: bigint;
      peer: components["schemas"]["u32"];
      released: bigint;
      send_limit: bigint;
    };
    PastBalance: {
      as_of: string;
      balance: components["schemas"]["Amount"];
      id: bigint;
      name?: string | null;
    };
    Payroll: {
      already_paid_count: bigint;
      batch: string;
      cancelled_count: bigint;
      committed_at: string | null;
      execute_at: string | null;
      expected_total: components["schemas"]["Amount"];
      fees: components["schemas"]["Amount"];
      may_omit_payments?: boolean;
      paid_count: bigint;
      paid_total: components["schemas"]["Amount"];
      pending_count: bigint;
      reason: string | null;
      rejected_count: bigint;
      reserved: components["schemas"]["Amount"];
      revision: bigint;
      row_count: bigint;
      state: components["schemas"]["PayrollState"];
      uploaded_count: bigint;
      uploaded_total: components["schemas"]["Amount"];
    };
    PayrollRow: {
      account: bigint | null;
      amount: components["schemas"]["Amount"];
      external_id?: string | null;
      fee?: components["schemas"]["Amount"] | null;
      id: string;
      reason?: string | null;
      reference: string;
      status: string;
    };
    PayrollRowPage: {
      next_cursor: string | null;
      rows: components["schemas"]["PayrollRow"][];
    };
    PayrollRows: {
      rows: components["schemas"]["NewPayrollRow"][];
    };
    PayrollState: "draft" | "scheduled" | "paying" | "complete" | "cancelled";
    PayrollTerms: {
      execute_at?: string | null;
      expected_total: components["schemas"]["MinorUnits"];
      max_fee?: components["schemas"]["MinorUnits"];
      row_count: bigint;
    };
    Queue: {
      backlog: bigint;
      granted_window: bigint;
      halted: boolean;
      next_expected: bigint;
      source: components["schemas"]["u32"];
    };
    Queues: components["schemas"]["ShardSummary"] & {
      destination: components["schemas"]["u32"];
      queues: components["schemas"]["Queue"][];
    };
    Quote: {
      delay_bound_blocks: bigint;
      expected_delay_blocks: bigint;
      expected_delay_ms: bigint;
      fee: components["schemas"]["Amount"];
    };
    Replica: {
      caught_up: boolean;
      node: components["schemas"]["u32"];
      voter: boolean;
    };
    Seizure: {
      amount: components["schemas"]["MinorUnits"];
      code?: components["schemas"]["MemoCode"];
      id: string;
      max_fee?: components["schemas"]["MinorUnits"];
      reference?: components["schemas"]["MemoReference"];
      to: components["schemas"]["AnyAccount"];
    };
    Shard: components["schemas"]["ShardSummary"] & {
      fee_account: bigint;
      fee_account_name: string;
      index: components["schemas"]["u32"];
      leader: components["schemas"]["u32"];
      pairs: components["schemas"]["Pair"][];
      replicas: components["schemas"]["Replica"][];
      term: bigint;
    };
    ShardSummary: {
      account_count: bigint;
      backlog: bigint;
      base_fee: components["schemas"]["Amount"];
      delay_bound_blocks: bigint;
      fee_balance: components["schemas"]["Amount"];
      halted_pair_count: number;
      height: bigint;
      oldest_receipt_age_blocks: bigint;
      outbox_receipts: bigint;
      receipt_quota: bigint;
      recovery_phase: string;
    };
    Statement: {
      account: bigint;
      account_name?: string | null;
      closing_balance: components["schemas"]["Amount"];
      has_more?: boolean;
      is_final: boolean;
      lines: components["schemas"]["StatementLine"][];
      next_cursor: string;
      opening_balance: components["schemas"]["Amount"];
    };
    StatementLine: {
      amount: components["schemas"]["Amount"];
      balance: components["schemas"]["Amount"];
      fee: components["schemas"]["Amount"];
      from: bigint;
      height: bigint;
      id: string;
      kind: string;
      to: bigint;
      unix_ms: bigint;
    } & {
      code?: number | null;
      first_payer?: bigint | null;
      is_partial?: boolean;
      is_seizure?: boolean;
      leg_count?: number | null;
      leg_index?: number | null;
      reference?: string | null;
      refund_of?: string | null;
    } & {
      event_id: string;
      from_name?: string | null;
      to_name?: string | null;
    };
    Token: {
      accounts?: components["schemas"]["OrdinaryAccount"][];
      name: string;
      scope: components["schemas"]["TokenScope"];
    };
    TokenScope: "read" | "transfer" | "admin" | "mint" | "metrics";
    Tokens: {
      map_version: bigint;
      tokens: components["schemas"]["Token"][];
    };
    Trace: {
      code?: number | null;
      first_payer?: bigint | null;
      is_partial?: boolean;
      is_seizure?: boolean;
      leg_count?: number | null;
      leg_index?: number | null;
      reference?: string | null;
      refund_of?: string | null;
    } & {
      amount: components["schemas"]["Amount"];
      blocks_left_max?: bigint | null;
      destination_shard: components["schemas"]["u32"];
      from: bigint;
      from_name?: string | null;
      height: bigint;
      is_sweep?: boolean;
      legs?: components["schemas"]["Trace"][];
      receipts_ahead?: bigint | null;
      result: components["schemas"]["TransferResult"];
      source_shard: components["schemas"]["u32"];
      stage: string;
      to: bigint;
      to_name?: string | null;
      unix_ms: bigint;
    };
    TransactionBatch: {
      transactions: components["schemas"]["NewTransaction"][];
    };
    TransferBatch: {
      transfers: components["schemas"]["NewPayment"][];
    };
    TransferResult: {
      current_fee?: components["schemas"]["Amount"] | null;
      expires_at_ms?: bigint | null;
      fee?: components["schemas"]["Amount"] | null;
      id: string;
      reason?: string | null;
      replayed: boolean;
      retry_after_ms?: number | null;
      sequence?: bigint | null;
      state?: components["schemas"]["HoldState"];
      status: components["schemas"]["TransferStatus"];
    };
    TransferResults: {
      results: components["schemas"]["TransferResult"][];
    };
    TransferStatus:
      "saved" | "credited" | "rejected" | "retry_later" | "unknown" | "held" | "voided";
    VoidBatch: {
      voids: components["schemas"]["BatchVoid"][];
    };
    WaitStage: "saved" | "credited";
    u32: number;
    u8: number;
  };
  responses: never;
  parameters: never;
  requestBodies: never;
  headers: never;
  pathItems: never;
}
export interface operations {
  find_account: {
    parameters: {
      query?: {
        external_id?: components["schemas"]["ExternalId"];
        group?: components["schemas"]["ExternalId"];
        shard?: components["schemas"]["u32"];
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["AccountOrGroup"];
        };
      };
    };
  };
  create_account: {
    parameters: {
      query?: never;
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["AccountKey"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["CreatedAccount"];
        };
      };
    };
  };
  create_accounts: {
    parameters: {
      query?: never;
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["NewAccounts"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["CreatedAccounts"];
        };
      };
    };
  };
  find_accounts: {
    parameters: {
      query?: never;
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["AccountKeys"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["FoundAccounts"];
        };
      };
    };
  };
  get_account: {
    parameters: {
      query?: {
        as_of?: string;
      };
      header?: never;
      path: {
        id: components["schemas"]["AnyAccount"];
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["AccountState"];
        };
      };
    };
  };
  close_account: {
    parameters: {
      query: {
        wait?: components["schemas"]["ClosureStage"];
        freeze_version: bigint;
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
      };
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["CloseBody"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Closure"];
        };
      };
    };
  };
  get_closure: {
    parameters: {
      query?: never;
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Closure"];
        };
      };
    };
  };
  freeze_account: {
    parameters: {
      query: {
        freeze_version: bigint;
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Account"];
        };
      };
    };
  };
  list_holds: {
    parameters: {
      query?: {
        cursor?: string;
        limit?: number;
      };
      header?: never;
      path: {
        id: components["schemas"]["AnyAccount"];
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["HoldPage"];
        };
      };
    };
  };
  get_hold: {
    parameters: {
      query?: never;
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
        uuid: string;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Hold"];
        };
      };
    };
  };
  capture_hold: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
        uuid: string;
      };
      cookie?: never;
    };
    requestBody?: {
      content: {
        "application/json": components["schemas"]["Capture"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResult"];
        };
      };
    };
  };
  void_hold: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
        uuid: string;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResult"];
        };
      };
    };
  };
  get_limits: {
    parameters: {
      query?: never;
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Limits"];
        };
      };
    };
  };
  set_limits: {
    parameters: {
      query: {
        version: bigint;
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
      };
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["NewLimits"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Limits"];
        };
      };
    };
  };
  get_payroll: {
    parameters: {
      query?: never;
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
        batch: string;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Payroll"];
        };
      };
    };
  };
  open_payroll: {
    parameters: {
      query: {
        replace?: boolean;
        revision: bigint;
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
        batch: string;
      };
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["PayrollTerms"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Payroll"];
        };
      };
    };
  };
  cancel_payroll: {
    parameters: {
      query: {
        revision: bigint;
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
        batch: string;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Payroll"];
        };
      };
    };
  };
  commit_payroll: {
    parameters: {
      query: {
        allow_similar_name?: boolean;
        allow_same_content?: boolean;
        allow_repeated_payee?: boolean;
        allow_partial?: boolean;
        reopen?: boolean;
        pay_pending?: boolean;
        retry_rejected?: boolean;
        revision: bigint;
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
        batch: string;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Payroll"];
        };
      };
    };
  };
  get_payroll_rows: {
    parameters: {
      query?: {
        cursor?: string;
        limit?: number;
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
        batch: string;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["PayrollRowPage"];
        };
      };
    };
  };
  upload_payroll_rows: {
    parameters: {
      query: {
        revision: bigint;
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
        batch: string;
        page: number;
      };
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["PayrollRows"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Payroll"];
        };
      };
    };
  };
  seize_money: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
      };
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["Seizure"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResult"];
        };
      };
    };
  };
  get_statement: {
    parameters: {
      query?: {
        cursor?: string;
        limit?: number;
        order?: string;
        from?: string;
        to?: string;
        code?: number;
        reference?: string;
        wait_ms?: number;
      };
      header?: never;
      path: {
        id: components["schemas"]["AnyAccount"];
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Statement"];
        };
      };
    };
  };
  get_transfer: {
    parameters: {
      query?: never;
      header?: never;
      path: {
        id: components["schemas"]["AnyAccount"];
        uuid: string;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResult"];
        };
      };
    };
  };
  cancel_transfer: {
    parameters: {
      query?: {
        as_payer?: boolean;
      };
      header?: never;
      path: {
        id: components["schemas"]["AnyAccount"];
        uuid: string;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResult"];
        };
      };
    };
  };
  trace_transfer: {
    parameters: {
      query?: never;
      header?: never;
      path: {
        id: components["schemas"]["AnyAccount"];
        uuid: string;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Trace"];
        };
      };
    };
  };
  unfreeze_account: {
    parameters: {
      query: {
        freeze_version: bigint;
      };
      header?: never;
      path: {
        id: components["schemas"]["OrdinaryAccount"];
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Account"];
        };
      };
    };
  };
  list_assets: {
    parameters: {
      query?: never;
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Assets"];
        };
      };
    };
  };
  create_asset: {
    parameters: {
      query?: never;
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["NewAsset"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Asset"];
        };
      };
    };
  };
  run_audit: {
    parameters: {
      query?: never;
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Audit"];
        };
      };
    };
  };
  burn_money: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["Burn"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResult"];
        };
      };
    };
  };
  get_feed: {
    parameters: {
      query?: {
        cursor?: string;
        limit?: number;
        wait_ms?: number;
        shards?: string;
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["FeedPage"];
        };
      };
    };
  };
  collect_fees: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["FeeCollection"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResult"];
        };
      };
    };
  };
  create_holds: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["HoldBatch"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResults"];
        };
      };
    };
  };
  capture_holds: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["CaptureBatch"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResults"];
        };
      };
    };
  };
  void_holds: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["VoidBatch"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResults"];
        };
      };
    };
  };
  get_hot_accounts: {
    parameters: {
      query?: never;
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["HotShards"];
        };
      };
    };
  };
  mint_money: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["Mint"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResult"];
        };
      };
    };
  };
  get_quote: {
    parameters: {
      query: {
        from: components["schemas"]["AnyAccount"];
        to: components["schemas"]["AnyAccount"];
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Quote"];
        };
      };
    };
  };
  get_shard: {
    parameters: {
      query?: never;
      header?: never;
      path: {
        index: number;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Shard"];
        };
      };
    };
  };
  get_blocks: {
    parameters: {
      query?: {
        first_height?: bigint;
      };
      header?: never;
      path: {
        index: number;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Blocks"];
        };
      };
    };
  };
  get_events: {
    parameters: {
      query?: {
        cursor?: string;
        limit?: number;
      };
      header?: never;
      path: {
        index: number;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["EventPage"];
        };
      };
    };
  };
  get_queues: {
    parameters: {
      query?: never;
      header?: never;
      path: {
        index: number;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Queues"];
        };
      };
    };
  };
  list_tokens: {
    parameters: {
      query?: never;
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["Tokens"];
        };
      };
    };
  };
  create_token: {
    parameters: {
      query: {
        map_version: bigint;
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["Token"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["CreatedToken"];
        };
      };
    };
  };
  revoke_token: {
    parameters: {
      query: {
        map_version: bigint;
      };
      header?: never;
      path: {
        name: string;
      };
      cookie?: never;
    };
    requestBody?: never;
    responses: {
      204: {
        headers: {
          [name: string]: unknown;
        };
        content?: never;
      };
    };
  };
  submit_transactions: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["TransactionBatch"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResults"];
        };
      };
    };
  };
  submit_transfers: {
    parameters: {
      query?: {
        wait?: components["schemas"]["WaitStage"];
      };
      header?: never;
      path?: never;
      cookie?: never;
    };
    requestBody: {
      content: {
        "application/json": components["schemas"]["TransferBatch"];
      };
    };
    responses: {
      200: {
        headers: {
          [name: string]: unknown;
        };
        content: {
          "application/json": components["schemas"]["TransferResults"];
        };
      };
    };
  };
}
