//! Reports the shard's height to its witnesses, which are the shards before it.

use bursa_protocol::{RecordBatch, RecordKind, ShardId, list_witnesses};

use super::Leader;
use super::sender::Sender;
use crate::closures::ClosureStep;
use crate::entry::{AccountUpdate, Header};
use crate::heights::HeightUpdate;
use crate::ledger::Ledger;
use crate::message::Feedback;

/// A report over an idle pair costs its witness an entry.
const REPORT_INTERVAL_MS: u32 = 500;

#[derive(Clone, Debug)]
pub struct Witnesses {
    links: Vec<WitnessLink>,
}

#[derive(Clone, Debug)]
struct WitnessLink {
    peer: ShardId,
    /// From the latest feedback of this term.
    heard_height: Option<u64>,
    /// Whether the shard may have unwitnessed changes since its last report.
    has_changes: bool,
}

impl Leader {
    /// Returns the witnesses that have not confirmed the shard's state in this term.
    pub fn list_unconfirmed_witnesses(&self, ledger: &Ledger) -> impl Iterator<Item = ShardId> {
        let is_confirmed = |link: &WitnessLink| {
            self.sender.is_confirmed(link.peer, 1)
                && link.heard_height.is_some_and(|it| it <= ledger.get_reported_height(link.peer))
        };
        self.witnesses.links.iter().filter(move |link| !is_confirmed(link)).map(|link| link.peer)
    }
}

impl Witnesses {
    pub fn new(ledger: &Ledger) -> Self {
        let create_link =
            |peer| WitnessLink { peer, heard_height: None, has_changes: ledger.get_height() > 0 };
        Self {
            links: list_witnesses(ledger.shard, ledger.config.shard_count)
                .map(create_link)
                .collect(),
        }
    }

    /// Returns whether `feedback` proves that the shard was rolled back. As with any contradiction, a
    /// deposed leader can be wrong about that, and cannot commit the stop.
    #[must_use]
    pub fn receive_feedback(
        &mut self,
        ledger: &Ledger,
        peer: ShardId,
        feedback: &Feedback,
    ) -> bool {
        let Some(link) = self.links.iter_mut().find(|link| link.peer == peer) else { return false };
        let pair = &ledger.outgoing[peer as usize];
        let is_current = feedback.resume_count == pair.resume_count && pair.halt.is_none();
        link.heard_height = is_current.then_some(feedback.heard_height);
        link.heard_height > Some(ledger.get_reported_height(peer))
    }

    /// A report waits until the witness has confirmed the previous one. The new blocks of a shard that
    /// was rolled back therefore never hide that from a witness that answers late.
    pub fn plan_entry(
        &mut self,
        ledger: &Ledger,
        records: &RecordBatch,
        sender: &mut Sender,
        header: &mut Header,
    ) {
        let has_changes = has_unwitnessed_changes(ledger, records, header);
        let height = ledger.get_height() + 1;
        let interval_blocks = u64::from(REPORT_INTERVAL_MS / ledger.config.block_interval_ms);
        for link in &mut self.links {
            link.has_changes |= has_changes;
            let Some(heard_height) = link.heard_height.filter(|_| header.seal.is_some()) else {
                continue;
            };
            let reported_height = ledger.get_reported_height(link.peer);
            let is_new_report = heard_height == reported_height
                && (reported_height == 0 || height >= reported_height + interval_blocks)
                && std::mem::take(&mut link.has_changes);
            if is_new_report {
                let update = HeightUpdate::Reported(height);
                header.height_updates.push((link.peer, update));
            }
            if is_new_report || heard_height < reported_height {
                sender.send_probe_if_idle(ledger, link.peer);
            }
        }
    }
}

/// Whether the entry has a change whose loss no pair would expose or repair. A debit counts only once
/// its receipt has waited for a whole block.
fn has_unwitnessed_changes(ledger: &Ledger, records: &RecordBatch, header: &Header) -> bool {
    let is_copied = |update: &AccountUpdate| {
        matches!(
            update,
            AccountUpdate::Recovery(_) | AccountUpdate::Closure(ClosureStep::Copy { .. })
        )
    };
    records.kind.iter().any(|&kind| kind != RecordKind::Debit)
        || !header.account_updates.iter().all(is_copied)
        || header.seal.is_some()
            && ledger.find_oldest_receipt_height().is_some_and(|it| it < ledger.get_height())
}
