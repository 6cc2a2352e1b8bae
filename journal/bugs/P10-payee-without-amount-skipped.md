# P10: rows that name a payee and lack an amount were skipped

**Found by.** A model tester of payroll.

**How it showed.** `#N/A,#N/A,bob,#N/A`, `#REF!,,bob,` and `Bob Ray,,Bob Ray,` were listed as headings, with exit code 0.

**Cause.** A failed account cell hid the external id, a failed reference counted as blank, and a payee with a space counted as
prose.

**Fix.** Each is refused.

**Cost.** A heading that repeats its text in the reference and external id columns must be deleted.

**Test.** `a_row_that_could_be_a_payment_is_never_skipped`.
