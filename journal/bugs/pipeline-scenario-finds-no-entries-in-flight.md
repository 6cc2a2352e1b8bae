# The pipeline scenario could not set up its fault

- **Found by:** CI, in `promises_hold_when_leaders_fail_with_several_entries_in_flight`, at a load average of about 300.
- **Showed as:** "no leader had several entries in flight", after two of 15 faults. The first had taken 114 s to set up.
- **Cause:** The scenario pauses a leader's followers, and needs two entries in flight. If the first is a barrier, such as the seal of a 100 ms block, none follows it. A slower machine has longer entries, more of which are barriers, and takes longer to recover from each pause. The search had 120 s for all its pauses. On 8 shared cores, 15 of 22 pauses succeeded, and on one core 15 of 39. Every miss that was read showed exactly one entry.
- **Fix:** The bound is 100 pauses, and each recovery keeps its own timeout.
- **Limit:** A machine on which every commit takes longer than a block never has two entries in flight, and still fails the scenario. The failure itself was not repeated.
