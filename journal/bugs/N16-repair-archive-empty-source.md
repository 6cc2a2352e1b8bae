# N16. `repair-archive --all` exited with 0 although an object was missing

- **Found by:** a model tester of the operator's tools.
- **Showed as:** With a mistyped source it repaired nothing, and the old store was deleted.
- **Cause:** The listing of the source was taken as the set of required objects.
- **Fix:** An empty source was already refused, but any other wrong store still gave exit code 0, and so did repeating an interrupted `set-archive`. Both commands now end by having the nodes check their manifests against the archive.
- **Cost:** Both need a majority of every shard.
- **Test:** `no_command_exits_with_0_while_the_archive_lacks_an_object`.
