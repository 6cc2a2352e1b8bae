# `"850,500"` paid a thousand times its amount

- **Found by:** a model tester of 0.4.0.
- **Showed as:** With three decimals, a comma-separated file with quoted decimal commas paid 850500.000.
- **Cause:** The delimiter counted as proof of a decimal point, so the check for ambiguity never ran.
- **Fix:** A comma before three digits is ambiguous in every asset. With four or more decimals a point is too, unless `--expected-total` confirms it. With three, `850.500` is the asset's own format and is read as that.
- **Cost:** Such files need `--decimal-separator`.
- **Test:** `a_comma_before_three_digits_is_ambiguous_in_every_asset`, `a_point_before_three_of_eight_decimals_needs_the_expected_total`.
