//! Submitting one transfer and reporting its result, for `transfer`, `transaction`, `refund`, `mint` and `burn`.

use anyhow::ensure;
use bursa_client::create_transfer_id;
use bursa_protocol::{
    AccountId, Amount, DetailedTransfer, Transfer, TransferId, TransferResult, Wait,
    format_account, get_asset, get_issuer_account, is_system_account,
};
use serde_json::{Value, json};

use crate::account_argument::AccountArgument;
use crate::context::{ClientOptions, Context, print_line};
use crate::details::MemoArguments;
use crate::exit::Exit;

#[derive(clap::Args)]
pub struct Submission {
    /// The amount in major units, such as 12.50
    #[arg(long, allow_negative_numbers = true)]
    pub amount: String,
    #[command(flatten)]
    pub options: SubmissionOptions,
}

#[derive(clap::Args)]
pub struct SubmissionOptions {
    /// The highest congestion fee to pay, in major units
    #[arg(long, value_name = "AMOUNT", default_value = "0")]
    max_fee: String,
    /// The transfer's id. Repeating a command with the same id never pays twice [default: new]
    #[arg(long, value_name = "UUID")]
    id: Option<TransferId>,
    /// The stage to wait for
    #[arg(long, default_value = "credited", value_parser = ["saved", "credited"])]
    wait: String,
    #[command(flatten)]
    memo: MemoArguments,
    #[command(flatten)]
    pub client: ClientOptions,
}

impl Submission {
    pub async fn submit_transfer(
        self,
        from: AccountArgument,
        to: AccountArgument,
    ) -> anyhow::Result<Exit> {
        self.submit_detailed(from, to, |transfer| transfer).await
    }

    pub async fn submit_detailed(
        self,
        from: AccountArgument,
        to: AccountArgument,
        add_details: impl FnOnce(DetailedTransfer) -> DetailedTransfer,
    ) -> anyhow::Result<Exit> {
        let mut context = self.options.client.connect().await?;
        let client = context.client.clone();
        let (from, to) = tokio::try_join!(context.select_account(&from), to.resolve_id(&client))?;
        self.send(&context, (from, to), add_details).await
    }

    /// Mints or burns. `get_parties` takes `account` and the issuer of its asset, and returns the
    /// payer and the payee.
    pub async fn submit_with_issuer(
        self,
        account: AccountArgument,
        get_parties: fn(AccountId, AccountId) -> (AccountId, AccountId),
    ) -> anyhow::Result<Exit> {
        let mut context = self.options.client.connect().await?;
        let account = context.select_account(&account).await?;
        let parties = get_parties(account, get_issuer_account(get_asset(account)));
        self.send(&context, parties, |transfer| transfer).await
    }

    async fn send(
        &self,
        context: &Context,
        (from, to): (AccountId, AccountId),
        add_details: impl FnOnce(DetailedTransfer) -> DetailedTransfer,
    ) -> anyhow::Result<Exit> {
        let amount = parse_positive_amount(context, "--amount", &self.amount)?;
        let create_transfer =
            |id, max_fee| add_details(Transfer { id, from, to, amount, max_fee }.into());
        self.options.send_transfer(context, create_transfer).await
    }
}

impl SubmissionOptions {
    /// `create_transfer` takes the id and `max_fee`.
    pub async fn send_transfer(
        &self,
        context: &Context,
        create_transfer: impl FnOnce(TransferId, Amount) -> DetailedTransfer,
    ) -> anyhow::Result<Exit> {
        let max_fee = context.parse_amount("--max-fee", &self.max_fee)?;
        let transfer = create_transfer(self.id.unwrap_or_else(create_transfer_id), max_fee)
            .with_memo(self.memo.into());
        let Transfer { id, from, .. } = transfer.transfer;
        // If the process dies from here on, the id is the only way to learn the outcome.
        let mut announcement = format!("id {id}");
        // The command line of a mint does not show its payer.
        if is_system_account(from) {
            announcement += &format!(
                "\nTo settle an unknown outcome: {} --as-payer",
                format_cancel_command(from, id)
            );
        }
        match context.is_json {
            true => eprintln!("{announcement}"),
            false => print_line(&announcement)?,
        }
        let wait = if self.wait == "saved" { Wait::Saved } else { Wait::Credited };
        let results = context.client.transfer_detailed(vec![transfer], wait).await?;
        report_result(context, from, id, &results[0])
    }
}

pub fn parse_positive_amount(context: &Context, flag: &str, text: &str) -> anyhow::Result<Amount> {
    let amount = context.parse_amount(flag, text)?;
    ensure!(amount > 0, "{flag} {text:?} must be greater than zero");
    Ok(amount)
}

pub fn report_result(
    context: &Context,
    from: AccountId,
    id: TransferId,
    result: &TransferResult,
) -> anyhow::Result<Exit> {
    let advice = match result {
        TransferResult::RetryLater { .. } => format!("\nRepeat the command with --id {id}"),
        TransferResult::Unknown { .. } => {
            format!(
                "\nRepeat the command with --id {id}, or run: {} --as-payer",
                format_cancel_command(from, id)
            )
        }
        _ => String::new(),
    };
    context.print_result(&create_result_json(id, result), || {
        format_result(context, result) + &advice
    })?;
    Ok(Exit::from_result(result))
}

pub fn format_cancel_command(from: AccountId, id: TransferId) -> String {
    format!("bursa cancel {} {id}", format_account(from))
}

pub fn format_result(context: &Context, result: &TransferResult) -> String {
    let mut details = Vec::from_iter(result.get_reason_name().map(String::from));
    match *result {
        TransferResult::Saved { fee, replayed, .. }
        | TransferResult::Credited { fee, replayed, .. } => {
            details.push(format!("fee {}", context.format_amount(fee)));
            details.extend(replayed.then(|| "replayed".into()));
        }
        TransferResult::Rejected { replayed, .. } => {
            details.extend(replayed.then(|| "replayed".into()));
        }
        TransferResult::RetryLater { current_fee, retry_after_ms, .. } => {
            details.push(format!("current fee {}", context.format_amount(current_fee)));
            details.push(format!("retry after {retry_after_ms} ms"));
        }
        TransferResult::Unknown { .. } => {}
    }
    format!("{} ({})", result.get_status_name(), details.join(", "))
}

pub fn create_result_json(id: TransferId, result: &TransferResult) -> Value {
    let mut value = match *result {
        TransferResult::Saved { fee, sequence, replayed }
        | TransferResult::Credited { fee, sequence: Some(sequence), replayed } => {
            json!({"fee": fee.to_string(), "sequence": sequence, "replayed": replayed})
        }
        TransferResult::Credited { fee, sequence: None, replayed } => {
            json!({"fee": fee.to_string(), "replayed": replayed})
        }
        TransferResult::Rejected { replayed, .. } => json!({"replayed": replayed}),
        TransferResult::RetryLater { current_fee, retry_after_ms, .. } => {
            json!({"current_fee": current_fee.to_string(), "retry_after_ms": retry_after_ms})
        }
        TransferResult::Unknown { .. } => json!({}),
    };
    value["id"] = json!(id);
    value["status"] = json!(result.get_status_name());
    if let Some(reason) = result.get_reason_name() {
        value["reason"] = json!(reason);
    }
    value
}
