//! The calls for holds, refunds, splits, transactions and closures.

use serde::Deserialize;
use serde_json::{Value, json};

use super::{Session, TransferResult};
use crate::http::ApiRequest;
use crate::record::{
    AccountId, Call, CapturePayment, Closure, Hold, HoldAction, HoldState, Leg, Outcome, Payment,
    Source, TransferKey,
};

#[derive(Deserialize)]
struct HoldReply {
    state: HoldState,
}

impl Session<'_> {
    /// `payments` are all transactions, or none is.
    pub fn send_payments(&mut self, payments: &[Payment], wait: &str) -> Vec<Outcome> {
        let name =
            if payments.iter().any(Payment::is_transaction) { "transactions" } else { "transfers" };
        let rows: Vec<_> = payments.iter().map(format_payment).collect();
        let (start, body) = (self.get_time(), json!({ name: rows }).to_string());
        let ids = payments.iter().map(|payment| payment.key.id);
        let outcomes = self.request_batch(&format!("/v1/{name}?wait={wait}"), &body, ids);
        let calls = payments.iter().zip(&outcomes).map(|(payment, &outcome)| Call::SendPayment {
            payment: payment.clone().into(),
            outcome,
        });
        self.record_calls(start, calls);
        outcomes
    }

    /// `seizure` has one leg.
    pub fn send_seizure(&mut self, seizure: Payment) -> Outcome {
        let (start, mut body) = (self.get_time(), format_payment(&seizure));
        body.as_object_mut().expect("it has fields").remove("from");
        let path = format!("/v1/accounts/{}/seize", seizure.key.account);
        let reply: Option<TransferResult> = self.request(&path, Some(&body.to_string()));
        let outcome = reply.map_or(Outcome::Unknown, |result| result.get_outcome());
        self.record_calls(start, [Call::SendPayment { payment: seizure.into(), outcome }]);
        outcome
    }

    pub fn create_holds(&mut self, holds: &[Hold]) -> Vec<Outcome> {
        let (start, body) = (self.get_time(), json!({ "holds": holds }).to_string());
        let outcomes = self.request_batch("/v1/holds", &body, holds.iter().map(|hold| hold.id));
        let calls = holds.iter().zip(&outcomes);
        self.record_calls(start, calls.map(|(&hold, &outcome)| Call::CreateHold { hold, outcome }));
        outcomes
    }

    pub fn end_hold(&mut self, key: TransferKey, action: HoldAction) -> Outcome {
        let (collection, verb, body) = match action {
            HoldAction::Capture { payment: CapturePayment::Part(amount), max_fee } => {
                ("holds", "capture", json!({ "amount": amount, "max_fee": max_fee }))
            }
            HoldAction::Capture { payment: CapturePayment::Legs(legs), max_fee } => {
                ("holds", "capture?wait=credited", json!({ "legs": legs, "max_fee": max_fee }))
            }
            HoldAction::Capture { payment: CapturePayment::Whole, max_fee } => {
                ("holds", "capture?wait=credited", json!({ "max_fee": max_fee }))
            }
            HoldAction::Void => ("holds", "void", json!({})),
            HoldAction::Cancel => ("transfers", "cancel", json!({})),
        };
        let path = format!("/v1/accounts/{}/{collection}/{}/{verb}", key.account, key.id);
        let start = self.get_time();
        let reply: Option<TransferResult> = self.request(&path, Some(&body.to_string()));
        let outcome = reply.map_or(Outcome::Unknown, |result| result.get_outcome());
        self.record_calls(start, [Call::EndHold { key, action, outcome }]);
        outcome
    }

    pub fn void_holds(&mut self, keys: &[TransferKey]) -> Vec<Outcome> {
        let voids: Vec<_> =
            keys.iter().map(|key| json!({ "id": key.id, "from": key.account })).collect();
        let (start, body) = (self.get_time(), json!({ "voids": voids }).to_string());
        let outcomes = self.request_batch("/v1/holds/void", &body, keys.iter().map(|key| key.id));
        let build_call =
            |(&key, &outcome)| Call::EndHold { key, action: HoldAction::Void, outcome };
        self.record_calls(start, keys.iter().zip(&outcomes).map(build_call));
        outcomes
    }

    pub fn read_hold(&mut self, key: TransferKey) {
        let start = self.get_time();
        let path = format!("/v1/accounts/{}/holds/{}", key.account, key.id);
        if let Some(reply) = self.request_optional::<HoldReply>(ApiRequest::new(&path, None)) {
            self.record_calls(start, [Call::ReadHold { key, state: reply.map(|hold| hold.state) }]);
        }
    }

    pub fn close_account(
        &mut self,
        account: AccountId,
        sweep_to: AccountId,
        wait: &str,
    ) -> Option<Closure> {
        let (start, body) = (self.get_time(), json!({ "sweep_to": sweep_to }).to_string());
        let path = format!("/v1/accounts/{account}/close?wait={wait}");
        let closure = self.request(&path, Some(&body));
        self.record_calls(start, [Call::CloseAccount { account, sweep_to, closure }]);
        closure
    }

    pub fn read_closure(&mut self, account: AccountId) -> Option<Closure> {
        let start = self.get_time();
        let closure = self.request(&format!("/v1/accounts/{account}/closure"), None)?;
        self.record_calls(start, [Call::ReadClosure { account, closure }]);
        Some(closure)
    }
}

fn format_payment(payment: &Payment) -> Value {
    let Payment { key, legs, max_fee, reference, refund_of, code, sources, .. } = payment;
    let format_posting = |(leg, sources): (&Leg, &Vec<Source>)| match sources[..] {
        [Source { account, max: None }] => {
            json!({ "from": account, "to": leg.to, "amount": leg.amount })
        }
        _ => json!({ "sources": sources, "to": leg.to, "amount": leg.amount }),
    };
    let mut body = match legs[..] {
        _ if payment.is_transaction() => {
            json!({ "postings": Vec::from_iter(legs.iter().zip(sources).map(format_posting)) })
        }
        [Leg { to, amount }] => json!({ "from": key.account, "to": to, "amount": amount }),
        _ => json!({ "from": key.account, "legs": legs }),
    };
    body["id"] = json!(key.id);
    if let Some(code) = code {
        body["code"] = json!(code);
    }
    body["max_fee"] = json!(max_fee);
    if let Some(reference) = reference {
        body["reference"] = json!(reference);
    }
    if let Some(original) = refund_of {
        body["refund_of"] = json!(original);
    }
    body
}
