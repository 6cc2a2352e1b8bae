//! Compares one reader's cursor with the shards' heads, and waits until they allow a page.

use std::time::Duration;

use bursa_protocol::ShardId;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::cursor::FeedCursor;
use super::{ShardSelection, create_mismatch_error};
use crate::{Client, ClientError};

/// How long a page that has events waits for the heads of further shards, and the least that an
/// empty one does.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);

/// What is known of the shards, relative to a cursor. Each list is in turn order.
#[derive(Default)]
pub struct Survey {
    /// The shards that have unread events, and how many.
    pub backlogs: Vec<(ShardId, u64)>,
    /// The part of `backlogs` from before the current round. Readers that take only that end at one
    /// cursor, however long their round lasts.
    round_backlogs: Vec<(ShardId, u64)>,
    pub unavailable_shards: Vec<ShardId>,
    /// The events of the backlogs were committed before this time.
    pub observed_at: Option<Instant>,
    /// The shards whose head was not observed since the reader's call began.
    unconfirmed_shards: Vec<ShardId>,
    /// When the newest of their confirmations began.
    confirming_since: Option<Instant>,
    /// When all of their confirmations are overdue.
    overdue_at: Option<Instant>,
    /// A head that is not confirmed yet contradicts the cursor.
    has_mismatch: bool,
}

/// One call of a reader.
pub struct Surveyor<'a> {
    pub client: &'a Client,
    pub shards: &'a ShardSelection,
    pub cursor: &'a FeedCursor,
    pub called_at: Instant,
    /// The most events that the page may have.
    pub limit: u32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Action {
    /// Watches the shards that have no backlog.
    Watch,
    /// Confirms the heads that are older than the call.
    Confirm,
    None,
}

impl Surveyor<'_> {
    /// Returns once there are events, or after `wait`. Without a backlog, the result names every
    /// shard that may have unread events from before the call.
    pub async fn wait_for_backlog(&self, wait: Duration) -> Result<Survey, ClientError> {
        let heads = &self.client.feed_heads;
        let (mut changes, mut confirmations) =
            (heads.changes.subscribe(), heads.confirmations.subscribe());
        if wait.is_zero() && self.has_full_page(Action::None)? {
            // The watches bring the other shards' new events into the next pages.
            let survey = self.survey_shards(Action::Watch)?;
            if !survey.backlogs.is_empty() {
                return Ok(survey);
            }
        }
        let deadline = self.called_at + wait;
        if let Some(round) = heads.rounds.get_next_round(self.called_at).filter(|_| !wait.is_zero())
            && !self.has_full_page(Action::Watch)?
        {
            sleep_until(round.min(deadline)).await;
        }
        while Instant::now() < deadline {
            let mut survey = self.survey_shards(Action::Watch)?;
            if !survey.round_backlogs.is_empty() {
                survey.backlogs = std::mem::take(&mut survey.round_backlogs);
            }
            if !survey.backlogs.is_empty() {
                return Ok(survey);
            }
            let next_signal = async {
                tokio::select! {
                    _ = changes.changed() => {}
                    _ = confirmations.changed(), if survey.has_mismatch => {}
                }
            };
            let _ = timeout_at(deadline, next_signal).await;
        }
        self.confirm_heads(|survey| !survey.backlogs.is_empty()).await
    }

    /// Waits until every head is confirmed or overdue. If `is_useful` holds without the missing
    /// ones, they have less time.
    pub async fn confirm_heads(
        &self,
        is_useful: impl Fn(&Survey) -> bool,
    ) -> Result<Survey, ClientError> {
        let mut confirmations = self.client.feed_heads.confirmations.subscribe();
        let earliest_end = Instant::now() + STRAGGLER_TIMEOUT;
        loop {
            let mut survey = self.survey_shards(Action::Confirm)?;
            let times = survey.confirming_since.zip(survey.overdue_at);
            let Some((confirming_since, overdue_at)) = times else { return Ok(survey) };
            let is_useful = is_useful(&survey);
            let deadline = match is_useful {
                true => earliest_end.min(confirming_since + STRAGGLER_TIMEOUT),
                false => earliest_end.max(overdue_at),
            };
            if Instant::now() >= deadline {
                if !is_useful {
                    survey.unavailable_shards.append(&mut survey.unconfirmed_shards);
                }
                return Ok(survey);
            }
            let _ = timeout_at(deadline, confirmations.changed()).await;
        }
    }

    fn has_full_page(&self, action: Action) -> Result<bool, ClientError> {
        let backlogs = self.survey_shards(action)?.backlogs;
        Ok(backlogs.iter().map(|&(_, backlog)| backlog).sum::<u64>() >= self.limit.into())
    }

    fn survey_shards(&self, action: Action) -> Result<Survey, ClientError> {
        let Self { client, shards, cursor, called_at, limit } = *self;
        let (mut table, mut survey, now) =
            (client.feed_heads.lock_table(), Survey::default(), Instant::now());
        table.used_at = now;
        if let Some((_, error)) = table.denial.as_ref().filter(|(time, _)| *time >= called_at) {
            return Err(error.clone());
        }
        let timeouts = table.get_timeouts();
        let round_end = client.feed_heads.rounds.get_next_round(now);
        for shard in cursor.get_turn_order().filter(|&shard| shards.contains(shard)) {
            let (entry, position) =
                (&mut table.shards[shard as usize], cursor.get_event_count(shard));
            let head = entry.observation.map(|observation| observation.head);
            let is_confirmed = entry.observation.is_some_and(|it| it.sent_at >= called_at);
            let backlog = head.map_or(0, |head| head.event_count.saturating_sub(position));
            let is_mismatch = backlog == 0 && head.is_some_and(|head| !cursor.is_at(shard, head));
            if is_mismatch && is_confirmed {
                return Err(create_mismatch_error(shard));
            }
            survey.has_mismatch |= is_mismatch;
            if is_mismatch || action == Action::Confirm && !is_confirmed {
                entry.start_confirmation(client, shard);
            } else if action == Action::Watch && backlog == 0 {
                entry.start_watch(client, shard);
            }
            let overdue_at = entry.confirming_since.map(|time| time + timeouts[shard as usize]);
            if !is_confirmed {
                survey.overdue_at = survey.overdue_at.max(overdue_at);
                survey.unconfirmed_shards.push(shard);
                survey.confirming_since = survey.confirming_since.max(entry.confirming_since);
            }

            if entry.round_head.map(|(end, _)| end) != round_end {
                entry.round_head = round_end.zip(head.map(|head| head.event_count));
            }

            let length_max = entry.failed_reads.find_length_max(position, limit);
            let is_failing = backlog > 0 && length_max == Some(0);
            let backlog = length_max.map_or(backlog, |length| backlog.min(length.into()));
            let is_overdue = overdue_at.is_some_and(|time| now >= time);
            if is_failing || is_overdue && !is_confirmed {
                survey.unavailable_shards.push(shard);
            } else if backlog > 0 {
                survey.backlogs.push((shard, backlog));
                if let Some((_, count)) = entry.round_head.filter(|&(_, count)| count > position) {
                    survey.round_backlogs.push((shard, backlog.min(count - position)));
                }
                let received_at = entry.observation.map(|observation| observation.received_at);
                survey.observed_at = survey.observed_at.max(received_at);
            }
        }
        Ok(survey)
    }
}
