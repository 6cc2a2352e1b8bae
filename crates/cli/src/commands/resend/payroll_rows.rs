//! Decides how `resend` treats each transfer with a version 8 id.
//!
//! A payroll row has several ids, and an id does not show its row. So an unused id proves a transfer
//! unpaid only if the list says that it is no row, or which row it is.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use bursa_backup::{ResendOutcome, RowPlan};
use bursa_client::{Client, ClientError};
use bursa_payroll::{LostRowState, RowId, prepare_lost_rows};
use bursa_protocol::{
    AccountId, DetailedTransfer, RejectReason, ResendKind, Transfer, TransferId, is_payroll_id,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::CONCURRENT_LOOKUPS_MAX;

/// Each batch can have a million lookups in memory.
const CONCURRENT_BATCHES_MAX: usize = 8;

const CONFLICT: ResendOutcome = ResendOutcome::Withheld(RejectReason::IdConflict);

#[derive(Clone, PartialEq, Eq)]
pub enum Declaration {
    Ordinary,
    /// A payroll row whose batch and reference the list lacks.
    UnidentifiedRow,
    Row(RowId),
}

/// A payer and one of its ids.
type TransferKey = (AccountId, TransferId);

pub type Declarations = HashMap<TransferKey, Declaration>;

#[derive(Default)]
pub struct RowPlanner {
    /// Each with the indexes of the rows that it pays.
    batches: Vec<(ResendKind, Vec<usize>)>,
    other_plans: BTreeMap<usize, RowPlan<'static>>,
    /// The id that pays a row in place of a listed one.
    replacements: HashMap<TransferKey, TransferId>,
}

impl RowPlanner {
    /// Merges the listed ids of each row in `transfers`, and makes refunds name the id that pays it.
    pub async fn prepare(
        client: &Client,
        transfers: &mut Vec<DetailedTransfer>,
        declarations: &Declarations,
        allows_paid_payee: bool,
    ) -> Result<Self, ClientError> {
        let mut planner = Self::default();
        let payments = planner.merge_listed_ids(transfers, declarations);
        let mut batches = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (index, DetailedTransfer { transfer, details }) in transfers.iter().enumerate() {
            match declarations.get(&(transfer.from, transfer.id)) {
                // Two histories have paid it differently, and only the operator can choose.
                Some(Declaration::Row(row)) if payments[&get_row_key(transfer, row)].len() > 1 => {
                    planner.other_plans.insert(index, RowPlan::Report(CONFLICT));
                }
                Some(Declaration::Row(row)) => {
                    let batch = batches.entry((transfer.from, &*row.batch_name)).or_default();
                    batch.extend([(index, (row, transfer.to))]);
                }
                None | Some(Declaration::UnidentifiedRow)
                    if is_payroll_id(transfer.id)
                        && details.refund_of.is_none()
                        && details.legs.is_empty() =>
                {
                    planner.other_plans.insert(index, RowPlan::Replay);
                }
                _ => {}
            }
        }
        let listed_batches = &BTreeSet::from_iter(batches.keys().copied());
        let preparations = stream::iter(batches).map(|(batch, (indexes, rows))| async move {
            let may_replace =
                |name: &str| !allows_paid_payee && !listed_batches.contains(&(batch.0, name));
            Ok::<_, ClientError>((
                indexes,
                prepare_lost_rows(client, batch, &rows, may_replace).await?,
            ))
        });
        let mut preparations = preparations.buffer_unordered(CONCURRENT_BATCHES_MAX);
        while let Some((indexes, (kind, states))) = preparations.try_next().await? {
            let rows = indexes.into_iter().zip(states);
            let payable = rows.filter_map(|(index, state)| {
                let Some(outcome) = planner.get_outcome(&transfers[index].transfer, state) else {
                    return Some(index);
                };
                planner.other_plans.insert(index, RowPlan::Report(outcome));
                None
            });
            let payable = payable.collect();
            planner.batches.push((kind, payable));
        }
        planner.redirect_refunds(client, transfers).await?;
        Ok(planner)
    }

    pub fn get_plans(&self) -> BTreeMap<usize, RowPlan<'_>> {
        let payments = self
            .batches
            .iter()
            .flat_map(|(kind, indexes)| indexes.iter().map(|&index| (index, RowPlan::Pay(kind))));
        payments.chain(self.other_plans.clone()).collect()
    }

    /// Keeps the first id of each row with one payee and amount, and returns those by row.
    fn merge_listed_ids<'a>(
        &mut self,
        transfers: &mut Vec<DetailedTransfer>,
        declarations: &'a Declarations,
    ) -> HashMap<(AccountId, &'a str, &'a str), Vec<Transfer>> {
        let mut payments = HashMap::<_, Vec<Transfer>>::new();
        transfers.retain(|&DetailedTransfer { transfer, .. }| {
            let key = (transfer.from, transfer.id);
            let Some(Declaration::Row(row)) = declarations.get(&key) else { return true };
            let listed = payments.entry(get_row_key(&transfer, row)).or_default();
            let first =
                listed.iter().find(|it| (it.to, it.amount) == (transfer.to, transfer.amount));
            let first_id = first.map(|first| first.id);
            self.replacements.extend(first_id.map(|id| (key, id)));
            listed.extend(first_id.is_none().then_some(transfer));
            first_id.is_none()
        });
        payments
    }

    /// Returns `None` for a row that is to be paid.
    fn get_outcome(&mut self, transfer: &Transfer, state: LostRowState) -> Option<ResendOutcome> {
        let status = match state {
            LostRowState::Paid(status) => status,
            LostRowState::PayeeClaimed => {
                return Some(ResendOutcome::Withheld(RejectReason::PayeeAlreadyPaid));
            }
            LostRowState::ClaimsIncomplete => {
                return Some(ResendOutcome::Withheld(RejectReason::BatchNotOpen));
            }
            LostRowState::PaidByOtherBatch => return Some(ResendOutcome::PaidByOtherBatch),
            LostRowState::Payable => return None,
        };
        let record = status.event.record;
        if (record.to, record.amount) != (transfer.to, transfer.amount) {
            return Some(CONFLICT);
        }
        self.replacements.insert((transfer.from, transfer.id), record.id);
        Some(ResendOutcome::Replayed)
    }

    /// A refund that the ledger has already keeps the original that it names there.
    async fn redirect_refunds(
        &self,
        client: &Client,
        transfers: &mut [DetailedTransfer],
    ) -> Result<(), ClientError> {
        let refunds = transfers.iter_mut().filter_map(|refund| {
            let replace = |id| self.replacements.get(&(refund.transfer.to, id)).copied();
            // A merged id leads to the first listed one, and that to the paid one.
            let id = replace(refund.details.refund_of?)?;
            let paid_id = replace(id).unwrap_or(id);
            (refund.details.refund_of != Some(paid_id)).then_some((refund, paid_id))
        });
        let redirect = async |(refund, paid_id): (&mut DetailedTransfer, TransferId)| {
            let status = client.get_transfer(refund.transfer.from, refund.transfer.id).await?;
            if status.is_none_or(|it| it.event.details.refund_of != refund.details.refund_of) {
                refund.details.refund_of = Some(paid_id);
            }
            Ok(())
        };
        stream::iter(refunds)
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_LOOKUPS_MAX, &redirect)
            .await
    }
}

fn get_row_key<'a>(transfer: &Transfer, row: &'a RowId) -> (AccountId, &'a str, &'a str) {
    (transfer.from, &row.batch_name, &row.key)
}
