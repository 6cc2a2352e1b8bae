//! The JSON of transfers and reads. Responses are parsed in place, with no allocation per field.

use std::fmt;

use anyhow::{Context, bail, ensure};
use bursa_client::TransferOutcomes;
use bursa_protocol::{AccountId, Amount, Transfer, TransferId, TransferResult};
use bursa_workload::{Line, Read, ReadAnswer, ReadKind};
use serde::de::value::{Error as ValueError, StrDeserializer};
use serde::de::{self, DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

pub const TRANSFERS_PATH: &str = "/v1/transfers?wait=credited";

/// An amount in a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal(pub Amount);

#[derive(Deserialize)]
pub struct AccountView {
    pub id: AccountId,
    pub balance: Decimal,
    pub frozen: bool,
}

#[derive(Deserialize)]
pub struct StatementView {
    account: AccountId,
    pub opening_balance: Decimal,
    closing_balance: Decimal,
    lines: Vec<LineView>,
}

#[derive(Deserialize)]
struct LineView {
    kind: LineKind,
    height: u64,
    unix_ms: u64,
    id: TransferId,
    from: AccountId,
    to: AccountId,
    amount: Decimal,
    fee: Decimal,
    balance: Decimal,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum LineKind {
    Debit,
    Credit,
}

#[derive(Serialize)]
struct RequestBody {
    transfers: Vec<TransferView>,
}

#[derive(Serialize)]
struct TransferView {
    id: TransferId,
    from: AccountId,
    to: AccountId,
    amount: Amount,
    max_fee: Amount,
}

#[derive(Deserialize)]
struct ResponseBody<'a> {
    #[serde(borrow)]
    results: Vec<ResultView<'a>>,
}

#[derive(Debug, Deserialize)]
struct ResultView<'a> {
    id: TransferId,
    status: &'a str,
    reason: Option<&'a str>,
    fee: Option<&'a str>,
    sequence: Option<u64>,
    current_fee: Option<&'a str>,
    retry_after_ms: Option<u32>,
    replayed: bool,
}

pub fn parse_json<'a, T: Deserialize<'a>>(body: &'a [u8]) -> anyhow::Result<T> {
    // One pass over the body is faster than the validation of each string.
    Ok(serde_json::from_str(str::from_utf8(body)?)?)
}

/// Decodes the body of a response with status 200. An error means that it does not fit `read`.
pub fn decode_answer(body: &[u8], read: &Read) -> anyhow::Result<ReadAnswer> {
    match read.kind {
        ReadKind::Balance => {
            let view: AccountView = parse_json(body)?;
            ensure!(view.id == read.account, "the id is {}", view.id);
            Ok(ReadAnswer::from_balance(view.balance.0))
        }
        ReadKind::Status => {
            let view: ResultView = parse_json(body)?;
            match view.get_result().and_then(ReadAnswer::from_status) {
                Some(answer) if view.id == read.transfer_id => Ok(answer),
                _ => bail!("the result is {view:?}"),
            }
        }
        ReadKind::Statement => {
            let view: StatementView = parse_json(body)?;
            ensure!(view.account == read.account, "the account is {}", view.account);
            let lines = view.lines.iter().map(LineView::to_line);
            ReadAnswer::from_page(view.opening_balance.0, view.closing_balance.0, lines)
                .with_context(|| format!("the page has {} lines", view.lines.len()))
        }
    }
}

pub fn encode_transfers(transfers: &[Transfer]) -> Vec<u8> {
    let create_view = |&Transfer { id, from, to, amount, max_fee }: &Transfer| TransferView {
        id,
        from,
        to,
        amount,
        max_fee,
    };
    let body = RequestBody { transfers: transfers.iter().map(create_view).collect() };
    serde_json::to_vec(&body).expect("writing to a Vec cannot fail")
}

pub fn decode_outcomes(body: &[u8], transfers: &[Transfer]) -> anyhow::Result<TransferOutcomes> {
    let ResponseBody { results } = parse_json(body)?;
    ensure!(results.len() == transfers.len(), "{} results for {}", results.len(), transfers.len());
    let convert_view = |(view, transfer): (&ResultView, &Transfer)| {
        let result = view.get_result().filter(|_| view.id == transfer.id);
        result.with_context(|| format!("{transfer:?} got {view:?}"))
    };
    let unknown_views = results.iter().filter(|view| view.status == "unknown");
    Ok(TransferOutcomes {
        retry_after_ms: unknown_views.filter_map(|view| view.retry_after_ms).max().unwrap_or(0),
        results: results.iter().zip(transfers).map(convert_view).collect::<Result<_, _>>()?,
    })
}

impl ResultView<'_> {
    fn get_result(&self) -> Option<TransferResult> {
        let Self { sequence, replayed, .. } = *self;
        let parse_amount = |text: Option<&str>| text?.parse().ok();
        Some(match self.status {
            "saved" => TransferResult::Saved {
                fee: parse_amount(self.fee)?,
                sequence: sequence?,
                replayed,
            },
            "credited" => {
                TransferResult::Credited { fee: parse_amount(self.fee)?, sequence, replayed }
            }
            "rejected" => TransferResult::Rejected { reason: self.parse_reason()?, replayed },
            "retry_later" => TransferResult::RetryLater {
                reason: self.parse_reason()?,
                current_fee: parse_amount(self.current_fee)?,
                retry_after_ms: self.retry_after_ms?,
            },
            "unknown" => TransferResult::Unknown { reason: self.parse_reason()? },
            _ => return None,
        })
    }

    fn parse_reason<Reason: DeserializeOwned>(&self) -> Option<Reason> {
        Reason::deserialize(StrDeserializer::<ValueError>::new(self.reason?)).ok()
    }
}

impl LineView {
    fn to_line(&self) -> Line {
        let Self { height, unix_ms, id, from, to, .. } = *self;
        let (amount, fee, balance) = (self.amount.0, self.fee.0, self.balance.0);
        let is_credit = self.kind == LineKind::Credit;
        Line { is_credit, height, unix_ms, id, from, to, amount, fee, balance }
    }
}

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct DecimalVisitor;

        impl Visitor<'_> for DecimalVisitor {
            type Value = Decimal;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a string of digits")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Decimal, E> {
                text.parse().map(Decimal).map_err(E::custom)
            }
        }

        deserializer.deserialize_str(DecimalVisitor)
    }
}
