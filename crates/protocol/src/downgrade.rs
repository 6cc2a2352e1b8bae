//! Converts a response for a binary client of an earlier cluster version. See docs/architecture.md.

use crate::*;

impl Response {
    /// Replaces each value that a client whose highest cluster version is `client_version` cannot
    /// decode. Every event keeps its index and its checksum, so cursors hold for any client.
    pub fn downgrade_to(&mut self, client_version: ClusterVersion) {
        if client_version >= ClusterVersion::LATEST {
            return;
        }
        let downgrade_event = |event: &mut Event| event.downgrade_to(client_version);
        match self {
            Self::Events(events) | Self::Statement(Some(StatementPage { events, .. })) => {
                events.iter_mut().for_each(downgrade_event);
            }
            Self::AnchoredStatement(statement) => {
                let events = statement.page.iter_mut().flat_map(|page| &mut page.events);
                events.for_each(downgrade_event);
            }
            Self::TransferStatus(Some(status)) => downgrade_event(&mut status.event),
            Self::TransferStatuses(statuses) => {
                statuses.iter_mut().flatten().for_each(|it| downgrade_event(&mut it.event));
            }
            // Either earlier blocker would name a wrong remedy.
            Self::Closure(Some(closure)) if client_version < CLOSING_RULES_VERSION => {
                use SweepBlocker::{AccountLimited, AwaitingResend};
                closure
                    .blocked_by
                    .take_if(|blocker| matches!(blocker, AccountLimited | AwaitingResend));
            }
            // After any other cause, a command that follows the run would start the next one.
            Self::Payroll(PayrollResponse::Status(status)) => {
                if client_version < RUN_TOKEN_VERSION
                    && let Some(run) = &mut status.run
                    && run.state == RunState::Cancelled(CancelCause::TokenRevoked)
                {
                    run.state = RunState::Cancelled(CancelCause::Request);
                }
            }
            Self::Failed(error @ RequestError::NotFirstPayer { .. })
                if client_version < Details::DIGEST_VERSION =>
            {
                *error = RequestError::Invalid(error.to_string());
            }
            _ => {}
        }
    }
}

impl Event {
    fn downgrade_to(&mut self, client_version: ClusterVersion) {
        if client_version >= Details::DIGEST_VERSION {
            return;
        }
        self.details.request_digest = None;
        // This is the result of any request of `from` with the id. With `first_payer`, the event
        // would instead reject the transaction, which may be paid.
        if self.record.kind == RecordKind::IdReserved {
            self.record.kind = RecordKind::Rejected(RejectReason::IdConflict);
            self.details.first_payer = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[track_caller]
    fn assert_downgrade(response: Response, expected: Response) {
        for (version, expected) in [(9, &response), (8, &expected)] {
            let mut actual = response.clone();
            actual.downgrade_to(ClusterVersion(version));
            assert_eq!(&actual, expected, "client version {version}");
        }
    }

    fn create_event_responses(event: Event) -> [Response; 5] {
        let next_cursor = StatementCursor { event_index: 8, balance: 3 };
        let page = Some(StatementPage { opening_balance: 3, events: vec![event], next_cursor });
        let statement =
            AnchoredStatement { start_stamp: None, page: page.clone(), end_stamp: None };
        let result = TransferResult::Credited { fee: 0, sequence: None, replayed: false };
        let status = Some(TransferStatus { event, result });
        [
            Response::Events(vec![event]),
            Response::Statement(page),
            Response::AnchoredStatement(Box::new(statement)),
            Response::TransferStatus(status),
            Response::TransferStatuses(vec![None, status]),
        ]
    }

    #[test]
    fn events_lose_digests_and_reservations_but_keep_their_checksums() {
        let create_event = |kind, first_payer, request_digest| Event {
            index: 7,
            stamp: Stamp { height: 4, unix_ms: 5 },
            record: Record { id: TransferId::from_u128(6), ..Record::new(kind, 2, 0) },
            details: Details { first_payer, request_digest, ..Details::NONE },
        };
        for (event, expected) in [
            (
                create_event(RecordKind::Local, Some(1), Some(9)),
                create_event(RecordKind::Local, Some(1), None),
            ),
            (
                create_event(RecordKind::IdReserved, Some(1), None),
                create_event(RecordKind::Rejected(RejectReason::IdConflict), None, None),
            ),
        ] {
            assert_eq!(event.get_checksum(), expected.get_checksum());
            let pairs =
                std::iter::zip(create_event_responses(event), create_event_responses(expected));
            pairs.for_each(|(response, expected)| assert_downgrade(response, expected));
        }
    }

    #[test]
    fn only_the_blocker_of_a_spending_limit_is_omitted() {
        let create_response = |blocked_by| {
            Response::Closure(Some(Box::new(Closure {
                account: 1,
                status: AccountStatus::Closing,
                sweep_to: 2,
                swept: 0,
                balance: 3,
                held: 0,
                pending_shards: Vec::new(),
                blocked_by,
            })))
        };
        let frozen = Some(SweepBlocker::AccountFrozen);
        for (blocker, expected) in [
            (Some(SweepBlocker::AccountLimited), None),
            (Some(SweepBlocker::AwaitingResend), None),
            (frozen, frozen),
        ] {
            assert_downgrade(create_response(blocker), create_response(expected));
        }
    }

    #[test]
    fn a_run_of_a_revoked_token_is_cancelled_by_request() {
        let create_response = |cause| {
            let run = Some(RunSummary {
                start: RunStart::default(),
                state: RunState::Cancelled(cause),
                started_unix_ms: 1,
                ended_unix_ms: Some(2),
                has_reservation: false,
                pending: RowTotal::default(),
                paid: RowTotal::default(),
                replayed_count: 0,
                rejected: RowTotal::default(),
                fees: 0,
                retry_reason: None,
                is_credited: true,
            });
            let status = PayrollStatus { run, ..PayrollStatus::default() };
            Response::Payroll(PayrollResponse::Status(Box::new(status)))
        };
        use CancelCause::*;
        for (cause, expected) in [(TokenRevoked, Request), (Recovery, Recovery)] {
            assert_downgrade(create_response(cause), create_response(expected));
        }
    }

    #[test]
    fn the_error_of_a_later_payer_keeps_its_message() {
        let error =
            RequestError::NotFirstPayer { account: 2, first_payer: 1, id: TransferId::max() };
        let expected = RequestError::Invalid(error.to_string());
        assert_downgrade(Response::Failed(error), Response::Failed(expected));
    }
}
