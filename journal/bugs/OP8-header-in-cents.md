# A file in cents was paid in major units (OP8)

- **Found by:** a model tester of 0.5.0, on real nodes.
- **Showed as:** With a total row and the header `amountInCents` or `Amount (cent)`, or the note `Unit: cents`, 2500 paid 2,500.00.
- **Cause:** The check knew five words, and only after `in` or `currency`.
- **Fix:** It strips `in` from a joined header, knows the singulars and `000s`, and refuses an unambiguous unit anywhere in a note.
- **What remains:** A list of words cannot be complete. `--expected-total`, which is in major units, catches any other label.
- **Test:** `a_header_or_a_note_that_names_another_unit_is_refused`.
