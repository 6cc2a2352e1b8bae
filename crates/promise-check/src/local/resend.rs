//! The documented procedure that pays again what a restore has lost.

use std::collections::{BTreeMap, HashSet};
use std::fmt::Write;
use std::fs;

use anyhow::Result;
use uuid::Uuid;

use super::injector::Injector;
use crate::cli::format_amount;
use crate::record::{AccountId, Amount, Call, ISSUER, Outcome, Transfer};
use crate::run::{send_until_final, settle_transfers, unfreeze_accounts};
use crate::session::Session;
use crate::workload::{HIGH_MAX_FEE, HOT_INDEX, generate_id};

const CHAIN_LENGTH: usize = 6;
const CHAIN_AMOUNT: Amount = 1000;
const VERIFY_BATCH_SIZE: usize = 4096;

impl Injector<'_, '_> {
    /// Ends the load with no outcome unknown, so that the session holds all that the cluster paid.
    pub fn complete_client_records(&mut self) -> Result<()> {
        self.pay_through_new_accounts()?;
        (self.stop_load)(self.session);
        settle_transfers(self.session, self.workload)
    }

    /// Each transfer of the chain needs an account and funds that the backup lacks.
    fn pay_through_new_accounts(&mut self) -> Result<()> {
        let mut from = self.workload.accounts[0][HOT_INDEX];
        for _ in 0..CHAIN_LENGTH {
            let (id, external_id) = (generate_id(), generate_id());
            let to = self.session.retry_until("an account", |s| s.create_account(external_id))?;
            let transfer = Transfer { id, from, to, amount: CHAIN_AMOUNT, max_fee: HIGH_MAX_FEE };
            self.session.retry_until("a credit", |session| {
                let outcomes = session.send_transfers(&[transfer], "credited");
                matches!(outcomes[0], Outcome::Credited(_)).then_some(())
            })?;
            from = to;
        }
        Ok(())
    }

    /// Runs `bursa resend` on the session's confirmed transfers, after those in the files `exports`.
    pub fn resend_transfers(&mut self, exports: &[&str]) -> Result<()> {
        let (transfers, accounts) = (list_confirmed(self.session), list_accounts(self.session));
        let settings = self.session.retry_until("the settings", Session::read_settings)?;
        let sent_path =
            self.write_file("sent.csv", format_transfers(&transfers, settings.currency_decimals)?)?;
        let accounts_path = self.write_file("accounts.csv", format_accounts(&accounts)?)?;
        let max_fee = format_amount(HIGH_MAX_FEE, settings.currency_decimals);
        let options = [&*sent_path, "--accounts", &accounts_path, "--max-fee", &max_fee];
        let arguments = [&["resend"], exports, &options].concat();

        // The first run withholds the transfers of payers that were frozen at the cut.
        let start = self.session.get_time();
        self.run_resend(&arguments)?;
        unfreeze_accounts(self.session, self.workload)?;
        let exit_code = self.run_resend(&arguments)?;

        let mut new_ids = BTreeMap::new();
        for (old_id, external_id) in accounts {
            let new_id =
                self.session.retry_until("an account", |s| s.create_account(external_id))?;
            new_ids.insert(old_id, new_id);
        }
        let get_new_id = |account| new_ids.get(&account).copied().unwrap_or(account);
        let mut transfers: Vec<_> = (transfers.into_iter())
            .map(|t| Transfer {
                from: get_new_id(t.from),
                to: get_new_id(t.to),
                max_fee: HIGH_MAX_FEE,
                ..t
            })
            .collect();
        let attempts =
            transfers.iter().map(|&transfer| Call::Send { transfer, outcome: Outcome::Unknown });
        self.session.record_calls(start, attempts);
        self.session
            .record_calls(start, [Call::Resend { transfers: transfers.clone(), exit_code }]);

        // A transfer that the command left out is now accepted without `replayed`.
        transfers.retain(|transfer| transfer.from != ISSUER && transfer.to != ISSUER);
        (transfers.chunks(VERIFY_BATCH_SIZE))
            .try_for_each(|batch| send_until_final(self.session, batch.to_vec()))
    }

    /// Repeats the command while its exit code asks for that, and returns the last one.
    fn run_resend(&mut self, arguments: &[&str]) -> Result<Option<i32>> {
        let cli = &self.cluster.cli;
        self.session.retry_until("a final exit code of `bursa resend`", |session| {
            let output = cli.run_command(arguments).ok()?;
            let text =
                String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
            let last_line = text.lines().last().unwrap_or_default();
            session.log_message(&format!("resend: {}: {last_line}", output.status));
            Some(output.status.code()).filter(|code| !matches!(code, Some(3 | 4)))
        })
    }

    fn write_file(&self, name: &str, text: String) -> Result<String> {
        let path = self.cluster.directory.join(name);
        fs::write(&path, text)?;
        Ok(path.display().to_string())
    }
}

/// Each transfer that was saved or credited, oldest first.
fn list_confirmed(session: &Session) -> Vec<Transfer> {
    let mut confirmed: Vec<_> = (session.operations.iter())
        .filter_map(|operation| match operation.call {
            Call::Send { transfer, outcome } => {
                outcome.acceptance().map(|_| (operation.end, transfer))
            }
            _ => None,
        })
        .collect();
    confirmed.sort_by_key(|&(end, _)| end);
    let mut keys = HashSet::new();
    confirmed.into_iter().map(|(_, transfer)| transfer).filter(|t| keys.insert(t.key())).collect()
}

fn list_accounts(session: &Session) -> BTreeMap<AccountId, Uuid> {
    let accounts = session.operations.iter().filter_map(|operation| match operation.call {
        Call::CreateAccount { external_id, account } => Some((account, external_id)),
        _ => None,
    });
    accounts.collect()
}

fn format_transfers(transfers: &[Transfer], currency_decimals: u32) -> Result<String> {
    let format_account =
        |id: AccountId| if id == ISSUER { "issuer".into() } else { id.to_string() };
    let mut text = String::from("id,from,to,amount\n");
    for &Transfer { id, from, to, amount, .. } in transfers {
        let (from, to) = (format_account(from), format_account(to));
        writeln!(text, "{id},{from},{to},{}", format_amount(amount, currency_decimals))?;
    }
    Ok(text)
}

fn format_accounts(accounts: &BTreeMap<AccountId, Uuid>) -> Result<String> {
    let mut text = String::from("external_id,account\n");
    for (account, external_id) in accounts {
        writeln!(text, "{external_id},{account}")?;
    }
    Ok(text)
}
