# AN9, CT3. A refusal was reported as a timeout

- **Found by:** model testers of the upgrade and of the clients.
- **Showed as:** Before `finalize-upgrade`, a batch with one new field was partly paid, and the rest was `unknown` with `timeout`. So was the rest of a long list after one invalid row, at every resend.
- **Cause:** The version was checked for each shard's part, after the others were sent. All three clients left a refused part with the result that stands for no answer.
- **Fix:** The version is checked for the whole list first. A refusal that follows a possible effect has the reason `refused`, and Python and TypeScript add the node's error as `detail`.
- **Cost:** Until the upgrade is finalized, a list is copied once more. Three tests that expected `timeout` for a refusal now expect `refused`.
- **Tests:** `a_list_is_refused_whole_if_one_transfer_needs_a_later_cluster_version`, and `test_a_refusal_of_a_later_request_is_the_reason_of_its_rows` in the clients' shared suite.
