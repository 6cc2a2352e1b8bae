//! Ctrl-C and `SIGTERM` during a run. The first asks it to stop, and the second stops it at once.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::signal::unix::{Signal, SignalKind, signal};

pub struct Interrupts {
    signals: [Signal; 2],
    pub is_stopping: Arc<AtomicBool>,
    has_second_signal: bool,
}

impl Interrupts {
    pub fn install_handlers() -> io::Result<Self> {
        let signals = [signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?];
        Ok(Self { signals, is_stopping: Arc::default(), has_second_signal: false })
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// Runs `step`, unless the run was or is interrupted.
    pub async fn run_until_signal<T>(&mut self, step: impl Future<Output = T>) -> Option<T> {
        if self.is_stopping() {
            return None;
        }
        tokio::select! {
            biased;
            _ = self.receive_signal() => None,
            output = step => Some(output),
        }
    }

    /// Runs `step` until a second signal. The first one calls `announce_stop`.
    pub async fn run_until_second_signal<T>(
        &mut self,
        step: impl Future<Output = T>,
        announce_stop: impl Fn(),
    ) -> Option<T> {
        let wait_for_second_signal = async {
            while !self.receive_signal().await {
                announce_stop();
            }
        };
        tokio::select! {
            biased;
            () = wait_for_second_signal => None,
            output = step => Some(output),
        }
    }

    /// Runs `cancel` after the first signal, and prints a notice unless it succeeds before the second.
    pub async fn run_cancel(&mut self, cancel: impl Future<Output = anyhow::Result<()>>) {
        let outcome = match self.has_second_signal {
            true => None,
            false => self.run_until_second_signal(cancel, || {}).await,
        };
        match outcome {
            Some(Ok(())) => return,
            Some(Err(error)) => print_notice(&format!("error: {error:#}")),
            None => {}
        }
        print_notice(
            "An earlier run of the batch may still be paying; `bursa payroll cancel` stops it.",
        );
    }

    /// Returns whether an earlier signal preceded it.
    async fn receive_signal(&mut self) -> bool {
        let [interrupts, terminations] = &mut self.signals;
        tokio::select! {
            _ = interrupts.recv() => {}
            _ = terminations.recv() => {}
        }
        self.has_second_signal = self.is_stopping.swap(true, Ordering::Relaxed);
        self.has_second_signal
    }
}

/// Unlike `eprintln!`, does not panic if Ctrl-C has also ended the reader of a pipeline.
pub fn print_notice(text: &str) {
    _ = writeln!(io::stderr(), "{text}");
}
