//! Tests of the `bursa` executable on real nodes. They share one binary, because each binary links
//! the whole product.

mod arrival;
mod backup;
mod bench;
mod cancel;
mod congestion;
mod format;
#[cfg(target_os = "linux")]
mod full_disk;
mod getting_started;
mod handshakes;
mod health;
mod history;
mod http;
mod id_index;
mod isolation;
mod live_changes;
mod load;
mod membership;
mod node;
mod operations;
mod outcomes;
mod payroll;
mod payroll_batches;
mod payroll_files;
mod promises;
mod reboots;
mod recovery;
mod relay;
mod resend;
mod restores;
mod rewinds;
mod rolling_upgrade;
mod scopes;
mod statements;
mod support;
mod tokens;
mod transfers;
mod wal_damage;
