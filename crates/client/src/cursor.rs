//! Cursors: positions in a shard's history, as text that a program can store.
//!
//! A cursor has two checksums. One covers its text and the shard or account that it was issued
//! for. The other, its anchor, covers the event just before its position, and is compared with
//! the history on every use. So a cursor is valid exactly as long as what its reader has seen is
//! still a prefix of the history, whichever way the history was rewound or replaced.
//!
//! The event before a statement's position is usually another account's, so that anchor covers
//! only its stamp. Two clusters can have equal stamps, and a restored cluster has a new id, so a
//! statement cursor of another cluster id is also compared with the account's own lines.

mod descending;
pub mod list;

use std::fmt::Write;

use bursa_protocol::{
    AccountId, AnchoredStatement, Event, EventChecksum, PAGE_LENGTH_MAX, Period, RequestError,
    ShardId, Stamp, StatementCursor, StatementPage, format_account, ops, parse_digits,
};

use crate::{Client, ClientError};

/// The last field of a statement cursor, which tells it from those of earlier versions.
const STATEMENT_CURSOR_VERSION: u64 = 4;
/// Such a cursor has no [`Origin`].
const STAMP_CURSOR_VERSION: u64 = 3;

/// A page, and the cursor that resumes after it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    pub content: T,
    pub next_cursor: String,
    /// Whether the pages up to this one belong to a statement that can gain no line, because the
    /// shard's committed time has reached the end of its period. False without such an end.
    pub is_final: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Position {
    event_index: u64,
    anchor: Anchor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Anchor {
    /// At the start of a history, and in the cursors that version 0.1.0 issued.
    #[default]
    Absent,
    /// Of an event cursor, and of the statement cursors that version 0.2.0 issued.
    Event(u64),
    Stamp(u64),
}

/// Where the reader of a statement cursor has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Origin {
    cluster_anchor: u64,
    /// Of the last line that the reader has seen, or 0 if there is none.
    line_anchor: u64,
}

impl Client {
    /// Returns up to `limit` events from `cursor`, which is empty for the first page. No events
    /// means caught up. A cursor that is not of this shard's history is an invalid argument.
    pub async fn get_event_page(
        &self,
        shard: ShardId,
        cursor: &str,
        limit: u32,
    ) -> Result<Page<Vec<Event>>, ClientError> {
        let position = decode_event_cursor(shard, cursor)
            .ok_or_else(|| create_foreign_error(&format!("the events of shard {shard}")))?;
        // One read covers the anchor and the page, so no rewind can come between them.
        let overlap = u32::from(position.event_index > 0);
        let first_index = position.event_index - u64::from(overlap);
        let length = if limit == PAGE_LENGTH_MAX { limit } else { limit.saturating_add(overlap) };
        let mut events = self.get_events(shard, first_index, length).await?;
        let previous = events.first().filter(|_| overlap > 0).map(Event::get_checksum);
        let expected = Anchor::Event(self.get_event_anchor(previous));
        self.verify_position(shard, position, previous.map(|it| it.stamp), expected).await?;
        let next_index = first_index + events.len() as u64;
        let anchor = self.get_event_anchor(events.last().map(Event::get_checksum));
        let next_cursor = encode_cursor(shard.into(), &[next_index, anchor]);
        events.drain(..overlap as usize);
        Ok(Page { content: events, next_cursor, is_final: false })
    }

    /// Returns the cursor after the first `event_count` events of `shard`.
    pub async fn get_event_cursor(
        &self,
        shard: ShardId,
        event_count: u64,
    ) -> Result<String, ClientError> {
        let events = match event_count.checked_sub(1) {
            Some(index) => self.get_events(shard, index, 1).await?,
            None => Vec::new(),
        };
        Ok(encode_cursor(
            shard.into(),
            &[event_count, self.get_event_anchor(events.last().map(Event::get_checksum))],
        ))
    }

    /// Like [`Self::get_event_page`], for a statement. Returns `None` for an unknown account.
    pub async fn get_statement_page(
        &self,
        account: AccountId,
        cursor: &str,
        limit: u32,
    ) -> Result<Option<Page<StatementPage>>, ClientError> {
        self.get_ascending_page(account, Period::ALL, cursor, limit).await
    }

    async fn get_ascending_page(
        &self,
        account: AccountId,
        period: Period,
        cursor: &str,
        limit: u32,
    ) -> Result<Option<Page<StatementPage>>, ClientError> {
        let owner = get_statement_owner(account, period);
        let decoded = decode_statement_cursor(owner, cursor);
        if decoded.is_none() && !cursor.is_empty() {
            return Err(create_foreign_error(&format!(
                "the statement of account {} for this period",
                format_account(account)
            )));
        }
        let start = decoded.map(|(Position { event_index, .. }, balance, _)| StatementCursor {
            event_index,
            balance,
        });
        let AnchoredStatement { start_stamp, page, end_stamp } =
            self.get_anchored_statement(account, period, start, limit).await?;
        let mut line_anchor = Some(0);
        if let Some((position, _, origin)) = decoded {
            self.verify_statement_position(self.get_shard(account), position, start_stamp).await?;
            line_anchor = origin.map(|origin| origin.line_anchor);
        }
        let Some(content) = page else { return Ok(None) };
        let cluster_anchor = self.get_anchor(None);
        if let Some((Position { event_index, .. }, _, Some(origin))) = decoded
            && origin.cluster_anchor != cluster_anchor
        {
            let start = StatementCursor { event_index, balance: content.opening_balance };
            self.verify_last_line(account, period, start, origin.line_anchor).await?;
        }
        let StatementCursor { event_index, balance } = content.next_cursor;
        let line_anchor = match content.events.last().map(get_line_anchor).or(line_anchor) {
            // An earlier version's cursor must not start to need the archive, so this may fail.
            None => self.read_line_anchor(account, period, content.next_cursor).await.ok(),
            anchor => anchor,
        };
        let mut fields = vec![event_index, balance, self.get_stamp_anchor(end_stamp)];
        match line_anchor {
            Some(anchor) => fields.extend([cluster_anchor, anchor, STATEMENT_CURSOR_VERSION]),
            None => fields.push(STAMP_CURSOR_VERSION),
        }
        Ok(Some(Page { content, next_cursor: encode_cursor(owner, &fields), is_final: false }))
    }

    /// Fails unless the last line of `period` before `start` has `line_anchor`. If that is 0, there
    /// must be no such line, and `period` must open with the balance of `start`.
    async fn verify_last_line(
        &self,
        account: AccountId,
        period: Period,
        start: StatementCursor,
        line_anchor: u64,
    ) -> Result<(), ClientError> {
        let mut is_match = self.read_line_anchor(account, period, start).await? == line_anchor;
        if is_match && line_anchor == 0 {
            let page = self.get_anchored_statement(account, period, None, 1).await?.page;
            is_match = page.is_some_and(|page| page.opening_balance == start.balance);
        }
        is_match.then_some(()).ok_or_else(|| descending::create_mismatch_error(account))
    }

    /// Returns the anchor of the last line of `period` before `end`, or 0 if there is none.
    async fn read_line_anchor(
        &self,
        account: AccountId,
        period: Period,
        end: StatementCursor,
    ) -> Result<u64, ClientError> {
        let query =
            ops::history::GetStatementBefore { account, period, cursor: Some(end), limit: 1 };
        let page = self.call(self.get_shard(account), query).await?;
        Ok(page.and_then(|page| page.events.last().map(get_line_anchor)).unwrap_or(0))
    }

    /// `previous` is of the event that the history has just before `position`.
    async fn verify_statement_position(
        &self,
        shard: ShardId,
        mut position: Position,
        previous: Option<Stamp>,
    ) -> Result<(), ClientError> {
        let mut expected = Anchor::Stamp(self.get_stamp_anchor(previous));
        if let Anchor::Event(_) = position.anchor {
            match self.get_previous_checksum(shard, position.event_index).await {
                // Even a yes or no would let a limited token test guesses of another's amount.
                Err(ClientError::Request(RequestError::AccountForbidden(_))) => {
                    position.anchor = Anchor::Absent;
                }
                checksum => expected = Anchor::Event(self.get_event_anchor(checksum?)),
            }
        }
        self.verify_position(shard, position, previous, expected).await
    }

    async fn get_previous_checksum(
        &self,
        shard: ShardId,
        event_index: u64,
    ) -> Result<Option<EventChecksum>, ClientError> {
        let Some(previous_index) = event_index.checked_sub(1) else { return Ok(None) };
        self.call(shard, ops::history::GetEventChecksum { index: previous_index }).await
    }

    /// `previous` and `expected` are of the event that the history has just before `position`.
    async fn verify_position(
        &self,
        shard: ShardId,
        position: Position,
        previous: Option<Stamp>,
        expected: Anchor,
    ) -> Result<(), ClientError> {
        let fault = match (position.anchor, previous) {
            (_, None) if position.event_index > 0 => "is past the end of",
            (Anchor::Absent, Some(stamp))
                if !self.precedes_every_recovery(shard, stamp).await? =>
            {
                "is of an earlier version and follows a recovery in"
            }
            (anchor, _) if anchor != Anchor::Absent && anchor != expected => "does not match",
            _ => return Ok(()),
        };
        Err(ClientError::from_invalid_argument(format!(
            "the cursor {fault} the history of shard {shard}: it is of another cluster, or a \
             recovery or restore removed events before it. Read again from an earlier cursor"
        )))
    }

    /// A shard remembers where its latest recovery began, but not where earlier ones did.
    async fn precedes_every_recovery(
        &self,
        shard: ShardId,
        stamp: Stamp,
    ) -> Result<bool, ClientError> {
        let recovery = self.get_shard_status(shard).await?.summary.recovery;
        Ok(match (recovery.recovery_count, recovery.last_intact_entry) {
            (0, _) => true,
            (1, Some(intact)) => stamp.height < intact.height || stamp == intact,
            _ => false,
        })
    }

    fn get_event_anchor(&self, previous: Option<EventChecksum>) -> u64 {
        self.get_anchor(previous.map(|checksum| checksum.value))
    }

    /// Before the first event, the cluster's id distinguishes a history from others. No other anchor
    /// covers it, since a restored cluster has another id.
    fn get_anchor(&self, previous_checksum: Option<u64>) -> u64 {
        previous_checksum.unwrap_or_else(|| {
            compute_checksum(<[u64; 2]>::from(self.get_map().cluster_id.as_u64_pair()))
        })
    }

    fn get_stamp_anchor(&self, previous: Option<Stamp>) -> u64 {
        self.get_anchor(
            previous.map(|Stamp { height, unix_ms }| compute_checksum([height, unix_ms])),
        )
    }
}

/// Never returns 0, which stands for no line.
fn get_line_anchor(event: &Event) -> u64 {
    event.get_checksum().value.max(1)
}

fn create_foreign_error(resource: &str) -> ClientError {
    ClientError::from_invalid_argument(format!("the cursor is not a next_cursor of {resource}"))
}

fn compute_checksum(values: impl IntoIterator<Item = u64>) -> u64 {
    let mut hasher = crc32fast::Hasher::new();
    values.into_iter().for_each(|value| hasher.update(&value.to_le_bytes()));
    hasher.finalize().into()
}

/// A cursor carries a balance, which would be wrong for another period.
fn get_statement_owner(account: AccountId, period: Period) -> u64 {
    let bounds = [period.from_unix_ms, period.to_unix_ms].map(|it| it.map_or(0, |ms| !ms));
    if period == Period::ALL { account } else { account ^ compute_checksum(bounds) << 32 }
}

/// `owner` is the shard or the statement. The number of `fields` tells the two apart.
fn encode_cursor(owner: u64, fields: &[u64]) -> String {
    let checksum = compute_checksum([owner].iter().chain(fields).copied());
    let mut text = String::with_capacity(17 * (fields.len() + 1));
    let mut write_text = || {
        fields.iter().try_for_each(|field| write!(text, "{field:x}_"))?;
        write!(text, "{checksum:x}")
    };
    write_text().expect("writing to a String cannot fail");
    text
}

fn decode_cursor<const COUNT: usize>(owner: u64, text: &str) -> Option<[u64; COUNT]> {
    let fields = parse_fields(text, '_')?;
    (encode_cursor(owner, &fields) == text).then_some(fields)
}

/// Parses the first `COUNT` hexadecimal fields.
fn parse_fields<const COUNT: usize>(text: &str, separator: char) -> Option<[u64; COUNT]> {
    let fields = text.split(separator).take(COUNT).map(|field| u64::from_str_radix(field, 16).ok());
    fields.collect::<Option<Vec<_>>>()?.try_into().ok()
}

fn decode_event_cursor(shard: ShardId, text: &str) -> Option<Position> {
    match decode_cursor(shard.into(), text) {
        Some([event_index, anchor]) => {
            Some(Position { event_index, anchor: Anchor::Event(anchor) })
        }
        None if text.is_empty() => Some(Position::default()),
        // Version 0.1.0 issued the bare index.
        None => Some(Position { event_index: parse_digits(text)?, anchor: Anchor::Absent }),
    }
}

/// Returns the position, the account's balance at it, and the origin.
fn decode_statement_cursor(owner: u64, text: &str) -> Option<(Position, u64, Option<Origin>)> {
    if let Some(
        [event_index, balance, anchor, cluster_anchor, line_anchor, STATEMENT_CURSOR_VERSION],
    ) = decode_cursor(owner, text)
    {
        let position = Position { event_index, anchor: Anchor::Stamp(anchor) };
        return Some((position, balance, Some(Origin { cluster_anchor, line_anchor })));
    }
    if let Some([event_index, balance, anchor, STAMP_CURSOR_VERSION]) = decode_cursor(owner, text) {
        return Some((Position { event_index, anchor: Anchor::Stamp(anchor) }, balance, None));
    }
    if let Some([event_index, balance, anchor]) = decode_cursor(owner, text) {
        return Some((Position { event_index, anchor: Anchor::Event(anchor) }, balance, None));
    }
    // The form that version 0.1.0 issued.
    let [event_index, balance] = parse_fields(text, '-')?;
    let checksum = compute_checksum([owner, event_index, balance]);
    (format!("{event_index:x}-{balance:x}-{checksum:08x}") == text).then_some((
        Position { event_index, anchor: Anchor::Absent },
        balance,
        None,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_is_valid_only_unchanged_and_for_its_owner() {
        let position = Position { event_index: 0x12, anchor: Anchor::Event(0xab) };
        let (events, statement) =
            (encode_cursor(7, &[0x12, 0xab]), encode_cursor(7, &[0x12, 0x345, 0xab]));
        assert_eq!(decode_event_cursor(7, &events), Some(position));
        assert_eq!(decode_statement_cursor(7, &statement), Some((position, 0x345, None)));
        assert_eq!(
            decode_statement_cursor(7, &encode_cursor(7, &[0x12, 0x345, 0xab, 3])),
            Some((Position { anchor: Anchor::Stamp(0xab), ..position }, 0x345, None))
        );

        assert_eq!(decode_event_cursor(8, &events), None);
        assert_eq!(decode_event_cursor(7, &statement), None);
        assert_eq!(decode_event_cursor(7, &events.replacen("12", "13", 1)), None);
        assert_eq!(decode_statement_cursor(8, &statement), None);
        assert_eq!(decode_statement_cursor(7, &events), None);
        assert_eq!(decode_statement_cursor(7, &statement.replacen("345", "346", 1)), None);
        assert_eq!(decode_statement_cursor(7, "12"), None);
    }

    #[test]
    fn cursors_of_version_0_1_0_are_decoded() {
        let position = Position { event_index: 0x12, anchor: Anchor::Absent };
        assert_eq!(decode_event_cursor(7, "18"), Some(position));
        assert_eq!(decode_statement_cursor(7, "12-345-a3cb30be"), Some((position, 0x345, None)));
        assert_eq!(decode_statement_cursor(8, "12-345-a3cb30be"), None);
    }
}
