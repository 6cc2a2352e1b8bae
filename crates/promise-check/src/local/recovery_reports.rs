//! What the commands tell an operator about a recovery.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use serde::Deserialize;
use uuid::Uuid;

use super::injector::Injector;
use crate::record::{AccountId, Call, Micros, ShardIndex, TransferKey};
use crate::session::EventCursor;

/// Enough events to identify a position in the log.
const CURSOR_EVENT_COUNT: usize = 4;

#[derive(Deserialize)]
struct RecoveryReports {
    recovered: Vec<RecoveryReport>,
}

#[derive(Deserialize)]
struct RecoveryReport {
    shard: ShardIndex,
    intact_until: Timestamp,
    intact_cursor: String,
    intact_event_count: usize,
}

#[derive(Deserialize)]
struct RetainedHistories {
    retained: Vec<RetainedHistory>,
}

#[derive(Deserialize)]
struct RetainedHistory {
    id: String,
    time: Timestamp,
}

#[derive(Deserialize)]
struct RetainedTransfers {
    transfers: Vec<RetainedTransfer>,
}

#[derive(Deserialize)]
struct RetainedTransfer {
    id: Uuid,
    from: AccountId,
    first_payer: Option<AccountId>,
    status: RetainedStatus,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum RetainedStatus {
    Paid,
    Missing,
}

impl Injector<'_, '_> {
    /// Holds each shard to the time that its report states, where that is later than the known one,
    /// and records where the report's cursor leads.
    pub fn apply_recovery_reports(
        &mut self,
        intact_until: &mut BTreeMap<ShardIndex, Micros>,
        replicated_at: Micros,
    ) -> Result<()> {
        let RecoveryReports { recovered } =
            self.cluster.cli.read_json(&["cluster", "recovery-report"])?;
        for report in recovered {
            let (shard, time) =
                (report.shard, self.session.convert_time(report.intact_until.into()));
            if time > replicated_at {
                let previous = intact_until.insert(shard, time);
                ensure!(previous.is_some(), "shard {shard} was recovered, but had its majority");
            }
            self.read_intact_cursor(&report)?;
        }
        self.session.log_message(&format!("rewound shards, intact until: {intact_until:?}"));
        Ok(())
    }

    fn read_intact_cursor(&mut self, report: &RecoveryReport) -> Result<()> {
        let (start, shard) = (self.session.get_time(), report.shard);
        let goal = format!("the page of shard {shard} at {}", report.intact_cursor);
        // The page's offset is unknown, so it stays out of the record.
        let mut events = self.session.fork().retry_until(&goal, |session| {
            session.read_events(shard, &mut EventCursor::from_token(report.intact_cursor.clone()))
        })?;
        events.truncate(CURSOR_EVENT_COUNT);
        let event_count = report.intact_event_count;
        self.session.record_calls(start, [Call::ReadIntactCursor { shard, event_count, events }]);
        Ok(())
    }

    /// Records the transfers of the histories that were retained during this record.
    pub fn list_retained_transfers(&mut self) -> Result<()> {
        let (start, cli) = (self.session.get_time(), &self.cluster.cli);
        let RetainedHistories { mut retained } = cli.read_json(&["cluster", "retained", "list"])?;
        retained.retain(|history| self.session.convert_time(history.time.into()) > 0);
        let listings: Result<Vec<RetainedTransfers>> = thread::scope(|scope| {
            let commands: Vec<_> = (retained.iter())
                .map(|h| scope.spawn(|| cli.read_json(&["cluster", "retained", "show", &h.id])))
                .collect();
            commands.into_iter().map(|command| command.join().expect("no command panics")).collect()
        });
        let (mut paid, mut missing) = (BTreeSet::new(), BTreeSet::new());
        for RetainedTransfers { transfers } in listings? {
            for RetainedTransfer { id, from, first_payer, status } in transfers {
                let key = TransferKey { account: first_payer.unwrap_or(from), id };
                match status {
                    RetainedStatus::Paid => paid.insert(key),
                    RetainedStatus::Missing => missing.insert(key),
                };
            }
        }
        let (paid_count, missing_count) = (paid.len(), missing.len());
        self.session.log_message(&format!("retained: {paid_count} paid, {missing_count} missing"));
        self.session.record_calls(start, [Call::ListRetained { paid, missing }]);
        Ok(())
    }
}
