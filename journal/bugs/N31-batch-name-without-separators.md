# N31: `202701` was not similar to `2027-01`

**Found by.** A model tester of the clients.

**How it showed.** A corrected file was paid again under the second name. So was `Jan’27` after `Jan'27`.

**Cause.** The normalized name keeps a separator between numbers, and dropped only ASCII punctuation.

**Fix.** The shard compares names in three ways: their letters and numbers, their characters without punctuation, and one as the
other without separators and with padded numbers. All use the stored fields, so they cover old records and concurrent runs.

**Options.** Dropping separators and zeros together makes `2027-01-11` similar to `2027-11-01`.

**Cost.** `1-11` is now similar to `11-1`, and `20270111` to `2027-11-01`. They need `--allow-similar-name`.

**Test.** `names_that_differ_only_in_punctuation_are_similar` in `crates/payroll/src/normalize.rs`, and
`a_name_without_its_separators_is_similar` in `crates/ledger/tests/ledger/payroll.rs`.
