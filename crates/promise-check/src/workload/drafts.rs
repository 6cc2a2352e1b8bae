//! A client that uploads payrolls over HTTP, and races their commits and cancels.

use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use rand::Rng;

use super::Client;
use super::payroll::{PAYEE_COUNT, PayrollAccounts};
use crate::record::{Amount, Call, Leg, Operation, PayrollDraft, UnixMs};

/// Takes several blocks, so that faults and cancels meet a payroll that is paying.
const LARGE_ROW_COUNT: usize = 1000;
const MAX_SCHEDULE_DELAY_MS: UnixMs = 500;
const MAX_RACE_DELAY_MS: u64 = 60;
const MAX_POLL_COUNT: usize = 40;
const POLL_INTERVAL: Duration = Duration::from_millis(25);

impl Client<'_, '_> {
    pub(super) fn run_draft_step(&mut self) {
        let counts = (self.session.operations.len(), self.session.malformed_replies.len());
        self.submit_draft();
        // A rewind can lose or cancel a payroll at any point, so only its final state is checked.
        if self.workload.expects_rewind {
            let is_reply =
                |operation: &mut Operation| !matches!(operation.call, Call::UploadDraft(_));
            self.session.operations.extract_if(counts.0.., is_reply).for_each(drop);
            self.session.malformed_replies.truncate(counts.1);
        }
    }

    fn submit_draft(&mut self) {
        let Some(accounts) = &self.workload.draft_accounts else { return };
        let draft = self.draw_draft(accounts);
        if self.session.upload_draft(&draft, false).is_none() {
            return;
        }
        let is_cancelled = self.rng.random_bool(0.2);
        let racers = [false, is_cancelled].map(|is_cancel| {
            let delay = Duration::from_millis(self.rng.random_range(0..MAX_RACE_DELAY_MS));
            (is_cancel, delay)
        });
        self.run_concurrently(racers, |session, (is_cancel, delay)| {
            thread::sleep(delay);
            match is_cancel {
                true => session.cancel_payroll(&draft),
                false => session.commit_draft(&draft),
            }
        });
        if self.rng.random_bool(0.3) {
            self.session.cancel_payroll(&draft);
        }
        for _ in 0..MAX_POLL_COUNT {
            self.select_random_node();
            let progress = self.session.read_payroll(&draft);
            if self.rng.random_bool(0.3) {
                self.session.read_payroll_rows(&draft);
            }
            if progress.is_none_or(|progress| progress.state.has_ended()) {
                return;
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn draw_draft(&mut self, accounts: &PayrollAccounts) -> PayrollDraft {
        let index = self.payroll_batch_count;
        self.payroll_batch_count += 1;
        let row_count = if self.rng.random() { PAYEE_COUNT } else { LARGE_ROW_COUNT };
        let amounts = (index * LARGE_ROW_COUNT + 1) as Amount..;
        let rows = accounts.payees.iter().cycle().zip(amounts).take(row_count);
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as UnixMs;
        let delay_ms = self.rng.random_range(0..MAX_SCHEDULE_DELAY_MS);
        PayrollDraft {
            index,
            payer: accounts.payer,
            rows: rows.map(|(&to, amount)| Leg { to, amount }).collect(),
            execute_at: self.rng.random_bool(0.3).then_some(now + delay_ms),
        }
    }
}
