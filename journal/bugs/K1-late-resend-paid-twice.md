# K1. A late resend was paid twice

- **Found by:** a model during development; a model tester of the storage traced it.
- **Showed as:** With no fault, about one version 7 id in 30 million was not found once only its segment knew it. Its resend was paid, and its cancel succeeded.
- **Cause:** The writer chose the index page from the truncated hash, and the reader from the full one.
- **Fix:** The reader searches the page that the writer chose, so stored segments stay valid. The changelog's scan found both affected ids among 393,219 outcomes of a ledger that 0.2.0 had written.
- **Test:** `an_ordered_id_is_found_on_either_side_of_a_boundary_between_index_pages`.
