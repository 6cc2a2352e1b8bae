//! Workload files, load generation, the promise checker and the report. Contains no I/O.
//!
//! A [`Workload`] compiles to a [`Plan`], in which each transfer is a pure function of its
//! position. One [`Source`] per shard hands out due transfers and logs their outcomes. After the
//! run, one [`ShardChecker`] per shard compares that log with the shard's history, and a [`Tally`]
//! adds the shards up into a [`Report`]. Every `Duration` counts from the start of the load.
//!
//! An interactive workload also has a [`ReadPlan`]. Its answers go to one [`ReadLog`] per shard,
//! and an [`InteractiveChecker`] checks both the transfers and the reads.

mod account_set;
mod checker;
mod deadline;
mod histogram;
mod ids;
mod latency_breakdown;
mod operation_log;
mod outcome;
mod outcome_log;
mod plan;
mod poisson;
mod random;
mod read_log;
mod read_plan;
mod read_tally;
mod report;
mod resends;
mod source;
mod source_tally;
mod stream_tally;
mod tally;
mod violation;
mod workload;
mod zipf;

pub use checker::{
    Baseline, FinalState, HandoverLimit, InteractiveChecker, ShardCheck, ShardChecker, ShardLog,
};
pub use latency_breakdown::*;
pub use operation_log::{Attempt, OperationLog};
pub use outcome::{Outcome, Shedder, Status};
pub use outcome_log::OutcomeLog;
pub use plan::{Plan, PlanOptions};
pub use read_log::{Line, ReadAnswer, ReadLog, STATEMENT_LINE_COUNT};
pub use read_plan::{Read, ReadFeed, ReadId, ReadOrigin, ReadPlan};
pub use read_tally::ReadTallies;
pub use report::*;
pub use source::{Batch, Progress, Row, SendFilter, Source};
pub use source_tally::{FaultWindow, SourceTally};
pub use stream_tally::Counts;
pub use tally::Tally;
pub use violation::{Promise, Violation};
pub use workload::*;
