//! A live view of the cluster in the terminal.

mod sample;
mod view;

use std::io::{self, IsTerminal};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::ensure;
use bursa_client::{Client, HOT_ACCOUNTS_INTERVAL};
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use tokio::time::{Instant, MissedTickBehavior};

use self::sample::Sample;
use self::view::View;
use crate::context::{ClientOptions, parse_duration};
use crate::exit::Exit;
use crate::overview::Overview;

const INPUT_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PAGE_ROW_COUNT: isize = 20;

/// A silent node delays a refresh by at most this, or by the interval if that is longer.
const NODE_TIMEOUT_MIN: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The time between refreshes
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_duration)]
    interval: Duration,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Arguments { interval, client }: Arguments) -> anyhow::Result<Exit> {
    ensure!(
        !client.json && io::stdout().is_terminal(),
        "top draws on a terminal; in scripts, use `bursa status --json`"
    );
    let context = client.connect().await?;
    let client = context.client.with_timeout(interval.max(NODE_TIMEOUT_MIN));
    let (sender, samples) = mpsc::sync_channel(1);
    let sampler = tokio::spawn(send_samples(client, interval, sender));

    let mut terminal = ratatui::try_init()?;
    let result = show_samples(&mut terminal, View::new(), &samples);
    ratatui::try_restore()?;
    if result? == Stop::SamplerFailed {
        sampler.await??;
    }
    Ok(Exit::Done)
}

#[derive(PartialEq, Eq)]
enum Stop {
    Quit,
    SamplerFailed,
}

async fn send_samples(
    client: Client,
    interval: Duration,
    sender: mpsc::SyncSender<Sample>,
) -> anyhow::Result<()> {
    let mut ticks = tokio::time::interval(interval);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut sampler = sample::Sampler::default();
    let (mut hot_accounts, mut sampled_at) = (Vec::new(), Instant::now());
    for poll_index in 0_u64.. {
        ticks.tick().await;
        let time = Instant::now().into_std();
        let mut sample = sampler.create_sample(Overview::fetch(&client).await?, time);
        // The first poll has no rates.
        if poll_index == 1 || sampled_at.elapsed() >= HOT_ACCOUNTS_INTERVAL {
            let rates = Vec::from_iter(sample.shard_rates.iter().map(|rates| rates.records as f64));
            hot_accounts = client.sample_hot_accounts((0..).zip(rates)).await;
            sampled_at = Instant::now();
        }
        sample.hot_accounts = hot_accounts.iter().map(|it| (it.shard, it.clone())).collect();
        // A full channel means that the terminal is slow, and the next sample replaces this one.
        let _ = sender.try_send(sample);
    }
    Ok(())
}

fn show_samples(
    terminal: &mut DefaultTerminal,
    mut view: View,
    samples: &Receiver<Sample>,
) -> io::Result<Stop> {
    let mut needs_redraw = true;
    loop {
        match samples.try_recv() {
            Ok(sample) => {
                view.add_sample(sample);
                needs_redraw = true;
            }
            Err(mpsc::TryRecvError::Disconnected) => return Ok(Stop::SamplerFailed),
            Err(mpsc::TryRecvError::Empty) => {}
        }
        if needs_redraw {
            terminal.draw(|frame| view.draw_frame(frame))?;
        }
        needs_redraw = event::poll(INPUT_POLL_INTERVAL)?;
        if needs_redraw && let Event::Key(key) = event::read()? {
            match key.code {
                KeyCode::Char('q') | KeyCode::Esc => return Ok(Stop::Quit),
                KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => {
                    return Ok(Stop::Quit);
                }
                KeyCode::Char('s') => view.select_next_order(),
                KeyCode::Up | KeyCode::Char('k') => view.scroll_shards(-1),
                KeyCode::Down | KeyCode::Char('j') => view.scroll_shards(1),
                KeyCode::PageUp => view.scroll_shards(-PAGE_ROW_COUNT),
                KeyCode::PageDown => view.scroll_shards(PAGE_ROW_COUNT),
                _ => {}
            }
        }
    }
}
