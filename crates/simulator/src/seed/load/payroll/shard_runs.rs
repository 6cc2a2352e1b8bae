//! The steps of a run whose rows the shard reserves and pays.

use bursa_protocol::{
    Account, LedgerOperation, Operation, PayrollAction, PayrollResponse, Response, RowTotal,
    RunAction, RunRequest, RunStart, Transfer, TransferId, Wait,
};
use rand::Rng;
use rand::rngs::StdRng;

use super::{Mode, Run};

pub(super) struct ShardRun {
    start: RunStart,
    has_read_previous_run: bool,
    /// After that many, the client leaves the run to the shard, or cancels it.
    poll_count: u32,
    cancels_run: bool,
}

impl ShardRun {
    /// Returns `None` for a run that sends its rows itself.
    pub fn draw(rng: &mut StdRng, unix_ms: u64) -> Option<Self> {
        let start = RunStart {
            id: rng.random(),
            page_count: 1,
            execute_at_ms: rng.random_ratio(1, 4).then(|| unix_ms + rng.random_range(0..2000)),
            allows_partial: rng.random_ratio(1, 3),
            ..RunStart::default()
        };
        let (poll_count, cancels_run) = (rng.random_range(0..4), rng.random_ratio(1, 4));
        let run = Self { start, has_read_previous_run: false, poll_count, cancels_run };
        rng.random_ratio(3, 4).then_some(run)
    }
}

impl Run {
    /// Returns `None` unless the shard is to pay pending rows.
    pub(super) fn create_upload(&self) -> Option<Operation> {
        let run_id = self.shard_run.as_ref().filter(|_| !self.pending.is_empty())?.start.id;
        let mut transfers =
            Vec::from_iter(self.pending.iter().map(|&it| Transfer { max_fee: 0, ..it }));
        transfers.sort_by_key(|row| bursa_protocol::get_shard(row.to, self.batch.shard_count));
        Some(self.create_run_request(RunAction::StorePayments { run_id, index: 0, transfers }))
    }

    /// Returns the operation that follows the `response` to `action`.
    pub(super) fn advance_shard_run(
        &mut self,
        action: &RunAction,
        response: &Response,
    ) -> Option<Operation> {
        let Response::Payroll(PayrollResponse::Status(status)) = response else { return None };
        let (digest, run) = (self.get_digest(), self.shard_run.as_mut()?);
        let next_action = match action {
            _ if !std::mem::replace(&mut run.has_read_previous_run, true) => {
                run.start.previous_id = status.run.as_ref().map(|run| run.start.id);
                return Some(self.create_request(PayrollAction::List { limit: 1 }));
            }
            RunAction::StorePayments { .. } => {
                let row_count =
                    (self.batch.rows.len() - self.paid.len() - self.pending.len()) as u64;
                RunAction::Start(Box::new(RunStart {
                    expected_recovery: self.recovery,
                    digest,
                    rejected_before: RowTotal { row_count, amount: 0 },
                    allows_repeated_payee: self.batch.allows_repeated_payee,
                    pays_pending: self.mode == Mode::RetryRejected,
                    ..run.start.clone()
                }))
            }
            // Few payers run short by chance while a run is pending.
            RunAction::Start(_) if status.run.as_ref().is_some_and(|it| it.get_reserved() > 0) => {
                let accounts = vec![self.batch.payer];
                return Some(Operation::Ledger(LedgerOperation::GetAccounts { accounts }));
            }
            _ if run.poll_count > 0 => {
                run.poll_count -= 1;
                RunAction::GetStatus
            }
            _ if std::mem::take(&mut run.cancels_run) => {
                run.poll_count = 2;
                RunAction::Cancel { run_id: Some(run.start.id) }
            }
            _ => return None,
        };
        Some(self.create_run_request(next_action))
    }

    /// Returns a transfer that needs one unit of the reservation, unless `payer` has changed.
    pub(super) fn create_overdraft(&self, payer: &Account) -> Option<Operation> {
        let id =
            TransferId::from_u64_pair(0x4000, 1 << 63 | self.shard_run.as_ref()?.start.id as u64);
        let (to, amount) = (self.batch.rows[0].1, payer.get_available() + 1);
        let transfers = vec![Transfer { id, from: payer.id, to, amount, max_fee: 0 }];
        Some(Operation::Ledger(LedgerOperation::Transfer { transfers, wait: Wait::Saved }))
    }

    pub(super) fn create_run_request(&self, action: RunAction) -> Operation {
        let (payer, batch_name) = (self.batch.payer, self.batch.number.to_string());
        Operation::Ledger(LedgerOperation::PayrollRun(
            RunRequest { payer, batch_name, action }.into(),
        ))
    }
}
