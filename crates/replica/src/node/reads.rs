//! Connects the node's read scheduler to its replicas and its driver.

use super::Node;
use crate::io::Outcome;
use crate::reads::ReadJobGroup;
use crate::shard_input::ShardInput;
use crate::shard_outcome::ShardOutcome;
use crate::{Effect, Job};

impl Node {
    /// Gives each replica its part of the round of reads, if one is due.
    pub(super) fn start_read_round(&mut self) {
        let services = &mut self.services;
        let round = services.reads.take_round(services.context.get_time());
        services.counters.read_rounds += u64::from(!round.is_empty());
        for (shard, reads) in round {
            self.services.counters.reads += reads.len() as u64;
            self.dispatch(shard, ShardInput::Reads(reads));
        }
    }

    /// Starts the jobs and sends the responses of all replicas together.
    pub(super) fn flush_reads(&mut self, effects: &mut Vec<Effect>) {
        let (reads, now) = (&mut self.services.reads, self.services.context.get_time());
        reads.jobs.start_groups(|class, work| {
            effects.push(Effect::Run(Job::new(class, || Outcome::ReadJobsDone(work()))));
        });
        let responses = reads.take_responses(now);
        effects.extend(responses.map(|(id, response)| Effect::Respond { id, response }));
    }

    pub(super) fn complete_read_jobs(&mut self, group: ReadJobGroup) {
        let (reads, now) = (&mut self.services.reads, self.services.context.get_time());
        reads.jobs.complete_group(&group);
        group.answers.into_iter().for_each(|answer| reads.record_answer(answer, now));
        for result in group.results {
            let shard = result.job.shard;
            self.dispatch(shard, ShardInput::Completion(ShardOutcome::Read(Box::new(result))));
        }
    }
}
