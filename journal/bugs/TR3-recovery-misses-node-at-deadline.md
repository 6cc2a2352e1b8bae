# `recover-shard` omitted a node that returned in the last seconds of `--timeout`

- **Found by:** a model tester of the recovery fixes, on real nodes.
- **Showed as:** While one node hung, the newest replica returned after 10 of 14 s. The command recovered from an old copy, and lost two credited payments.
- **Cause:** The deadline was checked after a survey, in which the hung node had made the other's failure up to 5 s old.
- **Fix:** The last survey starts after the deadline.
- **Cost:** One more survey if a node outside `--lost-nodes` stays down: about 7 s if a node hangs.
- **Test:** `a_node_that_returns_during_the_survey_at_the_deadline_is_reached`. With the deadline checked after the survey again, it fails because the returned node counts as failed.
