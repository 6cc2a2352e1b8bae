# A zeroed block paid one row another's amount

- **Found by:** a model tester of 0.4.0.
- **Showed as:** 4 KiB of zero bytes from one `name` cell to a later one joined two rows, and dropped those between them.
- **Cause:** Control characters were refused only in the used columns.
- **Fix:** A text file is refused if it has, anywhere, a control character that no program writes as a separator, or a sector's length of undecodable bytes.
- **Cost:** Three more scans of the text, not measured.
- **Test:** `a_block_of_binary_data_is_refused_in_an_ignored_column`.
