# HTTP pages with references reserved too little memory

Found by a model tester, by reading the code.

**Symptom.** A page reserved 512 bytes per record. A local transfer with 64 control characters as its reference took 1,179 as JSON, so concurrent pages could exceed the node's budget.

**Cause.** The estimate predates details.

**Fix.** A page is measured once it is read, and reserves the rest before it is encoded. If that is not free, the page is dropped, and read again under the larger reservation.

**Options.** Reserving for the worst case would triple every page's share. Waiting for the rest while holding the first part lets pages block each other.

**Cost.** A second read of such a page when memory is short.

**Test.** `the_reservation_of_a_page_covers_its_escaped_references` in `api/src/budget.rs`.
