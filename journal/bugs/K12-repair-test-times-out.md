# K12. The test of page repair timed out now and then

- **Found by:** CI.
- **Showed as:** It waited in vain for exactly two repairs.
- **Cause:** A routine snapshot replaced the damaged one before the scrub. A scrub that overlapped a repair also reported the damage again.
- **Fix:** Both races were removed. See [test-scheduling.md](../test-scheduling.md).
- **Test:** `a_segment_that_is_damaged_on_every_node_is_repaired_page_by_page`, `a_scrub_that_overlaps_a_repair_does_not_report_the_damage_again`.
