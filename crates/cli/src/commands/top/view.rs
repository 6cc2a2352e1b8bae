//! Draws the latest sample.

use std::cmp::Reverse;
use std::collections::VecDeque;

use bursa_client::{HotAccount, HotAccounts, format_shard_fee};
use bursa_protocol::{HealthVerdict, ShardId};
use indicatif::HumanCount;
use ratatui::Frame;
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::{Color, Stylize};
use ratatui::text::Line;
use ratatui::widgets::{Block, RenderDirection, Row, Sparkline, Table};

use super::sample::{Sample, ShardRates};
use crate::account_argument::format_account;
use crate::overview::{ShardLeader, format_mebibytes};

const HISTORY_LENGTH_MAX: usize = 512;
const NODE_ROW_COUNT_MAX: usize = 8;

/// A table's two border lines and its header.
const TABLE_FRAME_HEIGHT: usize = 3;

const HOT_ROW_COUNT: usize = 2;
const HOT_TABLE_HEIGHT: u16 = (HOT_ROW_COUNT + TABLE_FRAME_HEIGHT) as u16;

/// A narrower terminal has no room for each shard's heaviest accounts.
const WIDE_TABLE_WIDTH_MIN: u16 = 140;

/// Each order has a name and a key; the highest key comes first.
type ShardOrder = (&'static str, fn(&ShardLeader, ShardRates) -> u64);
const SHARD_ORDERS: [ShardOrder; 5] = [
    ("load", |_, rates| rates.saved + rates.credited),
    ("backlog", |leader, _| leader.get_backlog_peak()),
    ("queueing delay", |leader, _| leader.get_admission().queueing_delay_us),
    ("outbox", |leader, _| leader.summary.outbox_receipts),
    ("index", |_, _| 0),
];

pub struct View {
    sample: Option<Sample>,
    /// Credited transfers per second, newest first.
    history: VecDeque<u64>,
    order_index: usize,
    first_shard_row: usize,
}

impl View {
    pub fn new() -> Self {
        Self { sample: None, history: VecDeque::new(), order_index: 0, first_shard_row: 0 }
    }

    pub fn add_sample(&mut self, sample: Sample) {
        self.history.push_front(sample.shard_rates.iter().map(|rates| rates.credited).sum());
        self.history.truncate(HISTORY_LENGTH_MAX);
        self.sample = Some(sample);
    }

    pub fn select_next_order(&mut self) {
        self.order_index = (self.order_index + 1) % SHARD_ORDERS.len();
        self.first_shard_row = 0;
    }

    pub fn scroll_shards(&mut self, row_count: isize) {
        let last_row = self.sample.as_ref().map_or(0, |sample| sample.shard_rates.len() - 1);
        self.first_shard_row = self.first_shard_row.saturating_add_signed(row_count).min(last_row);
    }

    pub fn draw_frame(&self, frame: &mut Frame) {
        let Some(sample) = &self.sample else {
            return frame.render_widget("Waiting for the nodes...", frame.area());
        };
        let node_height = sample.overview.nodes.len().min(NODE_ROW_COUNT_MAX) + TABLE_FRAME_HEIGHT;
        let [summary, history, nodes, hot_accounts, shards, help] =
            frame.area().layout(&Layout::vertical([
                Constraint::Length(1),
                Constraint::Length(5),
                Constraint::Length(node_height as u16),
                Constraint::Length(if sample.hot_accounts.is_empty() {
                    0
                } else {
                    HOT_TABLE_HEIGHT
                }),
                Constraint::Fill(1),
                Constraint::Length(1),
            ]));
        frame.render_widget(create_summary(sample), summary);
        self.draw_history(frame, history);
        frame.render_widget(create_node_table(sample), nodes);
        frame.render_widget(create_hot_account_table(sample), hot_accounts);
        frame.render_widget(self.create_shard_table(sample, shards), shards);
        frame.render_widget(" q quit   s sort   ↑ ↓ PgUp PgDn scroll".dim(), help);
    }

    fn draw_history(&self, frame: &mut Frame, area: Rect) {
        let rates = self.history.iter().copied().take(area.width.into());
        let (latest, peak) = (self.history[0], rates.clone().max().unwrap_or(0));
        let title = format!(" {} credited/s, peak {} ", HumanCount(latest), HumanCount(peak));
        let sparkline = Sparkline::default().data(rates).direction(RenderDirection::RightToLeft);
        frame.render_widget(sparkline.cyan().block(Block::bordered().title(title).reset()), area);
    }

    /// Shards without a leader come first.
    fn create_shard_table(&self, sample: &Sample, area: Rect) -> Table<'static> {
        let (order_name, get_key) = SHARD_ORDERS[self.order_index];
        let mut shards: Vec<_> = sample.overview.get_shards().zip(&sample.shard_rates).collect();
        shards.sort_by_key(|&((_, leader), &rates)| {
            leader.map(|leader| Reverse(get_key(leader, rates)))
        });
        let assets = sample.overview.map.get_assets();
        let visible = shards.into_iter().skip(self.first_shard_row).take(area.height.into());
        let rows = visible.map(|((shard, leader), rates)| {
            let Some(leader @ ShardLeader { node, summary, .. }) = leader else {
                return create_row([shard.to_string(), "none".into()]).red();
            };
            let congestion_fee = sample.overview.congestion_fees[shard as usize];
            let interval_ms = sample.overview.map.ledger.block_interval_ms;
            let hot_accounts = sample.hot_accounts.get(&shard).cloned().unwrap_or_default();
            let row = create_row([
                shard.to_string(),
                node.to_string(),
                HumanCount(rates.saved).to_string(),
                HumanCount(rates.credited).to_string(),
                format!("{}%", summary.get_quota_percent(rates.receipts as f64, interval_ms)),
                HumanCount(rates.shed).to_string(),
                leader.format_queueing_delay(),
                HumanCount(leader.get_backlog_peak()).to_string(),
                HumanCount(summary.outbox_receipts).to_string(),
                congestion_fee.map_or("-".into(), |fee| format_shard_fee(&assets, fee)),
                format_share(hot_accounts.payers.first()),
                format_share(hot_accounts.payees.first()),
            ]);
            match (summary.halted_pair_count, congestion_fee) {
                (1.., _) => row.red(),
                (_, Some(_)) => row.yellow(),
                _ if leader.get_admission().is_shedding => row.yellow(),
                _ => row,
            }
        });
        let header = [
            "shard", "leader", "saved/s", "credit/s", "quota", "shed/s", "delay", "backlog",
            "outbox", "fee", "payer", "payee",
        ];
        let widths = [5, 6, 9, 9, 5, 7, 8, 7, 7, 6].map(Constraint::Min);
        let account_widths = [Constraint::Length(24); 2];
        let account_widths =
            account_widths.into_iter().filter(|_| area.width >= WIDE_TABLE_WIDTH_MIN);
        let table = create_table(format!(" Shards by {order_name} "), header, rows);
        table.widths(widths.into_iter().chain(account_widths))
    }
}

fn format_share(account: Option<&HotAccount>) -> String {
    let format_entry =
        |it: &HotAccount| format!("{} {:3.0}%", format_account(it.account), 100.0 * it.share);
    account.map_or("-".into(), format_entry)
}

/// The heaviest payers and payees of the whole cluster, side by side.
fn create_hot_account_table(sample: &Sample) -> Table<'static> {
    let list_cells = |get_side: fn(&HotAccounts) -> &[HotAccount]| {
        let shards = sample.hot_accounts.values();
        let mut accounts = Vec::from_iter(
            shards.flat_map(|it| get_side(it).iter().map(|entry| (it.shard, entry))),
        );
        accounts.sort_by_key(|(_, it)| (Reverse(it.transfers_per_second as u64), it.account));
        let format_cells = |(shard, it): (ShardId, &HotAccount)| {
            let rate = HumanCount(it.transfers_per_second as u64);
            [format_account(it.account), shard.to_string(), rate.to_string()]
        };
        accounts.into_iter().map(format_cells).chain(std::iter::repeat(Default::default()))
    };
    let rows = list_cells(|it| &it.payers).zip(list_cells(|it| &it.payees)).take(HOT_ROW_COUNT);
    let rows = rows.map(|(payer, payee)| create_row(payer.into_iter().chain(payee)));
    let header = ["payer", "shard", "sent/s", "payee", "shard", "credit/s"];
    let table = create_table(" Heaviest accounts, from a sample ".into(), header, rows);
    table.widths([17, 6, 10, 19, 6, 10].map(Constraint::Length))
}

fn create_summary(Sample { overview, .. }: &Sample) -> Line<'static> {
    let congested_count = overview.get_congested_shard_count();
    let overloaded_count = overview.get_overloaded_shard_count();
    let color = match overview.health.verdict {
        HealthVerdict::Unavailable => Color::Red,
        HealthVerdict::Healthy if congested_count + overloaded_count == 0 => Color::Green,
        _ => Color::Yellow,
    };
    let details = format!(
        "  nodes {}/{}  leaders {}/{}  halted {}  congested {congested_count}  shedding {overloaded_count}  in flight {}",
        overview.get_ready_node_count(),
        overview.nodes.len(),
        overview.get_led_shard_count(),
        overview.leaders.len(),
        overview.get_halted_pair_count(),
        HumanCount(overview.sum_summaries(|summary| summary.outbox_receipts)),
    );
    Line::from_iter([
        " ".into(),
        overview.health.verdict.get_name().bold().fg(color),
        details.into(),
    ])
}

/// Nodes that are not ready come first, then the busiest.
fn create_node_table(sample: &Sample) -> Table<'static> {
    let mut nodes: Vec<_> = sample.overview.nodes.iter().collect();
    if nodes.len() > NODE_ROW_COUNT_MAX {
        nodes.sort_by_key(|node| (node.is_ready(), Reverse(sample.cpu_percents.get(&node.id))));
    }
    let rows = nodes.into_iter().take(NODE_ROW_COUNT_MAX).map(|node| {
        let mut cells = vec![node.id.to_string(), node.get_state_name().into()];
        if let Ok(status) = &node.status {
            cells.extend([
                node.get_led_replicas().count().to_string(),
                status.replicas.len().to_string(),
                format_cpu(
                    sample.cpu_percents.get(&node.id).unwrap_or(&0),
                    status.get_core_count(),
                ),
                format_mebibytes(status.process.rss_bytes),
                format_mebibytes(status.process.disk_bytes),
            ]);
        }
        if node.is_ready() { create_row(cells) } else { create_row(cells).red() }
    });
    let header = ["node", "state", "leaders", "replicas", "cores", "memory", "disk"];
    create_table(" Nodes ".into(), header, rows)
}

fn format_cpu(percent_of_one_core: &u64, core_count: Option<u32>) -> String {
    match core_count {
        Some(count @ 1..) => format!("{}% of {count}", percent_of_one_core / u64::from(count)),
        _ => format!("{percent_of_one_core}%"),
    }
}

fn create_table<const N: usize>(
    title: String,
    header: [&str; N],
    rows: impl Iterator<Item = Row<'static>>,
) -> Table<'static> {
    let mut widths = [Constraint::Max(15); N];
    widths[0] = Constraint::Length(6);
    Table::new(rows, widths)
        .header(create_row(header.map(str::to_uppercase)).bold())
        .block(Block::bordered().title(title))
}

fn create_row(cells: impl IntoIterator<Item = String>) -> Row<'static> {
    Row::new(cells.into_iter().map(|cell| Line::from(cell).right_aligned()))
}
