# `resend` paid the rest of a cut amount

- **Found by** a model tester, as a lead from reading.
- **Showed as** a payment of 0.20 for a file that was cut inside 0.25, which uses up the id. A cut payee, reference or external id was accepted too.
- **Cause.** Nothing checked the end of a file.
- **Fix.** A last cell without a line break is refused if it can be the start of another value.
- **Cost.** Such a file needs the line break. An empty last cell of a transfer is accepted, as an export has one.
- **Test.** `a_file_that_may_be_cut_inside_its_last_cell_is_refused`.
