# N12. A backup to an unmounted volume exited with 0

- **Found by:** a model tester of the operator's tools.
- **Showed as:** The manifest went to the local disk and the checkpoints to the volume.
- **Cause:** The marker showed only that some earlier command had reached the nodes' store.
- **Fix:** The command reads every checkpoint of this cut from its own view of the store before it writes the manifest. That was already so, but had no test.
- **Cost:** None.
- **Test:** `a_backup_fails_if_only_the_nodes_have_its_volume_mounted`.
