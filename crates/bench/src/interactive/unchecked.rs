//! Sends an interactive load to servers that have no ledger, to measure them or the generator.

use std::sync::Arc;

use anyhow::bail;
use bursa_client::ClientConfig;
use bursa_workload::{ReadPlan, Usage, Workload};

use super::generator::{Generator, GeneratorOptions};
use super::readiness::Readiness;
use super::{START_DELAY, create_sources};
use crate::clock::Clock;
use crate::http_client::HttpClient;
use crate::usage::get_generator_cpu_ms;
use crate::{Options, get_core_count};

/// Returns the request count and both CPU times. `get_server_cpu_ms` is called before and after the
/// load, while the connections are open. The workload's prefill and faults are ignored.
pub async fn run_unchecked_load(
    config: &ClientConfig,
    workload: &Workload,
    options: &Options,
    get_server_cpu_ms: impl Fn() -> u64,
) -> anyhow::Result<Usage> {
    let shards = Vec::from_iter(0..workload.shard_count);
    let create_plans = |start_unix_ms| {
        let plan = Arc::new(options.create_plan(workload, start_unix_ms)?);
        anyhow::Ok((Arc::clone(&plan), Arc::new(ReadPlan::new(plan, None, &shards)?)))
    };
    let (plan, reads) = create_plans(0)?;
    let client = HttpClient::new(config, None)?;
    let readiness = Arc::new(Readiness::new(config.endpoints.iter().map(|_| true)));
    let thread_count_max = get_core_count().div_ceil(2);
    let generator =
        GeneratorOptions { config, part: options.part, shards: &shards, thread_count_max };
    let generator = Generator::start(&client, &readiness, (&plan, &reads), generator).await?;

    let start_unix_ms = options.get_start_unix_ms(START_DELAY)?;
    let (plan, reads) = create_plans(start_unix_ms)?;
    let sources = create_sources(&plan, &shards);
    let (server_cpu_ms, generator_cpu_ms) = (get_server_cpu_ms(), get_generator_cpu_ms());
    let timing = (Clock::new(start_unix_ms), options.drain_timeout);
    let logs = generator.run(workload, &reads, &sources, timing).await?;
    if let Some(evidence) = logs.iter().flat_map(|log| &log.contradictions).next() {
        bail!("{evidence}");
    }
    Ok(Usage {
        cpu_ms: get_server_cpu_ms() - server_cpu_ms,
        generator_cpu_ms: get_generator_cpu_ms() - generator_cpu_ms,
        request_count: logs.iter().map(|log| log.response_count).sum(),
        ..Usage::default()
    })
}
