# A second move made a retired store usable under its first URL

- **Found by:** a model tester of the [retirement of a store](recovery-reverts-map-changes.md), on real nodes.
- **Showed as:** The store got another URL, and the archive then moved. A recovery reverted both, and the nodes evicted history to the former store while `healthy`.
- **Cause:** A node refused the marker only if its `From:` was the node's URL, and the second move overwrote that line.
- **Fix:** A node refuses it unless its `To:` is the node's URL.
- **Cost:** None.
- **Test:** `a_retired_store_is_refused_under_every_url_but_the_next`. With `From:` compared again, it fails because the first URL is usable after the second move.
