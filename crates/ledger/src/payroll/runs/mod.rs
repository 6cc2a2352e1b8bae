//! Drafts, and the runs whose rows the shard reserves and pays by itself. See
//! journal/payroll-runs.md.

mod apply;
pub mod decide;
mod pages;
mod scheduler;
mod state;
mod unpaid_rows;

pub use self::apply::RunUpdate;
pub use self::scheduler::PayrollScheduler;
pub use self::state::PayrollRuns;
