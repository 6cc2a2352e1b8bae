# E5. An export claimed a period that it lacked

Found by a model tester of the clients.

**Symptom.** With one clock 15 s ahead, 4 of 6 payments were in neither of two consecutive exports.

**Cause.** `to` was the latest clock, and a shard that had not reached it was cut at its current event instead.

**Fix.** Every shard is cut at `to`. If some do not reach the latest clock within 5 s, `to` is the earliest clock, with a warning.

**Options.** Refusing would prevent every export of the present until a jump of a clock has passed.

**Cost.** Such an export leaves out the events with later times. Each export asks every shard once more.

**Test.** `an_open_period_ends_at_a_time_that_every_shard_has_reached` in `export/cut.rs`.
