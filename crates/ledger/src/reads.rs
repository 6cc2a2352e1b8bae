//! The operations that the replicated state alone answers.

use bursa_protocol::{AccountId, LedgerOperation, RequestError, Response};

use crate::leader::operations::validate;
use crate::ledger::Ledger;

impl Ledger {
    /// Answers an operation for which [`bursa_protocol::Operation::is_replica_read`] holds.
    pub fn validate_and_read(&self, operation: &LedgerOperation) -> Result<Response, RequestError> {
        validate(operation, &self.config, self.shard).map_err(RequestError::Invalid)?;
        self.get_closure_error().map_or_else(|| Ok(self.answer_read(operation)), Err)
    }

    pub(crate) fn answer_read(&self, operation: &LedgerOperation) -> Response {
        use LedgerOperation::*;
        let find_account = |external_id: &String| self.accounts.find_account(external_id);
        match *operation {
            GetAccounts { ref accounts } => {
                Response::from_accounts(accounts.iter().map(|&id| self.get_account(id)).collect())
            }
            FindAccounts { ref external_ids } => {
                let ids = external_ids.iter().map(find_account);
                Response::from_accounts(ids.map(|id| self.get_account(id?)).collect())
            }
            GetGroup { ref group, ref external_id } => Response::from_accounts(
                self.get_group_accounts(group.as_deref(), external_id.as_deref()),
            ),
            ResolveAccounts { ref accounts } => {
                let resolve = |&id: &AccountId| {
                    self.accounts.get_balance(id).map(|_| self.closures.get_status(id))
                };
                Response::AccountStatuses(accounts.iter().map(resolve).collect())
            }
            ResolveExternalIds { ref external_ids } => {
                Response::ResolvedExternalIds(external_ids.iter().map(find_account).collect())
            }
            ResolveGroupAccount { ref group, ref external_id } => {
                let id = self.accounts.find_member(group.as_deref(), external_id);
                Response::ResolvedExternalIds(vec![id])
            }
            GetBalances { first_index, limit } => {
                Response::Balances(self.get_balances(first_index as usize, limit as usize))
            }
            GetBlocks { first_height } => {
                Response::Blocks(self.progress.sealed_blocks.copy_since(first_height))
            }
            GetLimits { ref accounts } => {
                Response::Limits(accounts.iter().map(|&id| self.get_limits(id)).collect())
            }
            GetIdPaddings => Response::IdPaddings(self.accounts.get_id_paddings()),
            GetRecoveryDetails => Response::RecoveryDetails(self.get_recovery_details().clone()),
            FindPendingPayment { payee, id } => {
                Response::PendingPayment(self.find_pending_payment(payee, id))
            }
            _ => unreachable!("{operation:?} is no replica read"),
        }
    }
}
