# On a slow machine, the promise check never read the end of the events

- **Found by:** repeated test runs, once in five, at a load average of about 350. The product was not at fault, and no promise was violated.
- **Showed as:** `promises_hold_while_history_is_damaged_or_unreachable` failed with `read: end of events  NOT EXERCISED`, although the load had continued for two more minutes.
- **Cause:** That case needs an empty page, so a shard must add no event between two reads. Under a steady load, a slow reader never sees that, however long it tries.
- **Fix:** If only that case is missing after the first of those two minutes, the other clients stop. The faults, their load, the time limit and the required cases are unchanged.
- **Shown by:** a reader that sleeps for 0.7 s before each page. Without the fix, the case was missing for both minutes, and occurred only by chance while the load ended. With it, the load ended 7 s after the others had stopped.
- **Cost:** In such a run, the empty page may race with no write. It must still cover every confirmed event.
