//! Who pays the congestion fee of a transaction.
//!
//! It has one fee, in the asset of its first cross-shard payment. Only a cross-shard record can carry
//! a fee, so the payers of those in that asset share it.

use bursa_protocol::{Amount, ShardId, have_same_asset};

use super::decide::Payment;

/// Returns the indexes of the payments that can carry the fee.
fn list_carriers(payments: &[Payment], shard: ShardId) -> impl Iterator<Item = usize> + Clone {
    let remote = (0..payments.len()).filter(move |&index| payments[index].destination != shard);
    let first = remote.clone().next().map_or(0, |index| payments[index].transfer.from);
    remote.filter(move |&index| have_same_asset(payments[index].transfer.from, first))
}

/// Returns the highest fee that the payers of the posted `payments` can afford.
pub fn get_fee_funds(payments: &[Payment], shard: ShardId) -> Amount {
    let (carriers, get_payer) =
        (list_carriers(payments, shard), |it: usize| payments[it].transfer.from);
    let is_first_of_payer = |&index: &usize| {
        carriers.clone().find(|&other| get_payer(other) == get_payer(index)) == Some(index)
    };
    let balances = carriers.clone().filter(is_first_of_payer).map(|it| payments[it].spare_balance);
    balances.fold(0, Amount::saturating_add)
}

/// Spreads `total_fee`, which [`get_fee_funds`] must cover. Each payment first takes the fee of its
/// destination, and then what the others' payers could not afford.
pub fn distribute_fee(
    payments: &mut [Payment],
    shard: ShardId,
    mut total_fee: Amount,
    get_destination_fee: impl Fn(ShardId) -> Amount,
) {
    if total_fee == 0 {
        return;
    }
    let carriers = Vec::from_iter(list_carriers(payments, shard));
    for is_first_pass in [true, false] {
        for &index in &carriers {
            let Payment { transfer, destination, spare_balance, .. } = payments[index];
            let fee_max = if is_first_pass { get_destination_fee(destination) } else { total_fee };
            let fee = fee_max.min(total_fee).min(spare_balance);
            (payments[index].fee, total_fee) = (payments[index].fee + fee, total_fee - fee);
            for payment in payments.iter_mut().filter(|it| it.transfer.from == transfer.from) {
                payment.spare_balance -= fee;
            }
        }
    }
    assert_eq!(total_fee, 0, "{payments:?} cannot fund their fee");
}
