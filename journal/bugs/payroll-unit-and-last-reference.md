# Amounts in another unit, and a cut reference

- **Found by:** a model tester of 0.5.0, as leads.
- **Showed as:** A note `in yen`, or an amount column named `AmountJPY` or `Amount (cents)`, passed the currency check. With `--allow-repeated-payee`, a file that was cut inside its last reference was paid, and no guard would keep the whole file from paying that row again.
- **Cause:** The check knew codes and symbols as whole words only, and no units. A cut reference gives another transfer id.
- **Fix:** The amount's header, and the two words after `in` or `currency` in a note, are also compared with the English names of 16 currencies, and with `cents`, `pence`, `minor`, `thousands` and `millions`. A header's word is also read without `amount`, `pay` and the like. With that flag, a reference that ends the file needs a line break.
- **Cost:** A note such as `Staff in Sterling office` needs `--skip-line`. Other languages' names are not known.
- **Tests:** `a_header_or_a_note_that_names_another_unit_is_refused` and `a_row_is_not_paid_under_both_its_cut_and_its_whole_reference`.
