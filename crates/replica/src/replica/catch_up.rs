//! Snapshot transfer. The leader offers its state, and the follower pulls the history segments
//! that it lacks and then the state, one part at a time, which also limits the rate.

use std::collections::BTreeSet;
use std::time::Duration;

use bursa_protocol::NodeId;
use bursa_storage::{StorageError, parse_segment_name, read_file};
use bytes::Bytes;
use raft::eraftpb::{self, MessageType};
use raft::{ProgressState, SnapshotStatus};

use super::{FileOutcome, Replica};
use crate::JobClass;
use crate::host::Host;
use crate::io::Outcome;
use crate::log::create_raft_snapshot;
use crate::message::{Part, ShardMessage, SnapshotOffer};
use crate::raft_types::{LogPosition, Membership, get_generation, get_node};
use crate::snapshot::{SnapshotHeader, write_snapshot};
use crate::state_machine::StateMachine;
use crate::wal_record::Trust;

const STATE_CHUNK_BYTES: usize = 2 << 20;

/// How many of a node's replicas may wait for a part at once. Bounds the bytes that are queued
/// ahead of appends on the data lanes.
const FETCHES_IN_FLIGHT_MAX: usize = 6;

const FETCH_TIMEOUT: Duration = Duration::from_secs(1);

/// An export that no follower was offered for this long is dropped.
const EXPORT_TIMEOUT: Duration = Duration::from_secs(3);

/// The snapshot that a leader offers.
pub struct Export {
    last_entry: LogPosition,
    membership: Membership,
    segment_files: Vec<String>,
    /// Absent while it is being encoded.
    state: Option<Bytes>,
    last_offered: Duration,
}

/// The snapshot that a follower is fetching.
pub struct Download {
    offer: SnapshotOffer,
    /// The segments on disk. They outlast the offer, so each new offer is quicker to fetch.
    local_segments: BTreeSet<String>,
    state: Vec<u8>,
    step: Step,
}

enum Step {
    Idle,
    Fetching { part: Part, deadline: Duration, attempt_count: u32 },
    Fetched { file: String, data: Bytes },
    Writing,
    Installing,
}

pub struct SegmentRead {
    peer: NodeId,
    part: Part,
    result: Result<Vec<u8>, StorageError>,
}

impl Replica {
    /// Returns whether a job was started.
    pub(super) fn start_export(&mut self, host: &mut Host) -> bool {
        let is_requested = self.get_log().is_export_requested.take() && self.is_leading();
        let base_index = self.get_log().get_base().index;
        let is_usable = |export: &Export| {
            export.last_entry.index >= base_index && export.membership == self.membership
        };
        let Some(machine) = self
            .machine
            .as_ref()
            .filter(|_| is_requested && !self.export.as_ref().is_some_and(is_usable))
        else {
            return false;
        };
        let (state, last_entry) = (machine.copy_state(), self.get_applied_position());
        self.drop_export();
        self.export = Some(Export {
            last_entry,
            membership: self.membership.clone(),
            segment_files: state.history.get_segment_files(),
            state: None,
            last_offered: host.get_time(),
        });
        self.run_file_job(host, move || {
            let mut encoded = Vec::new();
            state.encode(&mut encoded);
            FileOutcome::Export { last_entry, state: encoded.into() }
        });
        true
    }

    pub(super) fn complete_export(&mut self, last_entry: LogPosition, state: Bytes) {
        if let Some(export) = self.export.as_mut().filter(|export| export.last_entry == last_entry)
        {
            export.state = Some(state);
            self.raft.mut_store().export = Some((last_entry, export.membership.clone()));
        }
    }

    pub(super) fn drop_export(&mut self) {
        self.export = None;
        self.raft.mut_store().export = None;
    }

    pub(super) fn get_export_index(&self) -> Option<u64> {
        self.export.as_ref().map(|export| export.last_entry.index)
    }

    /// Has Raft repeat its offers, since an offer may be lost and a follower may restart.
    pub(super) fn tick_export(&mut self, host: &Host) {
        for member in self.membership.get_members() {
            if self
                .raft
                .raft
                .prs()
                .get(member)
                .is_some_and(|progress| progress.state == ProgressState::Snapshot)
            {
                self.raft.report_snapshot(member, SnapshotStatus::Failure);
            }
        }
        let is_expired = |export: &Export| {
            export.state.is_some() && host.get_time() >= export.last_offered + EXPORT_TIMEOUT
        };
        if self.export.as_ref().is_some_and(is_expired) {
            self.drop_export();
        }
    }

    pub(super) fn create_snapshot_offer(
        &mut self,
        message: &eraftpb::Message,
        host: &Host,
    ) -> Option<SnapshotOffer> {
        let export = self.export.as_mut()?;
        export.last_offered = host.get_time();
        Some(SnapshotOffer {
            from: message.from,
            to: message.to,
            term: message.term,
            last_entry: export.last_entry,
            membership: export.membership.clone(),
            state_length: export.state.as_ref()?.len() as u64,
            segment_files: export.segment_files.clone(),
        })
    }

    pub(super) fn serve_part(&self, peer: NodeId, part: Part, host: &mut Host) {
        match &part {
            Part::State { leader, index, offset } => {
                let export = self
                    .export
                    .as_ref()
                    .filter(|export| export.last_entry.index == *index && *leader == self.get_id());
                if let Some(state) = export.and_then(|export| export.state.as_ref())
                    && let Some(length) = (state.len() as u64).checked_sub(*offset)
                {
                    let start = *offset as usize;
                    let data = state.slice(start..start + STATE_CHUNK_BYTES.min(length as usize));
                    host.send_to_replica(peer, self.shard, ShardMessage::Fetched { part, data });
                }
            }
            Part::Segment { file, generation } => {
                // A file outside the current history may be left from a diverged one.
                let is_current = |machine: &StateMachine| {
                    machine.history.get_view().get_segment_files().contains(file)
                };
                if *generation == self.get_generation()
                    && self.machine.as_ref().is_some_and(is_current)
                {
                    let (disk, shard, file) = (host.store.disk.clone(), self.shard, file.clone());
                    host.run_job(JobClass::Read, move || Outcome::SegmentRead {
                        shard,
                        read: SegmentRead { peer, part, result: read_file(&*disk, &file) },
                    });
                }
            }
        }
    }

    pub fn complete_segment_read(&mut self, read: SegmentRead, host: &mut Host) {
        match read.result {
            Ok(data) => host.send_to_replica(
                read.peer,
                self.shard,
                ShardMessage::Fetched { part: read.part, data: data.into() },
            ),
            Err(error) => self.record_read_error(&error, host),
        }
    }

    pub(super) fn receive_snapshot_offer(&mut self, offer: SnapshotOffer, host: &mut Host) {
        let is_well_formed =
            offer.segment_files.iter().all(|file| parse_segment_name(file) == Some(self.shard));
        if !self.admit_message(offer.to, offer.term, host)
            || offer.term < self.get_term()
            || !is_well_formed
        {
            return;
        }
        let raft_log = &self.raft.raft.raft_log;
        if offer.last_entry.index < raft_log.committed
            || raft_log.match_term(offer.last_entry.index, offer.last_entry.term)
        {
            // The log already covers it, so Raft only acknowledges it.
            return self.step(create_snapshot_message(&offer), host);
        }
        let local_segments = match self.download.take() {
            Some(download)
                if download.offer == offer || matches!(download.step, Step::Installing) =>
            {
                self.download = Some(download);
                return;
            }
            Some(download) if get_generation(download.offer.term) == get_generation(offer.term) => {
                download.local_segments
            }
            _ => self
                .machine
                .iter()
                .flat_map(|machine| machine.history.get_view().get_segment_files())
                .collect(),
        };
        self.download =
            Some(Download { offer, local_segments, state: Vec::new(), step: Step::Idle });
    }

    pub fn is_fetching(&self) -> bool {
        self.download.as_ref().is_some_and(|download| {
            matches!(download.step, Step::Fetching { .. } | Step::Fetched { .. })
        })
    }

    pub(super) fn tick_download(&mut self, host: &mut Host) {
        let (term, committed) = (self.get_term(), self.raft.raft.raft_log.committed);
        let Some(download) = &mut self.download else { return };
        let is_installing = matches!(download.step, Step::Installing);
        if !is_installing && download.offer.last_entry.index <= committed {
            self.download = None;
        } else if let Step::Fetching { part, deadline, attempt_count } = &mut download.step
            && host.get_time() >= *deadline
        {
            if download.offer.term < term || *attempt_count >= 3 {
                // Frees the slot for other replicas.
                download.step = Step::Idle;
            } else {
                // A slow link must not fill up with copies of one part.
                *attempt_count += 1;
                *deadline = host.get_time() + FETCH_TIMEOUT * *attempt_count;
                host.send_to_replica(
                    get_node(download.offer.from),
                    self.shard,
                    ShardMessage::Fetch(part.clone()),
                );
            }
        }
    }

    /// Advances the download. Returns whether a job was started.
    pub(super) fn start_download_job(&mut self, host: &mut Host) -> bool {
        let has_leader = self.download.as_ref().is_some_and(|download| {
            download.offer.term == self.get_term()
                && self.raft.raft.leader_id == download.offer.from
        });
        let Some(download) = &mut self.download else { return false };
        match std::mem::replace(&mut download.step, Step::Writing) {
            Step::Fetched { file, data } if host.downloading_shard.is_none() => {
                host.downloading_shard = Some(self.shard);
                self.write_segment_copy(file, data, host);
                return true;
            }
            // No job of this shard is running, so a download that was writing has finished or failed.
            Step::Idle | Step::Writing | Step::Installing => download.step = Step::Idle,
            waiting @ (Step::Fetching { .. } | Step::Fetched { .. }) => {
                download.step = waiting;
                return false;
            }
        }
        if !has_leader {
            return false;
        }
        let Some(part) = download.get_missing_part() else {
            self.start_install(host);
            return true;
        };
        if host.fetch_count < FETCHES_IN_FLIGHT_MAX {
            host.fetch_count += 1;
            host.send_to_replica(
                get_node(download.offer.from),
                self.shard,
                ShardMessage::Fetch(part.clone()),
            );
            download.step = Step::Fetching {
                part,
                deadline: host.get_time() + FETCH_TIMEOUT,
                attempt_count: 1,
            };
        }
        false
    }

    pub(super) fn receive_part(&mut self, part: Part, data: Bytes) {
        if let Part::Segment { file, generation } = &part
            && *generation == self.get_generation()
        {
            self.receive_repair(file, &data);
        }
        if let Some(download) = &mut self.download
            && matches!(&download.step, Step::Fetching { part: expected, .. } if *expected == part)
        {
            download.step = match part {
                Part::Segment { file, .. } => Step::Fetched { file, data },
                Part::State { .. } => {
                    download.state.extend_from_slice(&data);
                    Step::Idle
                }
            };
        }
    }

    pub(super) fn complete_segment_download(&mut self, file: String) {
        if let Some(download) = &mut self.download {
            download.local_segments.insert(file);
        }
    }

    fn start_install(&mut self, host: &mut Host) {
        let download = self.download.as_mut().expect("a download is complete");
        download.step = Step::Installing;
        let state = std::mem::take(&mut download.state);
        let (last_entry, membership) =
            (download.offer.last_entry, download.offer.membership.clone());
        let header = self.prepare_snapshot(last_entry, membership, host);
        let (store, shard) = (host.store.clone(), self.shard);
        self.run_file_job(host, move || {
            FileOutcome::Install(StateMachine::open(&store, shard, &state).and_then(|machine| {
                write_snapshot(&*store.disk, shard, &header, |output| {
                    output.extend_from_slice(&state)
                })?;
                Ok((header, Box::new(machine)))
            }))
        });
    }

    /// Hands the durable snapshot to Raft, and adopts its state if Raft accepts it.
    pub(super) fn complete_install(
        &mut self,
        result: Result<(SnapshotHeader, Box<StateMachine>), StorageError>,
        host: &mut Host,
    ) -> Result<(), StorageError> {
        let download = self.download.take();
        let (header, machine) = result?;
        // The file holds committed state, so it stays valid even if Raft declines it.
        self.files.record_snapshot(&header);
        let Some(download) = download.filter(|_| self.standing.get_trust() != Trust::Lost) else {
            return Ok(());
        };
        self.process_ready(host);
        self.step(create_snapshot_message(&download.offer), host);
        if self.raft.snap().is_some() {
            if let Some(map) = &machine.map {
                host.adopt_map(map);
            }
            let index = header.last_entry.index;
            (self.applied_index, self.apply_limit, self.membership_index) = (index, index, index);
            (self.machine, self.membership) = (Some(*machine), header.membership);
            // A campaign reads the log from here. `advance_apply_to` would first need the next
            // WAL append, although the snapshot is durable already.
            self.raft.raft.raft_log.applied = index;
            self.process_ready(host);
            host.counters.snapshots_installed += 1;
        }
        Ok(())
    }
}

impl Download {
    fn get_missing_part(&self) -> Option<Part> {
        let SnapshotOffer { from, term, last_entry, state_length, segment_files, .. } = &self.offer;
        let offset = self.state.len() as u64;
        match segment_files.iter().find(|file| !self.local_segments.contains(*file)) {
            Some(file) => {
                Some(Part::Segment { file: file.clone(), generation: get_generation(*term) })
            }
            None => (offset < *state_length).then_some(Part::State {
                leader: *from,
                index: last_entry.index,
                offset,
            }),
        }
    }
}

fn create_snapshot_message(offer: &SnapshotOffer) -> eraftpb::Message {
    let mut message = eraftpb::Message {
        msg_type: MessageType::MsgSnapshot,
        from: offer.from,
        to: offer.to,
        term: offer.term,
        ..Default::default()
    };
    message.set_snapshot(create_raft_snapshot(offer.last_entry, offer.membership.clone()));
    message
}
