# N51. One late resend delayed other connections by 4 s

- **Found by:** a model tester of the storage.
- **Showed as:** While the archive hung, new batches that the gateway had merged with an old one took 4 s.
- **Cause:** The leader held a request until all its ids were answered.
- **Fix:** Once only archived ids are left, the others wait 250 ms. The archived ones are then `unknown`, and the client resends them by themselves, with the whole timeout. Releasing the others at once was rejected, since it would reorder a batch even with a fast archive.
- **Cost:** Merged batches still wait 250 to 350 ms. With a slow archive, a mixed batch repeats its archive reads once.
- **Test:** `a_new_transfer_does_not_wait_for_an_archived_id_of_the_same_request`.
  Expected to fail: `known_issue_an_archived_id_delays_a_new_transfer_of_the_same_request`.
