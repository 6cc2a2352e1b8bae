# A1. A batch that repeated a much-refunded id exhausted memory

Found by a model tester of the record of requests.

**Symptom.** 16,384 copies of a transfer with 600 refunds took over 2 GiB on each node.

**Cause.** The memory index listed each refund under its original's key, so every copy matched every refund.

**Fix.** The fix of N33 made the role of an id part of that key. The case then took 30 MiB.

**Cost.** None. A refund still reads every earlier refund of its original.

**Test.** `resends_of_a_much_refunded_id_take_linear_memory` in `storage/tests/storage/colliding_ids.rs`.
