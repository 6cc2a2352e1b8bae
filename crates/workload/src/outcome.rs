//! Everything that a client was told about one transfer, in 24 bytes.

use std::fmt;
use std::time::Duration;

use bursa_protocol::{Amount, RejectReason, RetryReason, TransferResult, UnknownReason};

/// Resolution of the stored times. 32 bits of it cover 119 hours.
pub(crate) const TICK_US: u64 = 100;
const NO_SEQUENCE: u64 = u64::MAX;

#[derive(Clone, Copy)]
pub struct Outcome {
    sequence: u64,
    fee: u32,
    saved_tick: u32,
    credited_tick: u32,
    status: Status,
    /// Sends that were neither refused nor shed. It sticks at its maximum.
    unrefused_send_count: u8,
    pub(crate) retry_count: u8,
}

const _: () = assert!(size_of::<Outcome>() == 24);

/// The last answer, unless an earlier one was further along.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// The generator fell behind, and never offered the transfer to the client.
    Unsent,
    Unknown(UnknownReason),
    Refused(RetryReason),
    /// The last attempt was shed unprocessed, and no other can have been saved.
    Shed(Shedder),
    Rejected(RejectReason),
    Saved,
    Credited,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shedder {
    Client,
    Node,
}

/// A packed outcome holds an index into this. The most frequent come first.
const UNSETTLED_STATUSES: [Status; 12] = [
    Status::Unknown(UnknownReason::Timeout),
    Status::Shed(Shedder::Client),
    Status::Shed(Shedder::Node),
    Status::Refused(RetryReason::Congested),
    Status::Refused(RetryReason::FeeTooLow),
    Status::Refused(RetryReason::DestinationUnavailable),
    Status::Refused(RetryReason::DiskFull),
    Status::Unknown(UnknownReason::NoLeader),
    Status::Unknown(UnknownReason::Overloaded),
    Status::Unsent,
    Status::Unknown(UnknownReason::Refused),
    Status::Unknown(UnknownReason::ShardUnavailable),
];

/// What the client knew when it sent an attempt, which limits the valid answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Knowledge {
    Nothing,
    Settled,
    Credited,
}

impl Status {
    /// Whether the transfer has a committed record.
    pub fn is_settled(self) -> bool {
        matches!(self, Self::Rejected(_) | Self::Saved | Self::Credited)
    }

    pub fn is_refused(self) -> bool {
        matches!(self, Self::Refused(_) | Self::Shed(_))
    }

    pub fn is_final(self) -> bool {
        matches!(self, Self::Rejected(_) | Self::Credited)
    }
}

impl Outcome {
    pub(crate) const UNSENT: Self = Self {
        sequence: NO_SEQUENCE,
        fee: 0,
        saved_tick: 0,
        credited_tick: 0,
        status: Status::Unsent,
        unrefused_send_count: 0,
        retry_count: 0,
    };

    pub(crate) fn with_status(self, status: Status) -> Self {
        Self { status, ..self }
    }

    /// Returns all that an unsettled outcome holds, in 24 bits.
    #[inline]
    pub(crate) fn pack_unsettled(&self) -> u32 {
        let index = UNSETTLED_STATUSES.iter().position(|&status| status == self.status);
        let index = index.expect("UNSETTLED_STATUSES is complete") as u8;
        u32::from_le_bytes([index, self.unrefused_send_count, self.retry_count, 0])
    }

    #[inline]
    pub(crate) fn unpack_unsettled(bits: u32) -> Self {
        let [index, unrefused_send_count, retry_count, _] = bits.to_le_bytes();
        let status = UNSETTLED_STATUSES[usize::from(index)];
        Self { status, unrefused_send_count, retry_count, ..Self::UNSENT }
    }

    pub fn get_status(&self) -> Status {
        self.status
    }

    pub fn get_fee(&self) -> Amount {
        self.fee.into()
    }

    pub fn get_sequence(&self) -> Option<u64> {
        Some(self.sequence).filter(|&sequence| sequence != NO_SEQUENCE)
    }

    /// Returns when the client learned that the transfer was saved.
    pub fn get_saved_time(&self) -> Option<Duration> {
        matches!(self.status, Status::Saved | Status::Credited).then(|| get_time(self.saved_tick))
    }

    /// Returns when the client learned that the transfer was credited.
    pub fn get_credited_time(&self) -> Option<Duration> {
        (self.status == Status::Credited).then(|| get_time(self.credited_tick))
    }

    /// Returns when the client learned that the transfer has a record.
    pub(crate) fn get_settled_tick(&self) -> Option<u32> {
        self.status.is_settled().then_some(self.saved_tick)
    }

    pub(crate) fn get_credited_tick(&self) -> Option<u32> {
        (self.status == Status::Credited).then_some(self.credited_tick)
    }

    /// Returns the status in the form of an API result, without `replayed` and retry hints.
    pub fn get_result(&self) -> TransferResult {
        let (fee, replayed) = (self.get_fee(), false);
        match self.status {
            Status::Unknown(reason) => TransferResult::Unknown { reason },
            Status::Unsent => TransferResult::Unknown { reason: UnknownReason::Timeout },
            Status::Shed(_) => TransferResult::Unknown { reason: UnknownReason::Overloaded },
            Status::Refused(reason) => {
                TransferResult::RetryLater { reason, current_fee: 0, retry_after_ms: 0 }
            }
            Status::Rejected(reason) => TransferResult::Rejected { reason, replayed },
            Status::Saved => TransferResult::Saved { fee, sequence: self.sequence, replayed },
            Status::Credited => {
                TransferResult::Credited { fee, sequence: self.get_sequence(), replayed }
            }
        }
    }

    /// Whether every send was shed or answered with `retry_later`, so that no record may exist.
    pub(crate) fn is_every_send_refused(&self) -> bool {
        self.unrefused_send_count == 0
    }

    pub(crate) fn record_send(&mut self) -> Knowledge {
        self.unrefused_send_count = self.unrefused_send_count.saturating_add(1);
        match self.status {
            Status::Rejected(_) | Status::Saved => Knowledge::Settled,
            Status::Credited => Knowledge::Credited,
            _ => {
                self.status = Status::Unknown(UnknownReason::Timeout);
                Knowledge::Nothing
            }
        }
    }

    /// Records the answer to an attempt that was sent with `knowledge`. The error says how it
    /// contradicts an earlier answer.
    #[inline]
    pub(crate) fn record_result(
        &mut self,
        knowledge: Knowledge,
        result: TransferResult,
        now: Duration,
    ) -> Result<(), &'static str> {
        let (status, fee, sequence, replayed) = match result {
            TransferResult::Saved { fee, sequence, replayed } => {
                (Status::Saved, fee, sequence, replayed)
            }
            TransferResult::Credited { fee, sequence, replayed } => {
                (Status::Credited, fee, sequence.unwrap_or(NO_SEQUENCE), replayed)
            }
            TransferResult::Rejected { reason, replayed } => {
                let replayed = replayed || reason == RejectReason::IdConflict;
                (Status::Rejected(reason), 0, NO_SEQUENCE, replayed)
            }
            TransferResult::RetryLater { reason, .. } => {
                return self.record_refusal(knowledge, reason);
            }
            TransferResult::Unknown { reason } => {
                self.set_unsettled_status(Status::Unknown(reason));
                return Ok(());
            }
        };
        let fee = u32::try_from(fee).map_err(|_| "the fee is above any fee ceiling")?;
        self.record_settlement(status, fee, sequence, now)?;
        match knowledge {
            Knowledge::Settled | Knowledge::Credited if !replayed => {
                Err("the resend of a settled transfer is not marked as replayed")
            }
            Knowledge::Credited if status == Status::Saved => Err("the status regressed"),
            _ => Ok(()),
        }
    }

    #[inline]
    pub(crate) fn record_credit(&mut self, now: Duration) -> Result<(), &'static str> {
        match self.status {
            Status::Saved => (self.status, self.credited_tick) = (Status::Credited, get_tick(now)),
            Status::Credited => {}
            _ => return Err("the transfer was not reported as saved"),
        }
        Ok(())
    }

    /// Records that an attempt was dropped with no id check, which says nothing about the others.
    pub(crate) fn record_shed(&mut self, shedder: Shedder) {
        self.count_refused_send();
        self.set_unsettled_status(match self.is_every_send_refused() {
            true => Status::Shed(shedder),
            false => Status::Unknown(UnknownReason::Overloaded),
        });
    }

    fn count_refused_send(&mut self) {
        if self.unrefused_send_count != u8::MAX {
            self.unrefused_send_count = self.unrefused_send_count.saturating_sub(1);
        }
    }

    fn record_refusal(
        &mut self,
        knowledge: Knowledge,
        reason: RetryReason,
    ) -> Result<(), &'static str> {
        self.count_refused_send();
        self.set_unsettled_status(Status::Refused(reason));
        match knowledge {
            Knowledge::Nothing => Ok(()),
            _ => Err("the resend of a settled transfer was refused"),
        }
    }

    #[inline]
    fn record_settlement(
        &mut self,
        status: Status,
        fee: u32,
        sequence: u64,
        now: Duration,
    ) -> Result<(), &'static str> {
        let first_status = if status == Status::Credited { Status::Saved } else { status };
        if !self.status.is_settled() {
            (self.status, self.fee, self.sequence) = (first_status, fee, sequence);
            self.saved_tick = get_tick(now);
        }
        let is_same_status = self.status == first_status
            || (self.status, first_status) == (Status::Credited, Status::Saved);
        if !is_same_status || (self.fee, self.sequence) != (fee, sequence) {
            return Err("the answers differ");
        }
        if status == Status::Credited { self.record_credit(now) } else { Ok(()) }
    }

    fn set_unsettled_status(&mut self, status: Status) {
        if !self.status.is_settled() {
            self.status = status;
        }
    }
}

impl fmt::Debug for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (status, fee, sequence) = (self.status, self.fee, self.get_sequence());
        write!(formatter, "{status:?} (fee {fee}, sequence {sequence:?})")
    }
}

/// Rounds up, so that a latency is never understated.
#[inline]
pub(crate) fn get_tick(time: Duration) -> u32 {
    let time_us = time.as_secs() * 1_000_000 + u64::from(time.subsec_micros());
    time_us.div_ceil(TICK_US).try_into().unwrap_or(u32::MAX)
}

pub(crate) fn get_time(tick: u32) -> Duration {
    Duration::from_micros(u64::from(tick) * TICK_US)
}
