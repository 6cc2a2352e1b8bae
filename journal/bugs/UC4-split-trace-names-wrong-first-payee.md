# UC4. After a recovery and a resend, a split's trace named the wrong first payee

- **Found by:** a model tester of the core, on real nodes.
- **Showed as:** A recovery lost a split's first, local leg, and a resend paid it. From then on, the trace's `to` and `destination_shard`
  were those of the second leg. `legs` was right.
- **Cause:** `get_transfer_status` took the id's first event in the history, which was the first restored leg.
- **Fix:** It takes the event of the lowest leg that the history has. While the first leg is lost, nothing knows its payee, so an
  `incomplete` split shows the first that was restored.
- **Options:** Taking `legs[0]` in the client's trace would have left the same mistake in every other lookup of the id.
- **Risks:** It changes only a read. `resend` and the check of retained histories use that event to recognize a split, and then read every leg.
- **Cost:** None.
- **Test:** `the_status_of_a_split_has_its_first_leg_although_a_resend_paid_it_last`.
