# External ids with padding on both sides slow payroll down (open)

- **Found by:** a model tester of the fixes for padded external ids.
- **Showed as:** `payroll status` took 22 to 25 s for 50,000 ids centered in 50 columns, and 1 s before those fixes, on a busy machine. Padding on one side took 2.6 to 4.6 s. No result was wrong.
- **Cause:** Payroll looks up every partial trim of a cell, to refuse one that could name two accounts. That is the product of the two paddings' lengths.
- **Fix:** None. Fewer lookups would bring back a payment to the wrong account, which is worse.
- **Test:** None, since only its speed is affected.
