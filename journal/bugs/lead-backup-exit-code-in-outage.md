# `backup create` exited with 2 while its store was down

- **Found by:** a model tester, by reading the code.
- **Showed as:** An outage looked like a usage error, which a script does not retry.
- **Cause:** The command's own requests to the store had no exit code of their own.
- **Fix:** `create`, `list` and `verify` exit with 3.
- **Cost:** None.
- **Test:** `a_backup_command_exits_with_3_while_its_store_is_down`.
