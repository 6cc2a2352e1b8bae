# N49. `set-archive` accepted a store that took no upload

- **Found by:** a model tester of the operator's tools.
- **Showed as:** Exit code 0 with a server that lacks `If-None-Match`, and nothing was archived.
- **Cause:** The probe overwrote an object, while an upload creates one conditionally.
- **Fix:** Every node creates, reads and lists an object with the functions that uploads use.
- **Cost:** A few requests per node.
- **Test:** `set_archive_refuses_a_store_without_conditional_uploads_or_listings`.
