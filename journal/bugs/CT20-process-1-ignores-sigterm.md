# As process 1, a starting node ignored SIGTERM

- **Found by:** a model.
- **Showed as:** In a container, a node without state or peers ran until SIGKILL. The relay never installs a handler, so it had the same fault.
- **Cause:** Linux discards a signal to process 1 that has no handler.
- **Fix:** As process 1, every command handles SIGTERM and SIGINT by exiting with 143 or 130, until it installs a handler of its own. An init process in the image was rejected, since a pod's `command` replaces it.
- **Cost:** Two `unsafe` blocks.
- **Test:** `node::as_process_1_a_node_ends_at_sigterm_and_hands_over_once_it_serves`.
