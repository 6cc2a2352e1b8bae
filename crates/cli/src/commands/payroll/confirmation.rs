//! The questions that stand in for `--expected-total` and a last line break on a terminal.

use std::io::{self, IsTerminal, Write};
use std::thread;

use anyhow::Context as _;
use bursa_payroll::{PayrollFile, Problem, check_last_payee};
use bursa_protocol::AccountId;
use tokio::sync::oneshot;

use super::interrupts::Interrupts;
use crate::context::Context;

/// What an action does with a file that may be incomplete.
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
        let total = context.format_amount(file.compute_total());
        let question = format!(
            "The file stores {} rows to pay, with a total of {total}. Type yes to confirm both",
            file.rows.len()
        );
        self.ask_question(problem, &question).await
    }

    /// Returns the problem of a last payee that neither the ledger nor the user has confirmed.
    pub async fn confirm_last_payee(
        self,
        context: &Context,
        payer: AccountId,
        file: &PayrollFile,
    ) -> anyhow::Result<Option<Problem>> {
        if matches!(self, Self::NotRequired) {
            return Ok(None);
        }
        let Some(problem) = check_last_payee(&context.client, payer, file).await else {
            return Ok(None);
        };
        let is_confirmed = self.ask_question(&problem, "Type yes if that payee is right").await?;
        Ok((!is_confirmed).then_some(problem))
    }

    async fn ask_question(self, problem: &Problem, question: &str) -> anyhow::Result<bool> {
        match self {
            Self::NotRequired => return Ok(true),
            Self::Interactive if io::stdin().is_terminal() && io::stderr().is_terminal() => {}
            Self::Interactive | Self::Refused => return Ok(false),
        }
        let mut interrupts = Interrupts::install_handlers()?;
        write!(io::stderr(), "{problem}\n{question}: ")?;
        // The runtime would wait for a blocking task at exit, and so for a line after Ctrl-C.
        let (sender, receiver) = oneshot::channel();
        thread::spawn(|| sender.send(io::stdin().lines().next()));
        let line = interrupts.run_until_signal(receiver).await.context("interrupted")??;
        let answer = line.transpose().context("cannot read the confirmation")?;
        Ok(answer.is_some_and(|answer| answer.trim().eq_ignore_ascii_case("yes")))
    }
}
