//! Every request of both protocols against the scope table, on a real node. A request or a route
//! that has no row here fails its test.

use std::collections::BTreeSet;
use std::fmt::Debug;

use crate::http::current_version::send_with_version;
use crate::support::{TIMEOUT, TestCluster, TestDirectory, wait_until};
use bursa_client::{Client, ClientConfig, ClientError, create_transfer_id};
use bursa_protocol::*;
use serde::de::value::{Error as DecodeError, StrDeserializer};
use serde_json::{Value, json};

const OWN: AccountId = 1;
const OTHER: AccountId = 2;

/// A row has one column for each of these tokens, with `x` where the request is allowed.
const TOKENS: [(Scope, bool); 8] = [
    (Scope::Metrics, false),
    (Scope::Read, false),
    (Scope::Transfer, false),
    (Scope::Mint, false),
    (Scope::Admin, false),
    (Scope::Read, true),
    (Scope::Transfer, true),
    (Scope::Mint, true),
];

const ANY_TOKEN: &str = "xxxxxxxx";
const NO_TOKEN: &str = "........";
const ADMIN: &str = "....x...";
const METRICS: &str = "xxx.x...";
const READ_ALL: &str = ".xx.x...";
const READ_OWN: &str = ".xx.xxx.";
const WRITE_ALL: &str = "..x.x...";
const WRITE_OWN: &str = "..x.x.x.";
const MINT_ALL: &str = "...xx...";
const MINT_OWN: &str = "...xx..x";
const READ_MINTS: &str = ".xxxx...";
const ANY_PAYER: &str = ".xxxxxxx";

/// Returns the secrets of `TOKENS`. The limited ones have `OWN` and the account `@own`.
fn start_cluster() -> (TestCluster, Vec<String>) {
    let flags = "--shards 1 --accounts 4 --initial-balance 1000";
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, flags));
    cluster.run_json("account create own other", 0);
    let create_token = |(index, (scope, is_limited))| {
        let accounts = if is_limited { "--account 1 --account @own" } else { "" };
        let created =
            cluster.run_json(&format!("token create t{index} --scope {scope} {accounts}"), 0);
        let token = created["token"].as_str().unwrap().to_owned();
        wait_until("the node knows the token", || {
            call_route(&cluster, &token, "GET /v1/cluster", &Value::Null).0 == 200
        });
        token
    };
    let tokens = TOKENS.into_iter().enumerate().map(create_token).collect();
    (cluster, tokens)
}

fn connect_client(cluster: &TestCluster, token: &str) -> Client {
    let config = ClientConfig { token: token.into(), ..cluster.nodes.get_client_config().clone() };
    cluster.block_on(Client::connect(&config)).unwrap().with_timeout(TIMEOUT)
}

fn call_route(cluster: &TestCluster, token: &str, route: &str, body: &Value) -> (u16, String) {
    let (method, path) = route.split_once(' ').unwrap();
    let endpoint = &cluster.nodes.get_client_config().endpoints[0];
    let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
    let agent: ureq::Agent = agent.timeout_global(Some(TIMEOUT)).build().into();
    let body = if body.is_null() { String::new() } else { body.to_string() };
    let response = send_with_version(path, |path| {
        let request =
            ureq::http::Request::builder().method(method).uri(format!("{endpoint}{path}"));
        let request = request.header("Authorization", format!("Bearer {token}"));
        let response = agent.run(request.body(&body).unwrap()).unwrap();
        Some(response.map(|mut body| body.read_to_string().unwrap()))
    });
    let response = response.unwrap();
    (response.status().as_u16(), response.into_body())
}

/// Serde's error for an unknown variant lists the known ones.
fn list_variants<T: serde::de::DeserializeOwned + Debug>() -> Vec<String> {
    let error = T::deserialize(StrDeserializer::<DecodeError>::new("?")).unwrap_err().to_string();
    let variants = qualify_names::<T>(error.split('`').skip(3).step_by(2));
    assert!(variants.len() > 1, "{error}");
    variants
}

fn qualify_names<T>(names: impl Iterator<Item = impl std::fmt::Display>) -> Vec<String> {
    names.map(|name| format!("{}::{name}", std::any::type_name::<T>())).collect()
}

fn get_variant<T: Debug>(value: &T) -> String {
    let name =
        String::from_iter(format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric));
    format!("{}::{name}", std::any::type_name::<T>())
}

/// Returns the variant that `request` has of each nested enum.
pub fn get_variants(request: &Request) -> Vec<String> {
    let mut variants = vec![get_variant(request)];
    if let Request::Delegate(query) = request {
        variants.push(get_variant(query));
    }
    if let Request::Shard { operation, .. } = request {
        variants.push(get_variant(operation));
        match operation {
            Operation::History(query) => variants.push(get_variant(query)),
            Operation::Ledger(operation) => {
                variants.push(get_variant(operation));
                if let LedgerOperation::Payroll(request) = operation {
                    variants.push(get_variant(&request.action));
                } else if let LedgerOperation::PayrollRun(request) = operation {
                    variants.push(get_variant(&request.action));
                }
            }
            _ => {}
        }
    }
    variants
}

fn create_transfers(from: AccountId, to: AccountId) -> Vec<Transfer> {
    vec![Transfer { id: create_transfer_id(), from, to, amount: 1, max_fee: 0 }]
}

/// Only its second leg pays `to`.
fn create_split(from: AccountId, to: AccountId) -> LedgerOperation {
    let legs = [3, to].map(|to| Leg { to, amount: 1 }).into();
    let DetailedTransfer { transfer, details } =
        DetailedTransfer::from_legs(create_transfer_id(), from, legs, 0).unwrap();
    let (transfers, details) = (vec![transfer], vec![details]);
    LedgerOperation::DetailedTransfer { transfers, details, wait: Wait::Saved }
}

/// The first source is `OWN`, and pays all of it.
fn create_transaction(second_source: AccountId) -> LedgerOperation {
    let postings =
        [TransactionPosting { sources: vec![OWN.into(), second_source.into()], to: 3, amount: 1 }];
    let DetailedTransfer { transfer, details } =
        DetailedTransfer::from_postings(create_transfer_id(), &postings, 0).unwrap();
    LedgerOperation::from_rows(None, vec![transfer], vec![details], Wait::Saved)
}

fn create_seizure() -> LedgerOperation {
    let DetailedTransfer { transfer, details } =
        DetailedTransfer::from(create_transfers(OWN, 3)[0]).into_seizure();
    LedgerOperation::from_rows(None, vec![transfer], vec![details], Wait::Saved)
}

fn list_payroll_cases() -> Vec<(LedgerOperation, &'static str)> {
    use PayrollAction::*;
    let opening = PayrollOpening {
        normalized_name: "a".into(),
        content: PayrollContent::default(),
        paid: PayrollPayments::default(),
        has_pending_rows: true,
        allows_similar_name: false,
        allows_same_content: false,
    };
    let create_payment = |from, to| Pay {
        transfers: create_transfers(from, to),
        wait: Wait::Saved,
        allows_repeated_payee: false,
        pays_pending: false,
    };
    let create_resend =
        |from, to| Resend { transfers: create_transfers(from, to), wait: Wait::Saved };
    let create_operation = |payer, action| {
        LedgerOperation::Payroll(Box::new(PayrollRequest {
            payer,
            batch_name: "a".into(),
            action,
            expected_recovery: None,
        }))
    };
    let mut cases = vec![
        (create_operation(get_fee_account(0), Release), ADMIN),
        (create_operation(OWN, create_payment(OTHER, 3)), WRITE_ALL),
        (create_operation(OWN, create_resend(OTHER, 3)), WRITE_ALL),
        (create_operation(OWN, create_payment(OWN, ISSUER_ACCOUNT)), ADMIN),
        (create_operation(OWN, create_resend(OWN, ISSUER_ACCOUNT)), ADMIN),
    ];
    for (payer, read, write) in [
        (OWN, READ_OWN, WRITE_OWN),
        (OTHER, READ_ALL, WRITE_ALL),
        (ISSUER_ACCOUNT, READ_ALL, ADMIN),
    ] {
        let actions = [
            (List { limit: 1 }, read),
            (Check { opening: opening.clone(), is_retry: false }, read),
            (FindClaims { includes_restored_debits: true, payees: vec![3] }, read),
            (FindRestoredDebits { debits: Vec::new() }, read),
            (ClaimRestoredDebits { debits: Vec::new() }, write),
            (ReadChunks { compared_revision: 0, first_key: ChunkKey::default() }, read),
            (CheckMemory { digest: [0; 32], chunk_count: 1, row_bytes: 2 }, read),
            (StoreChunk { digest: [0; 32], index: 0, rows: vec![3, 1].into() }, write),
            (
                Open {
                    opening: opening.clone(),
                    is_retry: false,
                    chunk_count: 1,
                    batch_version: 0,
                    compared_revision: 0,
                },
                write,
            ),
            (RestoreClaims { payees: vec![3], payment_count: None }, write),
            (create_payment(payer, 3), write),
            (create_resend(payer, 3), write),
            (Complete { digest: [0; 32] }, write),
        ];
        cases.extend(actions.map(|(action, expected)| (create_operation(payer, action), expected)));
    }
    cases
}

fn list_payroll_run_cases() -> Vec<(LedgerOperation, &'static str)> {
    use RunAction::*;
    let create_operation = |payer, action| {
        LedgerOperation::PayrollRun(RunRequest { payer, batch_name: "b".into(), action }.into())
    };
    let create_upload =
        |from, to| StorePayments { run_id: 1, index: 0, transfers: create_transfers(from, to) };
    let mut cases = vec![
        (create_operation(OWN, create_upload(OTHER, 3)), WRITE_ALL),
        (create_operation(OWN, create_upload(OWN, ISSUER_ACCOUNT)), ADMIN),
    ];
    for (payer, read, write) in [
        (OWN, READ_OWN, WRITE_OWN),
        (OTHER, READ_ALL, WRITE_ALL),
        (ISSUER_ACCOUNT, READ_ALL, ADMIN),
    ] {
        let page = DraftPage { total: RowTotal::default(), rows: Default::default() };
        let actions = [
            (GetStatus, read),
            (ListRecoveryCancels { after: None }, READ_ALL),
            (ReadDraftPages { first_index: 0, row_count: 1 }, read),
            (
                OpenDraft { terms: DraftTerms::default(), replaces_committed: false, revision: 0 },
                write,
            ),
            (StoreDraftPage { index: 0, page, revision: 0 }, write),
            (create_upload(payer, 3), write),
            (Start(Box::default()), write),
            (StartForToken { start: Box::default(), token_digest: [0; 32] }, NO_TOKEN),
            (Cancel { run_id: None }, write),
            (CancelBatch { revision: 0 }, write),
            (RefuseCommit { draft_version: 0, commit_revision: 0 }, write),
            (ListRevocationCancels { after: None }, READ_ALL),
        ];
        cases.extend(actions.map(|(action, expected)| (create_operation(payer, action), expected)));
    }
    cases
}

fn list_ledger_cases() -> Vec<(LedgerOperation, &'static str)> {
    use LedgerOperation::*;
    let id = create_transfer_id();
    let create_batch =
        |from, to| Transfer { transfers: create_transfers(from, to), wait: Wait::Saved };
    let create_closure = |account, may_sweep_frozen| CloseAccount {
        request: CloseRequest { account, sweep_to: 99, may_sweep_frozen },
        freeze_version: 0,
    };
    let create_group_lookup = |name: &str| ResolveGroupAccount {
        group: AccountGroup::Named(name.into()),
        external_id: name.into(),
    };
    let create_lookup = |name: &str| ResolveExternalIds { external_ids: vec![name.into()] };
    let mut cases = vec![
        (create_batch(OWN, OTHER), WRITE_OWN),
        (create_batch(OTHER, OWN), WRITE_ALL),
        (create_batch(ISSUER_ACCOUNT, OWN), MINT_OWN),
        (create_batch(ISSUER_ACCOUNT, OTHER), MINT_ALL),
        (create_batch(OWN, ISSUER_ACCOUNT), ADMIN),
        (create_batch(get_fee_account(0), OWN), ADMIN),
        (create_split(OWN, OTHER), WRITE_OWN),
        (create_split(OTHER, OWN), WRITE_ALL),
        (create_split(OWN, ISSUER_ACCOUNT), ADMIN),
        (create_transaction(OTHER), WRITE_ALL),
        (create_transaction(ISSUER_ACCOUNT), ADMIN),
        (Cancel { from: OWN, id }, WRITE_OWN),
        (Cancel { from: OTHER, id }, WRITE_ALL),
        (Cancel { from: ISSUER_ACCOUNT, id }, MINT_ALL),
        (Cancel { from: get_fee_account(0), id }, ADMIN),
        (CreateAccounts { external_ids: vec!["own".into()] }, WRITE_ALL),
        (SetFrozen { account: OWN, frozen: false, freeze_version: 0 }, ADMIN),
        (ResumePair { peer: 0 }, ADMIN),
        (ResumeSweeps { recovery_count: 0, accounts: vec![OWN] }, ADMIN),
        (RestoreAccountKeys { accounts: vec![(OWN, "own".to_owned().into())] }, ADMIN),
        // The sweep target does not exist, so these close nothing.
        (create_closure(OWN, false), WRITE_OWN),
        (create_closure(OTHER, false), WRITE_ALL),
        (create_closure(OWN, true), ADMIN),
        (FindPendingPayment { payee: OWN, id }, READ_OWN),
        (FindPendingPayment { payee: OTHER, id }, READ_ALL),
        (GetClosure { account: OWN }, READ_OWN),
        (GetClosure { account: OTHER }, READ_ALL),
        (GetAccounts { accounts: vec![OWN] }, READ_OWN),
        (GetAccounts { accounts: vec![OWN, OTHER] }, READ_ALL),
        (FindAccounts { external_ids: vec!["other".into()] }, READ_ALL),
        (GetBalances { first_index: 0, limit: 1 }, READ_ALL),
        (GetQuote { destination: 0 }, ANY_PAYER),
        (GetBlocks { first_height: 0 }, READ_ALL),
        (GetBlocks { first_height: u64::MAX }, ANY_TOKEN),
        (Audit { epoch: 0 }, READ_ALL),
        (GetIdPaddings, ANY_PAYER),
        (
            CreateGroupAccounts {
                accounts: vec![NewAccount { key: "own".to_owned().into(), asset: 0 }],
            },
            WRITE_ALL,
        ),
        (
            CheckNewAccounts {
                accounts: vec![NewAccount { key: "own".to_owned().into(), asset: 0 }],
            },
            WRITE_ALL,
        ),
        (GetGroup { group: AccountGroup::House(0), external_id: None }, READ_ALL),
        (create_group_lookup("own"), ANY_PAYER),
        (create_group_lookup("other"), ".xxxx.x."),
        (create_group_lookup("unknown"), ".xxxx.x."),
        (SetLimits { account: OWN, version: 0, limits: DebitLimits::default() }, ADMIN),
        (GetLimits { accounts: vec![OWN] }, READ_OWN),
        (GetLimits { accounts: vec![OWN, OTHER] }, READ_ALL),
        (create_seizure(), ADMIN),
        (create_batch(get_issuer_account(1), OTHER), MINT_ALL),
        (create_batch(OWN, get_issuer_account(1)), ADMIN),
        (create_batch(get_asset_fee_account(1, 0), OWN), ADMIN),
        (GetRecoveryDetails, READ_ALL),
        (
            Resend {
                kind: bursa_protocol::ResendKind::Transfers.into(),
                transfers: create_transfers(OWN, 3),
                details: vec![TransferDetails::default()],
                bounds: vec![Default::default()],
            },
            ADMIN,
        ),
        (ResolveAccounts { accounts: vec![OTHER] }, ANY_PAYER),
        (create_lookup("own"), ANY_PAYER),
        (create_lookup("other"), ".xxxx.x."),
        (create_lookup("unknown"), ".xxxx.x."),
    ];
    for (from, expected) in [(OWN, WRITE_OWN), (OTHER, WRITE_ALL)] {
        cases.extend([HoldAction::Create, HoldAction::Capture, HoldAction::Void].map(|action| {
            (Hold { action, rows: create_transfers(from, 3), wait: Wait::Saved }, expected)
        }));
        cases.extend([None, Some(HoldAction::Create), Some(HoldAction::Capture)].map(|action| {
            let details = vec![TransferDetails { code: Some(1), ..Default::default() }];
            (
                Movements {
                    action,
                    transfers: create_transfers(from, 3),
                    details,
                    wait: Wait::Saved,
                },
                expected,
            )
        }));
    }
    cases.extend(list_payroll_cases());
    cases.extend(list_payroll_run_cases());
    cases
}

fn list_history_cases() -> Vec<(HistoryQuery, &'static str)> {
    use HistoryQuery::*;
    let id = create_transfer_id();
    let mut cases = vec![
        (GetEvents { first_index: 0, limit: 1 }, READ_ALL),
        (GetEventChecksum { index: 0 }, READ_ALL),
        (CountEventsBefore { unix_ms: 0 }, READ_ALL),
        (GetAccountPage { skipped_count: 0, limit: 1 }, READ_ALL),
        (GetAssetAccountPage { asset: 1, skipped_count: 0, limit: 1 }, READ_ALL),
        (GetFeedHead { known_event_count: 0, wait_ms: 0 }, READ_ALL),
    ];
    for (account, lookup, read) in [
        (OWN, READ_OWN, READ_OWN),
        (OTHER, READ_ALL, READ_ALL),
        (ISSUER_ACCOUNT, READ_MINTS, READ_ALL),
    ] {
        cases.extend([
            (GetTransfer { from: account, id }, lookup),
            (GetLegs { from: account, id }, read),
            (FindIdOwner { account, id }, read),
            (GetHold { from: account, id }, read),
            (GetDetailedHold { from: account, id }, read),
            (ListHolds { from: account, first_id: id, limit: 1 }, read),
            (GetTransfers { from: account, ids: vec![id] }, lookup),
            (
                GetStatement {
                    account,
                    period: bursa_protocol::Period::ALL,
                    cursor: None,
                    limit: 1,
                },
                read,
            ),
            (
                GetStatementBefore {
                    account,
                    period: bursa_protocol::Period::ALL,
                    cursor: None,
                    limit: 1,
                },
                read,
            ),
            (
                GetAnchoredStatement {
                    account,
                    period: bursa_protocol::Period::ALL,
                    cursor: None,
                    limit: 1,
                },
                read,
            ),
            (GetEventStamp { account, index: 0 }, read),
            (GetBalanceBefore { account, unix_ms: 0 }, read),
        ]);
    }
    cases
}

/// An allowed request that would change the cluster names a shard or a version that is invalid.
pub fn list_requests(cluster: &TestCluster) -> Vec<(Request, &'static str)> {
    let map = cluster.client.get_map();
    let caller = Caller { token_digest: map.tokens[0].digest, map_version: 0, connection_id: 0 };
    let config = ArchiveConfig::new(String::new(), uuid::Uuid::nil(), 1);
    let step = ArchiveStep::Probe { role: StoreRole::Current, is_first: false };
    let backup = BackupRequest { backup: uuid::Uuid::nil(), audit_epoch: 0, step: BackupStep::Arm };
    let mut cases = vec![
        (Request::Forwarded { shard: 0, caller, operation: Operation::GetShardStatus }, NO_TOKEN),
        (Request::Reads(Default::default()), NO_TOKEN),
        (Request::GetNodeStatus, METRICS),
        (Request::GetClusterMap, ANY_TOKEN),
        (Request::VerifyWithoutNodes { shard: 9, lost_nodes: Vec::new() }, NO_TOKEN),
        (Request::FenceShard { shard: 9, fence: Default::default() }, NO_TOKEN),
        (Request::RecoverShard { shard: 9, plan: Box::default() }, NO_TOKEN),
        (
            Request::RetainedHistory {
                id: RetainedId { shard: 9, checksum: 0 },
                action: RetainedAction::Describe,
            },
            NO_TOKEN,
        ),
        (Request::Delegate(Query::NodeStatus { node: 0 }), METRICS),
        (Request::Delegate(Query::Audit { shard: 0, epoch: 0 }), READ_ALL),
        (Request::ConfirmRevocation { digest: [0; 32] }, ADMIN),
        (Request::Delegate(Query::ShardRevocation { shard: 9, digest: [0; 32] }), ADMIN),
        (Request::Delegate(Query::NodeRevocation { node: 0, digest: [0; 32] }), ADMIN),
        (Request::Delegate(Query::FindBurn { id: TransferId::nil() }), MINT_ALL),
        (Request::Delegate(Query::FindAssetBurn { asset: 1, id: TransferId::nil() }), MINT_ALL),
        (Request::ProbeArchive { config, nonce: uuid::Uuid::nil(), step }, ADMIN),
        (Request::Backup { shard: 9, request: Box::new(backup) }, ADMIN),
    ];
    let mut operations = vec![
        (Operation::GetShardStatus, READ_OWN),
        (Operation::GetSettings, READ_OWN),
        (Operation::GetClusterMap, ANY_TOKEN),
        (Operation::UpdateClusterMap(map), ADMIN),
        (Operation::ConfirmRevocation { digest: [0; 32] }, ADMIN),
    ];
    operations
        .extend(list_ledger_cases().into_iter().map(|(it, row)| (Operation::Ledger(it), row)));
    operations
        .extend(list_history_cases().into_iter().map(|(it, row)| (Operation::History(it), row)));
    cases.extend(
        operations
            .into_iter()
            .map(|(operation, row)| (Request::Shard { shard: 0, operation }, row)),
    );
    cases
}

#[test]
fn each_binary_request_is_allowed_to_exactly_the_tokens_of_its_row() {
    use RequestError::{AccountForbidden, Forbidden, Unauthorized};
    let (cluster, tokens) = start_cluster();
    let cases = list_requests(&cluster);
    let variants = [
        list_variants::<Request>(),
        list_variants::<Query>(),
        qualify_names::<Operation>(Operation::NAMES.iter().copied()),
        qualify_names::<LedgerOperation>(LedgerOperation::NAMES.iter().copied()),
        qualify_names::<HistoryQuery>(HistoryQuery::NAMES.iter().copied()),
        list_variants::<PayrollAction>(),
        list_variants::<RunAction>(),
    ];
    let mut covered =
        BTreeSet::from_iter(cases.iter().flat_map(|(request, _)| get_variants(request)));
    // It has no response, and can end only a read of its own connection.
    covered.insert(get_variant(&Request::CancelRead));
    let missing = Vec::from_iter(variants.iter().flatten().filter(|name| !covered.contains(*name)));
    assert!(missing.is_empty(), "these requests have no row: {missing:?}");

    let clients = Vec::from_iter(tokens.iter().map(|token| connect_client(&cluster, token)));
    for (request, expected) in cases {
        let get_mark = |(client, (scope, _)): (&Client, (Scope, bool))| match cluster
            .block_on(client.request_node(0, request.clone()))
        {
            Err(ClientError::Request(Unauthorized | Forbidden { .. } | AccountForbidden(_))) => '.',
            Ok(Response::ClusterMap(map)) if scope != Scope::Admin && !map.tokens.is_empty() => '!',
            Ok(_) | Err(ClientError::Request(_)) => 'x',
            Err(error) => panic!("{request:?}: {error}"),
        };
        assert_eq!(
            String::from_iter(clients.iter().zip(TOKENS).map(get_mark)),
            expected,
            "{request:?}"
        );
    }
}

/// Each row has a route of the OpenAPI document, with its query, the value of `{id}` and the body.
pub fn list_routes() -> Vec<(&'static str, &'static str, Value, &'static str)> {
    let create_transfer = |fields: Value| {
        let mut transfer = json!({"id": create_transfer_id(), "amount": 1});
        transfer.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        transfer
    };
    let create_batch =
        |from| json!({"transfers": [create_transfer(json!({"from": from, "to": 3}))]});
    let create_hold = |from| json!({"holds": [create_transfer(json!({"from": from, "to": 3, "expires_in_ms": 1}))]});
    let name_hold = |key: &str, from| json!({key: [{"id": create_transfer_id(), "from": from}]});
    let create_transaction = |payers: [AccountId; 2]| {
        let postings = payers.map(|from| json!({"from": from, "to": 3, "amount": 1}));
        json!({"transactions": [{"id": create_transfer_id(), "postings": postings}]})
    };
    let with_body = [
        ("POST /v1/transactions", create_transaction([OWN, OWN]), WRITE_OWN),
        ("POST /v1/transactions", create_transaction([OWN, OTHER]), WRITE_ALL),
        ("POST /v1/holds", create_hold(OWN), WRITE_OWN),
        ("POST /v1/holds", create_hold(OTHER), WRITE_ALL),
        ("POST /v1/holds/capture", name_hold("captures", OWN), WRITE_OWN),
        ("POST /v1/holds/capture", name_hold("captures", OTHER), WRITE_ALL),
        ("POST /v1/holds/void", name_hold("voids", OWN), WRITE_OWN),
        ("POST /v1/holds/void", name_hold("voids", OTHER), WRITE_ALL),
        ("POST /v1/transfers", create_batch(OWN), WRITE_OWN),
        ("POST /v1/transfers", create_batch(OTHER), WRITE_ALL),
        ("POST /v1/accounts", json!({"external_id": "other"}), WRITE_ALL),
        ("POST /v1/accounts/bulk", json!({"external_ids": ["other"]}), WRITE_ALL),
        ("POST /v1/accounts/lookup", json!({"external_ids": ["other"]}), READ_ALL),
        ("POST /v1/mint", create_transfer(json!({"to": OWN})), MINT_OWN),
        ("POST /v1/mint", create_transfer(json!({"to": OTHER})), MINT_ALL),
        ("POST /v1/burn", create_transfer(json!({"from": OWN})), ADMIN),
        ("POST /v1/fees/collect", create_transfer(json!({"shard": 0, "to": OWN})), ADMIN),
        ("POST /v1/assets", json!({"code": "default", "decimals": 2}), ADMIN),
        ("POST /v1/tokens", json!({"name": "new", "scope": "read"}), ADMIN),
    ];
    let mut without_body = vec![
        ("GET /v1/accounts?external_id=other", "", READ_ALL),
        ("GET /v1/quote?from=1&to=2", "", ANY_PAYER),
        ("POST /v1/accounts/{id}/freeze", "1", ADMIN),
        ("POST /v1/accounts/{id}/unfreeze", "1", ADMIN),
        ("GET /v1/accounts/{id}", "recovery", READ_ALL),
        // A cancel gives the lookups after it a result to find.
        ("POST /v1/accounts/{id}/transfers/{uuid}/cancel", "issuer", MINT_ALL),
        ("GET /v1/accounts/{id}/transfers/{uuid}", "issuer", READ_MINTS),
        ("POST /v1/accounts/{id}/transfers/{uuid}/cancel", "fees:0", ADMIN),
        ("GET /v1/assets", "", ANY_TOKEN),
        ("GET /v1/accounts?group=other", "", READ_ALL),
        ("GET /v1/audit", "", READ_ALL),
        ("GET /v1/shards/{index}", "", READ_OWN),
        ("GET /v1/shards/{index}/queues", "", READ_OWN),
        ("GET /v1/shards/{index}/blocks", "", READ_ALL),
        ("GET /v1/shards/{index}/events", "", READ_ALL),
        ("GET /v1/events", "", READ_ALL),
        ("GET /v1/hot-accounts", "", READ_ALL),
        ("GET /v1/tokens", "", ADMIN),
        ("DELETE /v1/tokens/{name}", "", ADMIN),
        ("GET /v1/cluster", "", ANY_TOKEN),
        ("GET /v1/status", "", METRICS),
        ("GET /metrics", "", METRICS),
        ("GET /openapi.json", "", ANY_TOKEN),
        ("GET /healthz", "", ANY_TOKEN),
        ("GET /readyz", "", ANY_TOKEN),
    ];
    for (account, read, write) in [("1", READ_OWN, WRITE_OWN), ("2", READ_ALL, WRITE_ALL)] {
        without_body.extend([
            ("GET /v1/accounts/{id}", account, read),
            ("GET /v1/accounts/{id}?as_of=2020-01-01T00:00:00Z", account, read),
            ("GET /v1/accounts/{id}/statement", account, read),
            ("GET /v1/accounts/{id}/statement.csv", account, read),
            ("POST /v1/accounts/{id}/transfers/{uuid}/cancel", account, write),
            ("GET /v1/accounts/{id}/transfers/{uuid}", account, read),
            ("GET /v1/accounts/{id}/transfers/{uuid}/trace", account, read),
            ("POST /v1/accounts/{id}/holds/{uuid}/capture", account, write),
            ("POST /v1/accounts/{id}/holds/{uuid}/void", account, write),
            ("GET /v1/accounts/{id}/holds/{uuid}", account, read),
            ("GET /v1/accounts/{id}/holds", account, read),
            ("GET /v1/accounts/{id}/limits", account, read),
        ]);
    }
    let without_body =
        without_body.into_iter().map(|(route, id, row)| (route, id, Value::Null, row));
    let payrolls = [("1", READ_OWN, WRITE_OWN), ("2", READ_ALL, WRITE_ALL)].into_iter();
    let payrolls = payrolls.flat_map(|(account, read, write)| {
        let terms = json!({"row_count": 1, "expected_total": 1});
        let rows = json!({"rows": [{"reference": "a", "account": 3, "amount": 1}]});
        [
            ("PUT /v1/accounts/{id}/payrolls/{batch}", account, terms, write),
            ("PUT /v1/accounts/{id}/payrolls/{batch}/rows/{page}", account, rows, write),
            ("POST /v1/accounts/{id}/payrolls/{batch}/commit", account, Value::Null, write),
            ("GET /v1/accounts/{id}/payrolls/{batch}", account, Value::Null, read),
            ("GET /v1/accounts/{id}/payrolls/{batch}/rows", account, Value::Null, read),
            ("POST /v1/accounts/{id}/payrolls/{batch}/cancel", account, Value::Null, write),
        ]
    });
    // These come last, since they close the accounts.
    let closures = [("1", READ_OWN, WRITE_OWN), ("2", READ_ALL, WRITE_ALL)].into_iter();
    let closures = closures.flat_map(|(account, read, write)| {
        [
            ("POST /v1/accounts/{id}/close?wait=closing", account, json!({"sweep_to": 3}), write),
            ("GET /v1/accounts/{id}/closure", account, Value::Null, read),
        ]
    });
    with_body
        .into_iter()
        .map(|(route, body, row)| (route, "", body, row))
        .chain(without_body)
        .chain(payrolls)
        .chain([
            ("PUT /v1/accounts/{id}/limits", "1", json!({"debit_limits": []}), ADMIN),
            ("POST /v1/accounts/{id}/seize", "1", create_transfer(json!({"to": 3})), ADMIN),
        ])
        .chain(closures)
        .collect()
}

#[test]
fn each_http_route_is_allowed_to_exactly_the_tokens_of_its_row() {
    let (cluster, tokens) = start_cluster();
    let cases = list_routes();
    let (_, document) = call_route(&cluster, &tokens[0], "GET /openapi.json", &Value::Null);
    let document: Value = serde_json::from_str(&document).unwrap();
    let mut routes = BTreeSet::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        let methods = operations.as_object().unwrap().keys();
        routes.extend(methods.map(|method| format!("{} {path}", method.to_uppercase())));
    }
    let covered = cases.iter().map(|(route, ..)| route.split('?').next().unwrap().to_owned());
    assert_eq!(BTreeSet::from_iter(covered), routes, "each route needs a row");

    let uuid = create_transfer_id().to_string();
    for account in [OWN, OTHER] {
        cluster
            .run_json(&format!("hold create --from {account} --to 3 --amount 0.01 --id {uuid}"), 0);
    }
    for (template, id, body, expected) in cases {
        let values = [
            ("{id}", id),
            ("{uuid}", &uuid),
            ("{index}", "0"),
            ("{name}", "new"),
            ("{batch}", "jan"),
            ("{page}", "0"),
        ];
        let route = values
            .iter()
            .fold(template.to_owned(), |route, (name, value)| route.replace(name, value));
        let get_mark = |token: &String| match call_route(&cluster, token, &route, &body) {
            (200..300, _) => 'x',
            (403, _) => '.',
            reply => panic!("{route}: {reply:?}"),
        };
        assert_eq!(String::from_iter(tokens.iter().map(get_mark)), expected, "{route}");
        let is_public = ["GET /healthz", "GET /readyz"].contains(&template);
        let status = call_route(&cluster, "unknown", &route, &body).0;
        assert_eq!(status, if is_public { 200 } else { 401 }, "{route}");
    }
}

#[test]
fn a_statement_cursor_shows_nothing_of_the_other_account_whose_event_precedes_it() {
    let (cluster, tokens) = start_cluster();
    let (admin, limited) = (&tokens[4], &tokens[5]);
    cluster.run_json("transfer --from 2 --to 3 --amount 1.23", 0);
    let salary = cluster.block_on(cluster.client.get_events(0, 0, 100)).unwrap().pop().unwrap();
    let read_page = |token, cursor: &str| {
        let route = format!("GET /v1/accounts/1/statement?cursor={cursor}");
        call_route(&cluster, token, &route, &Value::Null)
    };
    let page: Value = serde_json::from_str(&read_page(limited, "").1).unwrap();
    let cursor = page["next_cursor"].as_str().unwrap();
    assert!(!cursor.contains(&format!("_{:x}_", salary.get_checksum().value)), "{cursor}");
    assert_eq!(read_page(limited, cursor).0, 200);

    // A cursor of version 0.2.0 holds that checksum. It works, but cannot confirm a guess.
    let statuses = [123, 124].map(|amount| {
        let guess = Event { record: Record { amount, ..salary.record }, ..salary };
        let fields = [OWN, salary.index + 1, 1000, guess.get_checksum().value];
        let checksum = crc32fast::hash(fields.map(u64::to_le_bytes).as_flattened());
        let cursor = format!("{:x}_{:x}_{:x}_{checksum:x}", fields[1], fields[2], fields[3]);
        [admin, limited].map(|token| read_page(token, &cursor).0)
    });
    assert_eq!(statuses, [[200, 200], [400, 200]]);
}

#[test]
fn a_token_for_an_empty_account_takes_little_memory_and_stops_no_other_payer() {
    use PayrollAction::*;
    let flags = "--shards 1 --accounts 4";
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, flags));
    let create_opening = |index: u64| Open {
        opening: PayrollOpening {
            normalized_name: index.to_string(),
            content: PayrollContent::default(),
            // A declared payment raises no limit.
            paid: PayrollPayments { count: 1 << 40, total: 1 << 60, ..Default::default() },
            has_pending_rows: false,
            allows_similar_name: true,
            allows_same_content: true,
        },
        is_retry: false,
        chunk_count: 0,
        batch_version: 0,
        compared_revision: 0,
    };
    let create_name = |index: u64| format!("{index:01000}");
    let create_claims = |_| {
        let payees = (0..4096).map(|_| rand::random()).collect();
        (create_name(0), RestoreClaims { payees, payment_count: None })
    };
    let create_chunk = |index| {
        let rows = vec![1; PAYROLL_CHUNK_BYTES_MAX].into();
        (create_name(0), StoreChunk { digest: [0; 32], index: index as u32, rows })
    };
    let create_batch = |index| (create_name(index), create_opening(index));
    // Each count would take over 10 MiB.
    let floods: [(&dyn Fn(u64) -> _, u64); 3] =
        [(&create_claims, 16), (&create_chunk, 24), (&create_batch, 3000)];

    let token = cluster
        .run_json("token create tenant --scope transfer --account 1 --account 2 --account 3", 0);
    let token = token["token"].as_str().unwrap();
    wait_until("the node knows the token", || {
        call_route(&cluster, token, "GET /v1/cluster", &Value::Null).0 == 200
    });
    let client = connect_client(&cluster, token);
    for (payer, (create_request, count)) in (1..).zip(floods) {
        let send_request = |(batch_name, action)| {
            let request =
                Box::new(PayrollRequest { payer, batch_name, action, expected_recovery: None });
            client.execute(0, Operation::Ledger(LedgerOperation::Payroll(request)))
        };
        cluster.block_on(send_request(create_batch(0))).unwrap();
        // Concurrent requests share log entries, and must not pass the limit together.
        let mut errors = Vec::new();
        for indexes in Vec::from_iter(1..=count).chunks(50) {
            let requests = indexes.iter().map(|&index| send_request(create_request(index)));
            let results = cluster.block_on(futures::future::join_all(requests));
            errors.extend(results.into_iter().filter_map(Result::err));
        }
        assert!((count / 5..count).contains(&(errors.len() as u64)), "{} of {count}", errors.len());
        for error in errors {
            assert!(error.to_string().contains("its limit is 8388608"), "{error}");
        }
    }
    cluster.run_json("mint --to 0 --amount 5", 0);
    cluster.directory.write_file("pay.csv", "reference,account,amount\na,1,5\n");
    cluster.run_json("payroll run pay.csv --from 0 --batch january", 0);
}

#[test]
fn a_limited_token_runs_the_wallet_operations_of_exactly_its_own_account() {
    let flags = "--shards 4 --accounts 8 --initial-balance 10000 --block-interval-ms 100";
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, flags));
    let created = cluster.run_json("token create shop --scope transfer --account 1", 0);
    let token = created["token"].as_str().unwrap();
    wait_until("the node knows the token", || {
        call_route(&cluster, token, "GET /v1/cluster", &Value::Null).0 == 200
    });
    let config = cluster.directory.read_file("bursa-data/client.toml");
    let admin_token = &cluster.nodes.get_client_config().token;
    cluster.directory.write_file("shop.toml", config.replace(admin_token, token));
    let run_command = |arguments: &str| {
        cluster.run_command(&format!("{arguments} --config shop.toml --timeout 60s"))
    };
    let assert_forbidden = |arguments: &str| {
        run_command(arguments).assert_code(2).assert_contains("limited to certain accounts");
    };

    // Both accounts have the same history, so only the token can make their results differ.
    let [sale, captured, voided] = [(); 3].map(|()| create_transfer_id());
    cluster.run_json(&format!("transfer --from 3 --leg {OWN}=5 --leg {OTHER}=5 --id {sale}"), 0);
    for (account, id) in [OWN, OTHER].into_iter().flat_map(|it| [(it, captured), (it, voided)]) {
        cluster.run_json(&format!("hold create --from {account} --to 3 --amount 1 --id {id}"), 0);
    }
    for command in [
        "hold create --from ACCOUNT --to 3 --amount 1 --expires-in 1ms".into(),
        format!("hold capture ACCOUNT {captured}"),
        format!("hold void ACCOUNT {voided}"),
        format!("refund --from ACCOUNT --to 3 --amount 2 --refund-of {sale}"),
        "transfer --from ACCOUNT --leg 3=1 --leg 4=1 --reference order".into(),
        "statement ACCOUNT --order desc --from 2020-01-01T00:00:00Z".into(),
        "statement ACCOUNT --csv".into(),
        "balance ACCOUNT --as-of 2020-01-01T00:00:00Z".into(),
        "account close ACCOUNT --sweep-to 4".into(),
        "account closure ACCOUNT".to_owned(),
    ] {
        assert_forbidden(&command.replace("ACCOUNT", &OTHER.to_string()));
        run_command(&command.replace("ACCOUNT", &OWN.to_string())).assert_code(0);
    }
    for command in
        ["events", "export all", "export events --only events", "export balances --only balances"]
    {
        assert_forbidden(command);
    }
    let other = cluster.run_json(&format!("balance {OTHER}"), 0);
    assert_eq!((&other["balance"], &other["held"]), (&json!("10500"), &json!("200")));
    assert_eq!(cluster.get_balance(4), 10_000 + 100 + (10_500 - 100 - 200 - 200));
}

#[test]
fn a_limited_token_names_a_grouped_account() {
    let flags = "--shards 4 --accounts 8 --initial-balance 10000 --block-interval-ms 100";
    let cluster = TestCluster::launch(TestDirectory::init_cluster(1, flags));
    cluster.run_json("account create cash other --group ann", 0);
    let config = cluster.directory.read_file("bursa-data/client.toml");
    for (scope, command, code) in [
        ("mint", "mint --to group:ann/@cash --amount 1", 0),
        ("transfer --account 1", "transfer --from 1 --to group:ann/@cash --amount 1", 0),
        ("transfer --account 1", "transfer --from 1 --to group:bob/@cash --amount 1", 1),
        ("read --account group:ann/@cash", "balance group:ann/@cash", 0),
        ("read --account group:ann/@cash", "balance group:ann/@other", 2),
    ] {
        let name = create_transfer_id().simple();
        let created = cluster.run_json(&format!("token create t{name} --scope {scope}"), 0);
        let token = created["token"].as_str().unwrap();
        wait_until("the node knows the token", || {
            call_route(&cluster, token, "GET /v1/cluster", &Value::Null).0 == 200
        });
        let admin_token = &cluster.nodes.get_client_config().token;
        cluster.directory.write_file("app.toml", config.replace(admin_token, token));
        cluster
            .run_command(&format!("{command} --config app.toml --timeout 60s"))
            .assert_code(code);
    }
}
