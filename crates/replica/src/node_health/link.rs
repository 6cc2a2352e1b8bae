//! Measures the link to one peer that shares a shard with this node.

use std::time::Duration;

use super::delay_window::{DelayWindow, Measurement};
use crate::message::{Delays, Echo, Health, LinkReport};
use crate::peers::Peer;
use crate::timing::{DATA_PROBE_INTERVAL, TICK_INTERVAL};

/// A link's shortest round trip is distance and no fault, up to this much.
const DISTANCE_MAX: Duration = Duration::from_millis(300);

/// A slow link can need seconds for one TLS record, and only a whole one shows that it delivers.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(4);

/// A link that is silent for this long is not measured. That is too short for a sustained delay.
const SILENCE_MAX: Duration = Duration::from_millis(900);

/// A link is down once the peer has confirmed no report that was sent this recently, beyond the distance.
const ECHO_TIMEOUT: Duration = Duration::from_millis(1200);

/// A link that is down for three seconds is blocked, and does not only wait for a redial. Ticks leave
/// out a pause of the process.
const BLOCKED_TICKS: u32 = 30;

/// The last probe on a lane without any backlog can be this old.
pub const BACKLOG_RESOLUTION: Duration = DATA_PROBE_INTERVAL.saturating_add(TICK_INTERVAL);

#[derive(Default)]
pub struct Link {
    pub peer_delays: Delays,
    pub peer_has_fault: bool,
    /// Outlasts the peer's process.
    pub shortest_round_trip: Option<Duration>,
    /// The peer's latest report, its process, and when it arrived.
    report: Option<(LinkReport, u64, Duration)>,
    /// When this node sent the last report that the peer has echoed.
    echoed_at: Duration,
    /// Until when that echo proves that the link works in both directions.
    confirmed_until: Duration,
    /// The ticks in a row at which the link was down.
    down_tick_count: u32,
    /// When the peer sent its last probe that has arrived, by its own clock.
    probe_sent_at: Duration,
    round_trips: DelayWindow,
    backlogs: DelayWindow,
}

impl Link {
    /// `process_nonce` is this node's.
    pub fn receive_health(&mut self, health: &Health, process_nonce: u64, now: Duration) {
        (self.peer_delays, self.peer_has_fault) = (health.delays, health.has_fault);
        let Some(report) = health.link else { return self.report = None };
        match self.report.filter(|&(_, nonce, _)| nonce == health.process_nonce) {
            Some((previous, ..)) if previous.sent_at >= report.sent_at => return,
            Some(_) => {}
            None => (self.echoed_at, self.probe_sent_at) = (now, report.sent_at),
        }
        self.report = Some((report, health.process_nonce, now));
        if let Some(echo) = report.echo.filter(|echo| echo.process_nonce == process_nonce) {
            let round_trip = now.saturating_sub(echo.sent_at + echo.hold_time);
            self.round_trips.record_delay(round_trip);
            self.shortest_round_trip =
                self.shortest_round_trip.into_iter().chain([round_trip]).min();
            self.echoed_at = self.echoed_at.max(echo.sent_at);
            self.confirmed_until = echo.sent_at + ECHO_TIMEOUT + self.get_distance();
        }
    }

    pub fn receive_probe(&mut self, process_nonce: u64, sent_at: Duration) {
        if self.report.is_some_and(|(_, nonce, _)| nonce == process_nonce) {
            self.probe_sent_at = self.probe_sent_at.max(sent_at);
        }
    }

    pub fn create_report(&self, peer: &Peer, now: Duration) -> LinkReport {
        LinkReport {
            sent_at: now,
            echo: self.report.map(|(report, process_nonce, received_at)| Echo {
                process_nonce,
                sent_at: report.sent_at,
                hold_time: now - received_at,
            }),
            inbound_backlog: self.get_inbound_backlog(),
            partial_packet_count: peer.partial_packet_count,
        }
    }

    /// Whether the peer sends a report at every tick.
    pub fn is_reporting(&self) -> bool {
        self.report.is_some()
    }

    /// Whether a direction or a lane delivered nothing, as of the last tick.
    pub fn is_down(&self) -> bool {
        self.down_tick_count > 0
    }

    pub fn is_blocked(&self) -> bool {
        self.down_tick_count >= BLOCKED_TICKS
    }

    fn get_distance(&self) -> Duration {
        self.shortest_round_trip.unwrap_or(DISTANCE_MAX).min(DISTANCE_MAX)
    }

    /// Returns how far the peer's data lane trails its control lane.
    fn get_inbound_backlog(&self) -> Duration {
        let sent_at = self.report.map_or(Duration::ZERO, |(report, ..)| report.sent_at);
        sent_at.saturating_sub(self.probe_sent_at + BACKLOG_RESOLUTION)
    }

    /// Returns the round trip beyond the distance, and the backlog of the data lane. Returns `None`
    /// for a peer that is silent.
    pub fn finish_tick(
        &mut self,
        peer: &Peer,
        is_in_same_zone: bool,
        now: Duration,
    ) -> Option<[Measurement; 2]> {
        let is_heard = peer.last_received.is_some_and(|time| now < time + SILENCE_MAX);
        let report = self.report.filter(|_| is_heard).map(|(report, ..)| report);
        let mut is_down = now >= self.confirmed_until;
        if let Some(report) = report {
            // The next report left a tick later, and the peer holds it for up to another.
            self.round_trips.record_delay(now.saturating_sub(self.echoed_at + 2 * TICK_INTERVAL));
            self.backlogs.record_delay(self.get_inbound_backlog());
            // An outbound lane that delivers is only loaded, and would be on any leader.
            let is_delivering = peer.last_delivery.is_some_and(|it| now < it + DELIVERY_TIMEOUT);
            if !is_delivering && report.inbound_backlog >= DELIVERY_TIMEOUT {
                self.backlogs.record_delay(report.inbound_backlog);
                is_down = true;
            }
        }
        self.down_tick_count = if is_down { self.down_tick_count.saturating_add(1) } else { 0 };
        let distance = if is_in_same_zone { Duration::ZERO } else { self.get_distance() };
        let Measurement { sustained, peak } = self.round_trips.finish_tick();
        let [sustained, peak] = [sustained, peak].map(|delay| delay.saturating_sub(distance));
        let measurements = [Measurement { sustained, peak }, self.backlogs.finish_tick()];
        report.map(|_| measurements)
    }
}
