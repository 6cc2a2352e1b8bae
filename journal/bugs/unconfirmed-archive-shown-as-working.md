# `status` showed the archive as `working` while no node could upload

- **Found by:** a model tester of the operator's tools, as the remainder of [the loss of one zone](trust-anchors-in-one-zone.md).
- **Showed as:** With both trust anchors down, restarted nodes uploaded and evicted nothing, and reported no error and no days of disk left.
- **Cause:** The sharing check reported a denial, but not the absence of any reply.
- **Fix:** A node that is unconfirmed 10 s after it wrote its object reports an archive error.
- **Options:** An error from the start would make every restart `degraded` for a second or two.
- **Cost:** A cluster of one node that has added a second also reports the error until that node runs.
- **What remains:** The stall itself, which ends when an anchor returns or is removed.
- **Test:** `status_shows_that_nothing_is_uploaded_while_both_trust_anchors_are_down`, and `known_issue_nothing_is_uploaded_while_both_trust_anchors_are_down` for the stall.
