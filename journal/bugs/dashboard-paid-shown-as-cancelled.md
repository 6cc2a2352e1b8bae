# A search by payee showed a paid transfer as cancelled

**Found by** a model tester of the clients.

**How it showed.** After a cancel that named the payee had been refused, the dashboard showed only "Rejected: cancelled".

**Cause.** That cancel stores a rejection under the payee, and the search ended at the account's own outcome.

**Fix.** After a cancelled outcome it also searches the account's credits, and prefers one that it finds.

**Follow-up.** A credit beyond those pages was still shown as cancelled ([UL2](UL2-open-hold-and-old-credit-misreported.md)).

**Cost.** The search of a cancelled id reads the newest pages of the statement.

**Test.** `test_finds_accounts_and_transfers`.
