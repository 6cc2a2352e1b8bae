//! Checks that each read, and each write other than a transfer, is linearizable.

use std::ops::RangeInclusive;

use bursa_protocol::{
    Account, AccountId, Audit, AuditCapture, BlockSummary, CreatedAccount, Event, HistoryQuery,
    LedgerOperation, Operation, RecordKind, Response, ShardId, StatementCursor, StatementPage,
    TransferStatus, get_asset, get_asset_fee_account,
};

use super::{Checker, OpenRequest, TransferKey};
use crate::violation::{Verdict, require, violate};

impl Checker {
    pub(super) fn check_read(&mut self, request: &OpenRequest, response: &Response) -> Verdict {
        let (shard, operation) = (request.shard, &request.operation);
        let mut versions = request.first_version..=self.model.get_version(shard);
        let is_linearizable = match (operation, response) {
            (Operation::Ledger(operation), _) => {
                self.is_ledger_response(request, operation, response, versions.clone())?
            }
            (Operation::History(query), _) => {
                self.is_history_response(request, query, response, versions.clone())?
            }
            (Operation::GetShardStatus, Response::ShardStatus(status)) => {
                versions.any(|version| version as u64 == status.event_count)
            }
            (Operation::GetClusterMap, Response::ClusterMap(_)) => true,
            (Operation::UpdateClusterMap(proposed), Response::ClusterMap(map)) => {
                map == proposed || map.version > proposed.version
            }
            _ => false,
        };
        require!(
            is_linearizable,
            "linearizability",
            "{operation:?} got {response:?} during versions {versions:?} of shard {shard}"
        );
        self.counters.add("checks/linearizable reads", 1);
        Ok(())
    }

    fn is_ledger_response(
        &mut self,
        request: &OpenRequest,
        operation: &LedgerOperation,
        response: &Response,
        mut versions: RangeInclusive<usize>,
    ) -> Verdict<bool> {
        let shard = request.shard;
        Ok(match (operation, response) {
            (&LedgerOperation::Cancel { from, id }, &Response::Cancelled(result)) => {
                let event = self.model.get_settling_event((from, id)).copied();
                self.check_final_result(request.id, (from, id), event, result)?;
                true
            }
            (LedgerOperation::GetAccounts { accounts: ids }, Response::Accounts(accounts)) => {
                let is_match = |version| {
                    let mut pairs = ids.iter().zip(accounts);
                    ids.len() == accounts.len()
                        && pairs.all(|(&id, account)| {
                            self.model.is_account_at(id, account.as_ref(), version)
                        })
                };
                versions.any(is_match)
            }
            (
                &LedgerOperation::SetFrozen { account: id, frozen, .. },
                Response::Accounts(accounts),
            ) => match &accounts[..] {
                [Some(account)] => {
                    account.id == id
                        && account.frozen == frozen
                        && self.is_account_during(account, versions)
                }
                [None] => self.model.get_account_at(id, request.first_version).is_none(),
                _ => false,
            },
            (
                &LedgerOperation::GetBalances { first_index, limit },
                Response::Balances(balances),
            ) => {
                let ids = self.model.get_ordinary_accounts(shard).iter().copied();
                let ids = ids.skip(first_index as usize).take(limit as usize);
                versions.any(|version| {
                    let expected =
                        ids.clone().map_while(|id| self.model.get_account_at(id, version));
                    expected.map(|state| state.balance).eq(balances.iter().copied())
                })
            }
            (
                LedgerOperation::CreateAccounts { external_ids },
                Response::AccountsCreated(accounts),
            ) => {
                external_ids.len() == accounts.len()
                    && external_ids.iter().zip(accounts).all(|(external_id, &created)| {
                        self.is_creation(request, external_id, created)
                    })
            }
            (LedgerOperation::FindAccounts { external_ids }, Response::Accounts(accounts)) => {
                external_ids.len() == accounts.len()
                    && external_ids.iter().zip(accounts).all(|(external_id, account)| match account
                    {
                        Some(account) => {
                            self.bind_external_id(external_id, account.id)
                                && self.is_account_during(account, versions.clone())
                        }
                        None => self.external_ids.get(external_id).is_none_or(|&id| {
                            self.model.get_account_at(id, request.first_version).is_none()
                        }),
                    })
            }
            (LedgerOperation::GetBlocks { .. }, Response::Blocks(blocks)) => {
                let first_height = self.model.get_first_regular_height(shard);
                let mut blocks = blocks.iter().filter(|block| block.height >= first_height);
                blocks.try_for_each(|block| self.check_block_summary(shard, block))?;
                true
            }
            (&LedgerOperation::Audit { epoch }, Response::Audit { current_epoch, capture, .. }) => {
                if let Some(capture) = capture.as_ref().filter(|_| epoch >= self.first_audit_epoch)
                {
                    self.check_audit_capture(epoch, shard, capture)?;
                }
                *current_epoch >= epoch
            }
            (LedgerOperation::CloseAccount { request, .. }, Response::Closure(Some(closure))) => {
                self.is_closure_during(request.account, Some(closure), versions)
            }
            (&LedgerOperation::GetClosure { account }, Response::Closure(closure)) => {
                self.is_closure_during(account, closure.as_deref(), versions)
            }
            (LedgerOperation::GetQuote { .. }, Response::Quote(quote)) => {
                quote.fee <= self.model.settings.get_highest_fee_ceiling()
            }
            (LedgerOperation::ResumePair { .. }, Response::PairResumed(pair)) => !pair.halted,
            _ => false,
        })
    }

    fn check_block_summary(&mut self, shard: ShardId, block: &BlockSummary) -> Verdict {
        let events = self.model.get_events(shard);
        let first_index = events.partition_point(|event| event.stamp.height < block.height);
        let events =
            events[first_index..].iter().take_while(|event| event.stamp.height == block.height);
        let credit_count =
            events.filter(|event| event.record.kind == RecordKind::Credit).count() as u64;
        let bound = self.traces[shard as usize].delay_bound_blocks;
        let is_quota_used =
            self.model.settings.list_quotas(shard, block.height).any(|it| it == credit_count);
        require!(
            block.credited == credit_count,
            "P4",
            "{block:?} has {credit_count} credit events"
        );
        // One block of the bound is for the transit.
        require!(block.max_delay_blocks < bound, "P4", "{block:?} exceeds the bound {bound}");
        require!(block.backlog == 0 || is_quota_used, "P4", "{block:?} leaves quota unused");
        self.counters.add("paths/blocks with a backlog", u64::from(block.backlog > 0));
        Ok(())
    }

    fn is_transfer_status(
        &mut self,
        request: &OpenRequest,
        key: TransferKey,
        status: Option<TransferStatus>,
    ) -> Verdict<bool> {
        let event = self.model.get_settling_event(key).copied();
        let Some(status) = status else {
            let event = self.model.get_hold(key).map(|hold| hold.creation).or(event);
            return Ok(event.is_none_or(|event| event.index as usize >= request.first_version));
        };
        if self.is_open_hold_status(request, &status) {
            return Ok(true);
        }
        self.check_final_result(request.id, key, event, status.result)?;
        Ok(event == Some(status.event))
    }

    fn is_account_during(&self, account: &Account, mut versions: RangeInclusive<usize>) -> bool {
        versions.any(|version| self.model.is_account_at(account.id, Some(account), version))
    }

    pub(super) fn is_creation(
        &mut self,
        request: &OpenRequest,
        external_id: &str,
        created: CreatedAccount,
    ) -> bool {
        let existed = self.model.get_account_at(created.id, request.first_version).is_some();
        self.model.get_account(created.id).is_some()
            && (created.replayed || !existed)
            && self.bind_external_id(external_id, created.id)
    }

    /// Returns whether the two belong to each other, and to nothing else.
    fn bind_external_id(&mut self, external_id: &str, account: AccountId) -> bool {
        *self.external_ids.entry(external_id.to_owned()).or_insert(account) == account
            && self.external_ids.values().filter(|&&other| other == account).count() == 1
    }

    fn check_audit_capture(
        &mut self,
        epoch: u64,
        shard: ShardId,
        capture: &AuditCapture,
    ) -> Verdict {
        // Seals repay debts after the cut too, so the current shortfall can be lower.
        let versions =
            self.traces[shard as usize].get_cut_versions(epoch, self.model.get_version(shard));
        let is_shortfall_expected = versions.clone().any(|version| {
            self.model.get_shortfall_at(shard, version) == capture.recovery_adjustment
        });
        require!(
            is_shortfall_expected,
            "P3",
            "epoch {epoch} captured {capture:?}, but shard {shard} had another shortfall in versions {versions:?}"
        );
        let captures = self.audit_captures.entry(epoch).or_default();
        if let Some(earlier) = captures.insert(shard, capture.clone()) {
            require!(
                earlier == *capture,
                "P3",
                "epoch {epoch} captured {earlier:?} and {capture:?}"
            );
        } else if captures.len() == self.model.config.shard_count as usize {
            let audit = Audit::from_captures(&captures.values().cloned().collect::<Vec<_>>());
            require!(audit.is_ok(), "P3", "epoch {epoch} has {audit:?}");
            self.counters.add("checks/audits", 1);
            let is_later_in_flight = audit.get_totals(1).in_flight > 0;
            self.counters
                .add("paths/audits with a later asset in flight", is_later_in_flight.into());
            self.counters.add("paths/audits with money in flight", u64::from(audit.in_flight > 0));
        }
        Ok(())
    }

    fn is_history_response(
        &mut self,
        request: &OpenRequest,
        query: &HistoryQuery,
        response: &Response,
        mut versions: RangeInclusive<usize>,
    ) -> Verdict<bool> {
        if let Some(is_match) =
            self.is_past_response(request.shard, query, response, versions.clone())
        {
            return Ok(is_match);
        }
        let events = self.model.get_events(request.shard);
        Ok(match (query, response) {
            (&HistoryQuery::GetTransfer { from, id }, Response::TransferStatus(status)) => {
                self.is_transfer_status(request, (from, id), *status)?
            }
            (&HistoryQuery::GetHold { from, id }, &Response::HoldStatus(status)) => {
                self.is_hold_status(request, (from, id), status, versions)?
            }
            (HistoryQuery::GetTransfers { from, ids }, Response::TransferStatuses(statuses)) => {
                let mut is_match = ids.len() == statuses.len();
                for (&id, &status) in ids.iter().zip(statuses) {
                    is_match &= self.is_transfer_status(request, (*from, id), status)?;
                }
                is_match
            }
            (&HistoryQuery::GetEvents { first_index, limit }, Response::Events(page)) => versions
                .any(|version| {
                    events[..version]
                        .iter()
                        .skip(first_index as usize)
                        .take(limit as usize)
                        .eq(page)
                }),
            (&HistoryQuery::GetStatement { account, .. }, Response::Statement(None)) => {
                self.model.get_account_at(account, request.first_version).is_none()
            }
            (
                &HistoryQuery::GetStatement { account, cursor, limit, .. },
                Response::Statement(Some(page)),
            ) => {
                let balance = self.model.config.get_genesis_balance(account);
                let cursor = cursor.unwrap_or(StatementCursor { event_index: 0, balance });
                versions.any(|version| {
                    self.is_statement(account, cursor, limit as usize, &events[..version], page)
                })
            }
            _ => violate!("response", "{query:?} got {response:?}"),
        })
    }

    pub(super) fn is_statement_line(
        &self,
        account: AccountId,
        Event { record, .. }: &Event,
    ) -> bool {
        use RecordKind::{Credit, Debit, Local, Repayment, Shortfall};
        let is_fee_account =
            account == get_asset_fee_account(get_asset(record.from), self.model.get_shard(account));
        let is_payer = matches!(record.kind, Local | Debit | Repayment) && record.from == account;
        let is_payee = matches!(record.kind, Local | Credit | Shortfall) && record.to == account;
        is_payer || is_payee || is_fee_account && record.fee > 0
    }

    pub(super) fn is_statement(
        &self,
        account: AccountId,
        cursor: StatementCursor,
        limit: usize,
        events: &[Event],
        page: &StatementPage,
    ) -> bool {
        let is_line = |event: &&Event| self.is_statement_line(account, event);
        let lines = events.iter().skip(cursor.event_index as usize).filter(is_line).take(limit);
        let closing_state =
            self.model.get_account_at(account, page.next_cursor.event_index as usize);
        lines.eq(&page.events)
            && page.opening_balance == cursor.balance
            && closing_state.map_or(0, |state| state.balance) == page.next_cursor.balance
    }
}
