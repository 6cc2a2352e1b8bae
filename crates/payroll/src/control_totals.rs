//! Checks the rows that have an amount but no payee against the sums of the payments.

use bursa_client::Currency;
use bursa_protocol::Amount;

use crate::Problem;

/// A total row must hold the sum of all payments, of those above it, or of those since the previous
/// total row. Once a file has a total row, every payment must be part of one.
#[derive(Default)]
pub struct ControlTotals {
    sum: u128,
    /// The payments since the last total row.
    section: Section,
    last_total_line: Option<u64>,
    /// The total rows that can only be the sum of the whole file, with their lines.
    unmatched_totals: Vec<(u64, Amount)>,
    /// The greatest amount among the total rows that claim to cover the whole file.
    grand_total: Option<Amount>,
}

#[derive(Default)]
struct Section {
    sum: u128,
    row_count: usize,
}

impl ControlTotals {
    pub fn add_payment(&mut self, amount: Amount) {
        self.sum += u128::from(amount);
        self.section.sum += u128::from(amount);
        self.section.row_count += 1;
    }

    /// Whether `amount` may just as well be a payment that equals the only one before it.
    pub fn repeats_single_payment(&self, amount: Amount) -> bool {
        self.section.row_count == 1 && self.section.sum == amount.into()
    }

    pub fn add_total(&mut self, line: u64, amount: Amount) {
        let section = std::mem::take(&mut self.section);
        if ![self.sum, section.sum].contains(&amount.into()) {
            self.unmatched_totals.push((line, amount));
        }
        self.last_total_line = Some(line);
    }

    pub fn add_grand_total(&mut self, amount: Amount) {
        self.grand_total = self.grand_total.max(Some(amount));
    }

    /// Whether a row shows that no payment is missing. A subtotal does not, since the file may be
    /// cut off after it.
    pub fn has_grand_total(&self) -> bool {
        self.grand_total.map(u128::from) == Some(self.sum)
    }

    pub fn find_problems(&self, currency: Currency) -> Vec<Problem> {
        let sum = currency.format_amount(self.sum);
        let create_problem = |&(line, amount): &(u64, Amount)| {
            let message = format!(
                "the row has no account or external_id, so it must be a total, but it has {} and \
                 the payments sum to {sum}",
                currency.format_amount(amount)
            );
            (self.sum != amount.into()).then(|| Problem::for_line(line, message))
        };
        if !self.unmatched_totals.is_empty() || self.section.row_count == 0 {
            return self.unmatched_totals.iter().filter_map(create_problem).collect();
        }
        let message = format!("the total omits the payments below it; all of them sum to {sum}");
        Vec::from_iter(self.last_total_line.map(|line| Problem::for_line(line, message)))
    }
}
