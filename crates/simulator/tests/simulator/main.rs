//! Scripted scenarios, fixed seeds and planted bugs. The checker watches every step of each.

mod arrival;
mod backup;
mod catch_up;
mod checker;
mod disks;
mod failover;
mod forks;
mod health;
mod history;
mod ids;
mod membership;
mod overload;
mod past;
mod planted_bugs;
mod recovered_map;
mod recovery;
mod restores;
mod retention;
mod rewinds;
mod routing;
mod scenario;
mod seeds;
mod tokens;
mod witnesses;
mod workloads;
