//! The output for payrolls that a shard has cancelled without their payer's request.

use bursa_protocol::CancelledRun;
use serde_json::{Value, json};

use crate::context::format_time;
use crate::table::format_table;

pub fn create_runs_json(runs: &[CancelledRun]) -> Value {
    let create_json = |run: &CancelledRun| {
        let execute_at = run.execute_at_ms.map(format_time);
        json!({"payer": run.payer, "name": run.batch_name, "execute_at": execute_at})
    };
    runs.iter().map(create_json).collect()
}

pub fn format_runs(runs: &[CancelledRun]) -> String {
    let rows = runs.iter().map(|run| {
        let execute_at = run.execute_at_ms.map_or("-".into(), format_time);
        [run.payer.to_string(), format!("{:?}", run.batch_name), execute_at]
    });
    format_table(["payer", "batch", "execute at"], rows)
}
