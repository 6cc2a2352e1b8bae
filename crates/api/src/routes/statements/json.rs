//! Writes a statement page. Ordinary lines bypass serde, which took a tenth of a client thread's
//! time on payday (journal/http-stack.md).

use bursa_client::{LineKind, StatementLine};
use bursa_protocol::{Event, ShardId, get_account_name};

use super::{NamedLine, Statement};
use crate::routes::EventId;

const REASON: &str = "writing to a Vec cannot fail";

/// `statement` must have no lines of its own.
pub(super) fn write_statement(
    statement: &Statement,
    shard: ShardId,
    lines: &[StatementLine],
    output: &mut Vec<u8>,
) {
    serde_json::to_writer(&mut *output, statement).expect(REASON);
    assert!(output.ends_with(b"[]}"), "the last field of a statement is its empty list of lines");
    output.truncate(output.len() - "]}".len());
    for (index, line) in lines.iter().enumerate() {
        output.extend((index > 0).then_some(b','));
        let Event { record, details, .. } = &line.event;
        if details.is_empty() && [record.from, record.to].map(get_account_name) == [None, None] {
            write_ordinary_line(shard, line, output);
        } else {
            serde_json::to_writer(&mut *output, &NamedLine::new(shard, line)).expect(REASON);
        }
    }
    output.extend_from_slice(b"]}");
}

fn write_ordinary_line(shard: ShardId, line: &StatementLine, output: &mut Vec<u8>) {
    let StatementLine { kind, ref event, amount, fee, balance } = *line;
    let write_number = |output: &mut Vec<u8>, prefix: &str, value: u64| {
        output.extend_from_slice(prefix.as_bytes());
        output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
    };
    output.extend_from_slice(br#"{"event_id":""#);
    EventId::for_posting(shard, event, kind).write_text(output);
    let kind_text = match kind {
        LineKind::Debit => r#"","kind":"debit","height":"#,
        LineKind::Credit => r#"","kind":"credit","height":"#,
        LineKind::Fee => r#"","kind":"fee","height":"#,
    };
    write_number(output, kind_text, event.stamp.height);
    write_number(output, r#","unix_ms":"#, event.stamp.unix_ms);
    output.extend_from_slice(br#","id":""#);
    output.extend_from_slice(event.record.id.hyphenated().encode_lower(&mut [0; 36]).as_bytes());
    write_number(output, r#"","from":"#, event.record.from);
    write_number(output, r#","to":"#, event.record.to);
    write_number(output, r#","amount":""#, amount);
    write_number(output, r#"","fee":""#, fee);
    write_number(output, r#"","balance":""#, balance);
    output.extend_from_slice(br#""}"#);
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{Details, RECOVERY_ACCOUNT, Record, RecordKind, Stamp};

    use super::*;

    #[test]
    fn every_kind_of_line_is_written_as_serde_writes_it() {
        let reference = Details { reference: "\"".parse().ok(), ..Details::NONE };
        let mut lines = Vec::new();
        for kind in [LineKind::Debit, LineKind::Credit, LineKind::Fee] {
            for (from, details) in
                [(1, Details::NONE), (1, reference), (RECOVERY_ACCOUNT, Details::NONE)]
            {
                let id = uuid::Uuid::from_u128(0xabc << 70);
                let record = Record { id, ..Record::new(RecordKind::Local, from, 2) };
                let stamp = Stamp { height: 3, unix_ms: 4 };
                let event = Event { index: lines.len() as u64, stamp, record, details };
                lines.push(StatementLine { kind, event, amount: 5, fee: 0, balance: u64::MAX });
            }
        }
        for length in 0..=lines.len() {
            let (mut statement, mut output) = (Statement::default(), Vec::new());
            write_statement(&statement, 63, &lines[..length], &mut output);
            statement.lines = lines[..length].iter().map(|line| NamedLine::new(63, line)).collect();
            assert_eq!(
                String::from_utf8(output).unwrap(),
                serde_json::to_string(&statement).unwrap()
            );
        }
    }
}
