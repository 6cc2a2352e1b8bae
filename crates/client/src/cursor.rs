//! Cursors: positions in a shard's history, as text that a program can store.
//!
//! A cursor has two checksums. One covers its text and the shard or account that it was issued
//! for. The other, its anchor, covers the event just before its position, and is compared with
//! the history on every use. So a cursor is valid exactly as long as what its reader has seen is
//! still a prefix of the history, whichever way the history was rewound or replaced.

use bursa_protocol::{
    AccountId, Event, EventChecksum, HistoryQuery, Operation, PAGE_LENGTH_MAX, Response, ShardId,
    StatementCursor, StatementPage, format_account, parse_digits,
};

use crate::error::match_response;
use crate::{Client, ClientError};

/// A page, and the cursor that resumes after it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T> {
    pub content: T,
    pub next_cursor: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Position {
    event_index: u64,
    /// Absent at the start of a history, and in the cursors that version 0.1.0 issued.
    anchor: Option<u64>,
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
        self.verify_position(
            shard,
            position,
            events.first().filter(|_| overlap > 0).map(Event::get_checksum),
        )
        .await?;
        let next_index = first_index + events.len() as u64;
        let next_cursor = encode_cursor(
            shard.into(),
            &[next_index, self.get_anchor(events.last().map(Event::get_checksum))],
        );
        events.drain(..overlap as usize);
        Ok(Page { content: events, next_cursor })
    }

    /// Like [`Self::get_event_page`], for a statement. Returns `None` for an unknown account.
    pub async fn get_statement_page(
        &self,
        account: AccountId,
        cursor: &str,
        limit: u32,
    ) -> Result<Option<Page<StatementPage>>, ClientError> {
        let start = self.resolve_statement_cursor(account, cursor).await?;
        let Some(content) = self.get_statement(account, start, limit).await? else {
            return Ok(None);
        };
        let StatementCursor { event_index, balance } = content.next_cursor;
        let previous = match content.events.last() {
            Some(last) if last.index + 1 == event_index => Some(last.get_checksum()),
            _ => self.get_previous_checksum(self.get_shard(account), event_index).await?,
        };
        let anchor = self.get_anchor(previous);
        Ok(Some(Page {
            content,
            next_cursor: encode_cursor(account, &[event_index, balance, anchor]),
        }))
    }

    /// Checks `cursor` against the history and returns its position, or `None` if it is empty.
    pub async fn resolve_statement_cursor(
        &self,
        account: AccountId,
        cursor: &str,
    ) -> Result<Option<StatementCursor>, ClientError> {
        if cursor.is_empty() {
            return Ok(None);
        }
        let (position, balance) = decode_statement_cursor(account, cursor).ok_or_else(|| {
            create_foreign_error(&format!("the statement of account {}", format_account(account)))
        })?;
        let shard = self.get_shard(account);
        let previous = self.get_previous_checksum(shard, position.event_index).await?;
        self.verify_position(shard, position, previous).await?;
        Ok(Some(StatementCursor { event_index: position.event_index, balance }))
    }

    async fn get_previous_checksum(
        &self,
        shard: ShardId,
        event_index: u64,
    ) -> Result<Option<EventChecksum>, ClientError> {
        let Some(previous_index) = event_index.checked_sub(1) else { return Ok(None) };
        let query = HistoryQuery::GetEventChecksum { index: previous_index };
        let response = self.execute(shard, Operation::History(query)).await?;
        match_response!(response, Response::EventChecksum(checksum) => checksum)
    }

    /// `previous` is the checksum of the event that the history has just before `position`.
    async fn verify_position(
        &self,
        shard: ShardId,
        position: Position,
        previous: Option<EventChecksum>,
    ) -> Result<(), ClientError> {
        let fault = match (position.anchor, previous) {
            (_, None) if position.event_index > 0 => "is past the end of",
            (Some(anchor), _) if anchor != self.get_anchor(previous) => "does not match",
            (None, Some(event)) if !self.precedes_every_recovery(shard, event).await? => {
                "is of version 0.1.0 and follows a recovery in"
            }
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
        event: EventChecksum,
    ) -> Result<bool, ClientError> {
        let recovery = self.get_shard_status(shard).await?.summary.recovery;
        Ok(match (recovery.recovery_count, recovery.last_intact_entry) {
            (0, _) => true,
            (1, Some(intact)) => event.stamp.height < intact.height || event.stamp == intact,
            _ => false,
        })
    }

    /// Before the first event, the cluster's id distinguishes a history from others.
    fn get_anchor(&self, previous: Option<EventChecksum>) -> u64 {
        previous.map(|checksum| checksum.value).unwrap_or_else(|| {
            compute_checksum(<[u64; 2]>::from(self.get_map().cluster_id.as_u64_pair()))
        })
    }
}

fn create_foreign_error(resource: &str) -> ClientError {
    ClientError::from_invalid_argument(format!("the cursor is not a next_cursor of {resource}"))
}

fn compute_checksum(values: impl IntoIterator<Item = u64>) -> u64 {
    let bytes: Vec<u8> = values.into_iter().flat_map(u64::to_le_bytes).collect();
    crc32fast::hash(&bytes).into()
}

/// `owner` is the shard or the account. The number of `fields` tells the two apart.
fn encode_cursor(owner: u64, fields: &[u64]) -> String {
    let checksum = compute_checksum([&[owner], fields].concat());
    let texts: Vec<_> =
        fields.iter().chain([&checksum]).map(|field| format!("{field:x}")).collect();
    texts.join("_")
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
        Some([event_index, anchor]) => Some(Position { event_index, anchor: Some(anchor) }),
        None if text.is_empty() => Some(Position::default()),
        // Version 0.1.0 issued the bare index.
        None => Some(Position { event_index: parse_digits(text)?, anchor: None }),
    }
}

/// Returns the position and the account's balance at it.
fn decode_statement_cursor(account: AccountId, text: &str) -> Option<(Position, u64)> {
    if let Some([event_index, balance, anchor]) = decode_cursor(account, text) {
        return Some((Position { event_index, anchor: Some(anchor) }, balance));
    }
    // The form that version 0.1.0 issued.
    let [event_index, balance] = parse_fields(text, '-')?;
    let checksum = compute_checksum([account, event_index, balance]);
    (format!("{event_index:x}-{balance:x}-{checksum:08x}") == text)
        .then_some((Position { event_index, anchor: None }, balance))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_is_valid_only_unchanged_and_for_its_owner() {
        let position = Position { event_index: 0x12, anchor: Some(0xab) };
        let (events, statement) =
            (encode_cursor(7, &[0x12, 0xab]), encode_cursor(7, &[0x12, 0x345, 0xab]));
        assert_eq!(decode_event_cursor(7, &events), Some(position));
        assert_eq!(decode_statement_cursor(7, &statement), Some((position, 0x345)));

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
        let position = Position { event_index: 0x12, anchor: None };
        assert_eq!(decode_event_cursor(7, "18"), Some(position));
        assert_eq!(decode_statement_cursor(7, "12-345-a3cb30be"), Some((position, 0x345)));
        assert_eq!(decode_statement_cursor(8, "12-345-a3cb30be"), None);
    }
}
