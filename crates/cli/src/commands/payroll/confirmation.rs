//! The question that stands in for `--expected-total` on a terminal.

use std::io::{self, IsTerminal, Write};
use std::thread;

use anyhow::Context as _;
use bursa_payroll::{PayrollFile, Problem};
use tokio::sync::oneshot;

use super::interrupts::Interrupts;
use crate::context::Context;

/// What an action does with a file that needs an expected total, and has none.
#[derive(Clone, Copy)]
pub enum Confirmation {
    NotRequired,
    Refused,
    /// Refused unless standard input and standard error are terminals.
    Interactive,
}

impl Confirmation {
    /// Returns whether `file` may be used despite `problem`.
    pub async fn confirm_file(
        self,
        context: &Context,
        file: &PayrollFile,
        problem: &Problem,
    ) -> anyhow::Result<bool> {
        match self {
            Self::NotRequired => return Ok(true),
            Self::Interactive if io::stdin().is_terminal() && io::stderr().is_terminal() => {}
            Self::Interactive | Self::Refused => return Ok(false),
        }
        let mut interrupts = Interrupts::install_handlers()?;
        write!(
            io::stderr(),
            "{problem}\nThe file stores {} rows to pay, with a total of {}. Type yes to confirm both: ",
            file.rows.len(),
            context.format_amount(file.compute_total())
        )?;
        // The runtime would wait for a blocking task at exit, and so for a line after Ctrl-C.
        let (sender, receiver) = oneshot::channel();
        thread::spawn(|| sender.send(io::stdin().lines().next()));
        let line = interrupts.run_until_signal(receiver).await.context("interrupted")??;
        let answer = line.transpose().context("cannot read the confirmation")?;
        Ok(answer.is_some_and(|answer| answer.trim().eq_ignore_ascii_case("yes")))
    }
}
