# VR1: a restored sweep left a lost payment unpayable

**Found by** a model tester. A customer paid a shop on her shard, was refunded, and closed her account with a sweep to another shard. A recovery lost all
three and restored the sweep. `resend` withheld the payment and the refund on every run.

**Cause.** A loan was bounded by the payer's paid debits among the listed rows. A sweep is no row, and neither is a transfer whose answer was `unknown`.

**Fix.** When nothing else can be paid, the command reads each such payer's statement backward to the shard's last intact event, and adds the debits that the list
lacks to that bound (`backup/src/resend/unlisted_debits.rs`). The other bound stays: a loan never exceeds the later unpaid credits of the list, which repay it.

**Cost.** One statement read for each unfunded payer that an unpaid row credits. No format changes. An unlisted debit has no position in the list, so it counts as
later than every row, and if the last intact event is unknown, the whole statement counts. A row whose funding is missing from the list may therefore borrow.
The debt remains only if the listed repayment is unpayable too.

**A second recovery** before the resend hid the debits that the first had restored, since they precede the last intact event. On a shard with several recoveries, the whole statement now counts.

**Test.** `resend::unlisted_debits::a_lost_row_borrows_only_what_an_unlisted_debit_since_the_loss_took_and_the_list_repays`. `resend::second_losses` covers the second recovery, a debit below
the shortfall, which lends nothing, and a repayment that cannot be paid, which leaves the debt until a later command pays it.
