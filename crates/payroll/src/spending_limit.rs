//! Predicts whether the payer's spending limits will refuse a run.

use bursa_client::ClientError;
use bursa_protocol::{RequestError, RunSummary};

use crate::{Payroll, Problem, RowState};

impl Payroll {
    /// A run needs no such read, since its commit checks the limits.
    pub async fn check_spending_limit(&self) -> Result<Option<Problem>, ClientError> {
        let limits = match self.client.get_limits(vec![self.payer.id]).await {
            Err(ClientError::Request(RequestError::VersionInactive { .. })) => None,
            found => found?.remove(0).filter(|limits| !limits.debit_limits.is_empty()),
        };
        let Some(limits) = limits else { return Ok(None) };
        let own_reserved = self.latest_run.as_ref().map_or(0, RunSummary::get_reserved);
        let remaining = limits.get_remaining().saturating_add(own_reserved);
        let pending = self.entries.iter().filter(|entry| entry.state == RowState::Pending);
        let total: u128 = pending.map(|entry| u128::from(entry.row.amount)).sum();
        Ok((total > remaining.into()).then(|| {
            Problem::for_file(format!(
                "limit exceeded: the pending rows total {}, but the payer's spending limits leave {}",
                self.currency.format_amount(total),
                self.currency.format_amount(remaining)
            ))
        }))
    }
}
