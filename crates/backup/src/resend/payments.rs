//! What each payer of a transfer or a transaction pays, and the funds that it needs for that.

use std::collections::BTreeMap;

use bursa_protocol::{AccountId, Amount, DetailedTransfer, Leg, Transfer, TransferStatus};

/// Returns the payments that `paid` lacks, in order, if each source pays as much as it may.
pub fn list_unpaid_payments(
    DetailedTransfer { transfer, details }: &DetailedTransfer,
    paid: &[Option<TransferStatus>],
) -> Vec<Transfer> {
    if details.legs.is_empty() {
        return vec![*transfer];
    }
    let paid =
        paid.iter().flatten().filter_map(|it| Some((it.event.details.leg?.index, it.event.record)));
    let mut unpaid_legs = details.legs.clone();
    for (index, record) in paid.clone() {
        if let Some(leg) = unpaid_legs.get_mut(usize::from(index)) {
            leg.amount = leg.amount.saturating_sub(record.amount);
        }
    }
    let mut payments = Vec::new();
    for (index, source) in details.list_sources(transfer.from) {
        let own =
            paid.clone().filter(|(other, record)| (*other, record.from) == (index, source.account));
        let amount_max =
            own.fold(source.max.unwrap_or(Amount::MAX), |max, it| max.saturating_sub(it.1.amount));
        let Leg { to, amount: unpaid_amount } = &mut unpaid_legs[usize::from(index)];
        let amount = amount_max.min(*unpaid_amount);
        *unpaid_amount -= amount;
        payments.extend((amount > 0).then_some(Transfer {
            from: source.account,
            to: *to,
            amount,
            ..*transfer
        }));
    }
    payments
}

/// Returns the balance that each payer needs before `payments`, of which the earlier may fund the later.
pub fn get_required_balances(payments: &[Transfer]) -> BTreeMap<AccountId, Amount> {
    let (mut required, mut received) = (BTreeMap::new(), BTreeMap::<AccountId, Amount>::new());
    for &Transfer { from, to, amount, .. } in payments {
        let (credit, total): (_, &mut Amount) =
            (received.entry(from).or_default(), required.entry(from).or_default());
        *total = total.saturating_add(amount.saturating_sub(*credit));
        *credit = credit.saturating_sub(amount);
        let credit = received.entry(to).or_default();
        *credit = credit.saturating_add(amount);
    }
    required
}

#[cfg(test)]
mod tests {
    use bursa_protocol::{PostingSource, TransactionPosting, TransferId};

    use super::*;

    #[test]
    fn a_payer_needs_only_what_the_earlier_postings_have_not_paid_it() {
        let sources = [(1, Some(0)), (2, Some(30)), (3, None)];
        let sources = sources.map(|(account, max)| PostingSource { account, max }).to_vec();
        let postings = [
            TransactionPosting { sources, to: 4, amount: 100 },
            TransactionPosting::new(4, 5, 110),
        ];
        let transaction = DetailedTransfer::from_postings(TransferId::nil(), &postings, 0).unwrap();
        let required = get_required_balances(&list_unpaid_payments(&transaction, &[]));
        assert_eq!(required, BTreeMap::from([(2, 30), (3, 70), (4, 10)]));
    }
}
