# N82. One damaged object stopped every later upload

- **Found by:** a model tester of the nodes.
- **Showed as:** Uploads stopped at 16 segments, and the disks would have filled.
- **Cause:** A fold precedes further uploads, and read every block of its children for the account index.
- **Fix:** The fold leaves a damaged child out of the index, and sets its bit in a new trailing field of the header, so that every statement searches that child. Keeping each segment's accounts until the fold was rejected: a new leader would not have them.
- **Cost:** Two more reads per statement that spans such a child, for good. Version 0.2.0 takes such a node as damaged.
- **Test:** `a_damaged_evicted_segment_blocks_no_upload_and_hides_no_statement_line`.
