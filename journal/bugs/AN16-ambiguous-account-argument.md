# AN16. `--posting @card=42` debited the account `card`

- **Found by:** a model tester of the command line. Another noticed the comma.
- **Showed as:** With the external ids `card` and `card=42`, the command paid from the first and exited with 0.
- **Cause:** An external id may contain the separators `=` and `,`, and a group's name may contain `/@`. The parser took the first reading.
- **Fix:** The command looks up every other reading, and exits with 2 if one names an account. Account ids are never ambiguous.
- **Cost:** A list of sources with external ids needs more lookups, which may go to other shards.
- **Test:** `an_account_argument_with_two_readings_is_refused`.
