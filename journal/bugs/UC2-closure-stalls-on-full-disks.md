# UC2. On full disks, a closure neither completed nor reported `blocked_by`

- **Found by:** a model tester of the core, on real nodes.
- **Showed as:** A closing account's hold expired while the disks were below the reserve. The closure stayed `closing`, with a balance and
  nothing to wait for, until space returned.
- **Causes:** A full shard planned no sweeps. And a full shard grants no window, so a sweep to it stalled too, even from a healthy shard,
  once transfers had used up the pair's window or if the pair had no base window.
- **Fix:** Sweeps are written from the reserve, like the expiries and credits that fund them. A source whose sweep finds no window sends that
  destination a page of closures at each seal, usually an empty one. A full destination grants one receipt per page, and the source keeps
  one receipt of window for a waiting sweep until the next seal.
- **Options:** A `blocked_by` of `disk_full` would be a new value on the wire and for generated clients, and the source does not know that its
  destination is full. A count of sweeps in `Demand` would need a new peer protocol; a node without this fix answers the page as before.
  A sweep without window would break the budget behind the delay bound. A small grant to every source would let a flood use up the reserve.
- **Risks:**
  - *Using up the reserve.* A full shard starts no closure, and each has one sweep, plus at most one per credit or ended hold. A full
    destination takes one receipt per page, and pages stop when the closure is confirmed and its sweep is saved.
  - *Paying twice.* A sweep is planned and guarded as before. Only the test of the disk is gone.
  - *Starving transfers.* The kept receipt is released at the seal, before the auction, so sweeps take half of the window, rounded up. With a quota of 1, a model tester saw waiting sweeps take all of it: no transfer passed for 4 s, against 29 before.
- **Cost:** A page and a report per block, on a pair with a waiting sweep. With no window left, a full destination takes one sweep per
  source and block. A transfer may use the receipt that is granted for the page of an ordinary closure.
- **Tests:** `a_closure_completes_on_full_disks`, and for the bound, `a_full_destination_grants_window_for_sweeps_and_not_for_a_flood`.
