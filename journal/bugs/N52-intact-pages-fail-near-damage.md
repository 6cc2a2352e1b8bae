# N52. Reads of intact blocks failed near damage

- **Found by:** a model tester of the storage.
- **Showed as:** A page that needed only block 0 got 503 because block 3 was damaged.
- **Cause:** A query reads ahead, in windows of blocks and of segments, and failed with its window.
- **Fix:** After damage, a query repeats the window by halves and stops once it is complete. Only ending the visit early would not cover a truncated file, a missing object or a later segment's index.
- **Cost:** A read that does need the damage takes up to 12 more attempts per window. Damage that no query needs is left to the scrubber.
- **Test:** `damage_near_the_blocks_and_segments_of_a_page_does_not_fail_it`.
