# D2. A search by payee called a credited transfer in progress

- **Found by:** a model tester of the interfaces of 0.2.0.
- **Showed as:** It read "may still be in progress".
- **Cause:** No index leads from a payee to a transfer.
- **Fix:** The page searches the payee's newest 20,000 lines, and says how far it looked. See [dashboard.md](../dashboard.md).
- **Test:** `test_finds_accounts_and_transfers`.
