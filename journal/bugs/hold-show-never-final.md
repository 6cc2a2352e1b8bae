# `hold show` never gave a final answer for a rejected or cancelled hold

**Found by** a model tester of the clients.

**How it showed.** It exited with 4, also after the cancel that it advised.

**Cause.** It took every id without a hold for one without an outcome.

**Fix.** It then looks the id up, and exits with 1 if the payer has an outcome for it. Looking it up first would save the second read of the
hold, but could make an open hold depend on the archive.

**Cost.** One or two more reads if there is no hold.

**Test.** `the_command_line_ends_holds_and_bad_input_names_its_field`.
