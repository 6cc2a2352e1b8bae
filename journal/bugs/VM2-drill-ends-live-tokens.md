# VM2. A drill that had replaced a voter ended live tokens

- **Found by:** a model tester of the [attempt at UM2](UM2-majority-ignores-recovered-revocation.md#the-merge-that-was-undone), on real nodes. No release had it.
- **Showed as:** A drill rehearsed the loss of two voters of shard 0, and rotated the admin token. After its clone had arrived, only the drill's admin token was valid, even after a later refusal, in 3 of 3 runs.
- **Cause:** The proof of a drill took the possible origins of the recovery from the drill's own placement. A node that the drill had assigned later passed for one.
- **Fix:** The merge is undone.
- **Cost:** UM2 is open again.
- **Test:** None of its own, since the merge no longer exists.
