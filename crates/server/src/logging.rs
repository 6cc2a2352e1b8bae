//! Logs through a bounded queue, so that a standard error that nobody reads blocks no other thread.
//!
//! `tracing-appender` does not fit: when its queue is full at exit it prints to standard output,
//! which may be the same blocked pipe.

use std::io::{self, IsTerminal, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use crossbeam_channel::{Receiver, Sender};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

use crate::process::spawn_thread;
use crate::setup::LogFormat;

const LOG_FILTER_VARIABLE: &str = "BURSA_LOG";

/// Further lines are dropped and counted.
const QUEUED_LINES_MAX: usize = 8192;

/// How long an exiting process waits for standard error.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

pub struct LogQueue {
    messages: Sender<Message>,
    dropped_count: AtomicU64,
}

enum Message {
    Line(Vec<u8>),
    /// The sender is dropped once the earlier lines are written.
    Flush(#[expect(dead_code, reason = "held until dropped")] Sender<()>),
}

impl LogQueue {
    /// Installs the process's logger and panic hook.
    pub fn install(format: LogFormat) -> anyhow::Result<Arc<Self>> {
        let filter = EnvFilter::builder()
            .with_default_directive(LevelFilter::INFO.into())
            .with_env_var(LOG_FILTER_VARIABLE)
            .from_env()
            .with_context(|| format!("{LOG_FILTER_VARIABLE} is invalid"))?;
        let (messages, receiver) = crossbeam_channel::bounded(QUEUED_LINES_MAX);
        let queue = Arc::new(Self { messages, dropped_count: AtomicU64::new(0) });
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(Arc::clone(&queue))
            .with_ansi(io::stderr().is_terminal());
        match format {
            LogFormat::Text => builder.try_init(),
            LogFormat::Json => builder.json().flatten_event(true).try_init(),
        }
        .map_err(anyhow::Error::from_boxed)?;

        let writer = Arc::clone(&queue);
        spawn_thread("log", move || writer.write_lines(&receiver))?;
        Arc::clone(&queue).install_panic_hook();
        Ok(queue)
    }

    /// Waits until the queued lines are written, but gives up if standard error is blocked.
    pub fn flush_lines(&self) {
        let (sender, completion) = crossbeam_channel::bounded(0);
        if self.messages.send_timeout(Message::Flush(sender), FLUSH_TIMEOUT).is_ok() {
            // The writer signals completion by dropping `sender`.
            let _ = completion.recv_timeout(FLUSH_TIMEOUT);
        }
    }

    fn write_lines(&self, messages: &Receiver<Message>) {
        for message in messages {
            if let Message::Line(line) = message {
                // A failed write, as on a full disk, cannot be reported anywhere.
                let _ = io::stderr().write_all(&line);
            }
            if messages.is_empty()
                && let line_count @ 1.. = self.dropped_count.swap(0, Ordering::Relaxed)
            {
                tracing::warn!(line_count, "dropped log lines while standard error was blocked");
            }
        }
    }

    /// A node that has lost a thread would hold on to its leaderships without serving them.
    fn install_panic_hook(self: Arc<Self>) {
        std::panic::set_hook(Box::new(move |info| {
            let backtrace = std::backtrace::Backtrace::capture();
            let thread = std::thread::current();
            let report = format!("thread {} {info}\n{backtrace}\n", thread.name().unwrap_or("?"));
            self.push_line(report.into_bytes());
            self.flush_lines();
            std::process::abort();
        }));
    }

    pub fn push_line(&self, line: Vec<u8>) {
        if self.messages.try_send(Message::Line(line)).is_err() {
            self.dropped_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// The subscriber writes each event with one call.
impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
