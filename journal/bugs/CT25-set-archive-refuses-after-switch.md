# `set-archive` printed `refused:` after it had switched stores

- **Found by:** a model.
- **Showed as:** A node restarted during the last copy. The command exited with 1, as if the former store were still the archive.
- **Cause:** Every step reported a node's failure as a refusal, also after the commit.
- **Fix:** After a switch, such a failure says that the move is unfinished, and exits with 4.
- **Cost:** None.
- **Test:** `backup::s3::a_failure_after_the_switch_of_stores_is_no_refusal`.
