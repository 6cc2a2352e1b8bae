# Payroll paid `USD.50` as 50.00

- **Found by:** a model tester of the clients, on real nodes.
- **Showed as:** In a file with `USD1.75` and `USD.50`, the second row was paid as 50.00, with exit code 0.
- **Cause:** The point belonged to every label without a currency symbol, which suits only abbreviations such as `Rs.50`.
  The reverse held for symbols: `₹.500`, which some write for 500, was read as 0.50.
- **Fix:** An amount is refused if a point stands between its label and its only run of digits. The exceptions are dollar and pound signs, and the abbreviations that usually have a point.
- **Options:** Reading `USD.50` as 0.50 would underpay those who write `INR.500` for 500.
- **Risk:** No amount changes its value, so nothing is paid twice or differently. A file could be refused needlessly: `INR.1,250.50` and `USD. 50` have one reading, and are tested.
- **Cost:** A file with `€.50` must be edited.
- **Test:** `a_point_after_a_currency_is_refused_if_it_has_two_readings`.
