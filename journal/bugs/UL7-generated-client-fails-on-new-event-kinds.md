# UL7. A client that was generated from 0.2.0 failed on the new event kinds, and the changelog had no step

- **Found by:** a model tester of the clients, on real nodes.
- **Showed as:** After the upgrade, once any client had created a hold, `get_events` of a client from `openapi-python-client` raised
  `ValueError: 'hold_created' is not a valid EventKind`. Its reader could not get past that page.
- **Cause:** `EventKind` is a closed enum in the OpenAPI document, and 0.3.0 adds six values. Only the manual of 0.3.0 says that values may be added.
- **Fix:** The [changelog](../../CHANGELOG.md#upgrading) has the step: accept the six kinds, and regenerate such clients, before anyone uses holds or closures.
  A comparison of the two versions' Rust and Python clients added the steps for removed items, changed signatures, and new variants and fields.
- **Options:** Hiding the new events from old readers would make their history incomplete, and a node cannot tell which document a client was generated from.
- **Cost:** None in the product. A client that is not regenerated still fails at the first such event.
- **Test:** None, since only the changelog changed. The tester's script was rerun at `3248659`: the generated client still raises, and the changelog has the step.
