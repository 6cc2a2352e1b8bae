//! Customers of a second asset, whose concurrent payments and holds exceed a spending limit.

use anyhow::Result;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::json;

use super::{Client, HIGH_MAX_FEE, generate_id, generate_random_id};
use crate::record::{
    AccountId, Amount, AssetId, CapturePayment, Hold, HoldAction, Leg, LimitPeriod, Payment,
    Transfer, compute_issuer,
};
use crate::session::Session;

/// Differs from the first asset's, so that a fee in the wrong unit exceeds it or a `max_fee`.
const FEE_CEILING: Amount = 77;
const LIMIT: Amount = 1000;
const CUSTOMER_BALANCE: Amount = 100_000;
const RACING_SENDER_COUNT: usize = 3;
const BATCH_SIZE: usize = 5;

pub struct SecondAsset {
    pub id: AssetId,
    code: String,
    /// One per shard.
    house_accounts: Vec<AccountId>,
}

impl SecondAsset {
    /// Each run has an asset of its own, so the log explains that asset's whole audit.
    pub fn create(session: &mut Session, shard_count: usize) -> Result<Self> {
        let code = format!("C{:08X}", rand::random::<u32>());
        let id = session.retry_until("an asset", |s| s.create_asset(&code, FEE_CEILING))?;
        let create_house_account = |shard| {
            let (external_id, fields) = (generate_id(), json!({ "asset": code, "shard": shard }));
            session.retry_until("a house account", |s| {
                s.create_account_with(external_id, fields.clone())
            })
        };
        let house_accounts = (0..shard_count).map(create_house_account).collect::<Result<_>>()?;
        Ok(Self { id, code, house_accounts })
    }
}

impl Client<'_, '_> {
    pub(super) fn race_with_limit(&mut self) {
        let Some(asset) = &self.workload.second_asset else { return };
        let fields = json!({ "asset": asset.code, "group": generate_random_id() });
        let Some(from) = self.session.create_account_with(generate_id(), fields) else { return };
        let period = if self.rng.random() { LimitPeriod::Day } else { LimitPeriod::Month };
        if self.session.set_limit(from, period, LIMIT).is_none() {
            return;
        }
        let (id, issuer) = (generate_id(), compute_issuer(asset.id));
        let mint = Transfer {
            id,
            from: issuer,
            to: from,
            amount: CUSTOMER_BALANCE,
            max_fee: HIGH_MAX_FEE,
        };
        self.session.change_supply(mint, "credited");

        let other_asset_account = self.draw_account();
        let mut draw_transfer = |_| {
            let house_account = *asset.house_accounts.choose(&mut self.rng).expect("not empty");
            let to = if self.rng.random_ratio(1, 10) { other_asset_account } else { house_account };
            let (amount, max_fee) =
                (self.rng.random_range(1..LIMIT / 4), self.rng.random_range(0..100));
            Transfer { id: generate_id(), from, to, amount, max_fee }
        };
        let batches = [(); RACING_SENDER_COUNT]
            .map(|()| Vec::from_iter((0..BATCH_SIZE).map(&mut draw_transfer)));
        let inputs = batches.map(|batch| {
            // The last two become the legs of one payment.
            let legs =
                batch[BATCH_SIZE - 2..].iter().map(|it| Leg { to: it.to, amount: it.amount });
            let split =
                Payment { max_fee: FEE_CEILING, ..self.build_payment(from, legs.collect()) };
            (batch, split, self.rng.random_range(1..400), self.rng.random_bool(0.5))
        });
        self.run_concurrently(inputs, |session, (batch, split, expires_in_ms, is_captured)| {
            let Transfer { id, from, to, amount, max_fee } = batch[0];
            let hold = Hold { id, from, to, amount, expires_in_ms };
            session.create_holds(&[hold]);
            session.send_payments(&[split], "saved");
            session.send_transfers(&batch[1..BATCH_SIZE - 2], "saved");
            if is_captured {
                let payment = CapturePayment::Whole;
                session.end_hold(hold.key(), HoldAction::Capture { payment, max_fee });
            }
        });
        let legs = vec![Leg { to: asset.house_accounts[self.draw_shard()], amount: LIMIT }];
        let seizure = Payment { is_seizure: true, ..self.build_payment(from, legs) };
        self.session.send_seizure(seizure);
        // A seizure uses none of the limit.
        let to = asset.house_accounts[self.draw_shard()];
        let transfer = Transfer { id: generate_id(), from, to, amount: 1, max_fee: FEE_CEILING };
        self.session.send_transfers(&[transfer], "saved");
        if !self.workload.expects_rewind {
            self.session.read_account(from);
        }
    }
}
