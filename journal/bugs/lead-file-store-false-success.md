# A directory store reported a write that it had not made

- **Found by:** a model, whose test had put a regular file at `completions`.
- **Showed as:** The store answered `AlreadyExists`, which the records of moves, owners and the marker take for success.
- **Cause:** `mkdir` fails with the same error as the link of an existing object. So does that link if a directory or a dangling symbolic link has the name.
- **Fix:** Each of those is an error that names the path.
- **Cost:** Two `stat` calls per write.
- **Test:** `a_path_of_another_type_is_not_taken_for_an_existing_object`.
