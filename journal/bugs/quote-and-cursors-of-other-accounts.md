# A quote across assets, and cursors of other accounts, were accepted

- **Found by** model testers.
- **Symptom.** `quote` gave a fee for a transfer that could only be rejected. The cursor of one account's holds or payroll rows silently skipped items of another's.
- **Cause.** The quote used only the payee's shard. Those cursors were bare positions.
- **Fix.** The quote compares the assets. The cursors have a checksum of their account and payroll.
- **Cost.** From cluster version 9, the `next_cursor` of holds is no UUID, and that of rows no number. Bare positions are still accepted, because cursors do not expire.
- **Test.** `python/tests/test_foreign_arguments.py`.
