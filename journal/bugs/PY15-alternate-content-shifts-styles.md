# A struck row was paid if the styles had alternate content

- **Found by:** a model tester of 0.4.0.
- **Showed as:** A font in `mc:AlternateContent` made a struck row read as plain.
- **Cause:** Both branches were counted, which shifted every later font and style index.
- **Fix:** The styles are read once per branch, and a style has the defects of both readings. Branches with different numbers of cell styles, and alternate texts, are refused.
- **Cost:** Such a styles part is parsed twice.
- **Test:** `alternate_content_neither_shifts_nor_hides_a_style`.
