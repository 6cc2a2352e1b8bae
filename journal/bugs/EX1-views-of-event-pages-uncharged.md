# The views of a page of events were not charged

- **Found by:** `heavy_readers_take_bounded_memory`, which failed once on a loaded machine with a peak of 1,044 MiB.
- **Showed as:** 64 readers of full pages took a node from 220 MiB to between 941 and 1,047 MiB within 160 pages, in six runs. The [shares by token](../client-memory.md) did not change that.
- **Cause:** Each encoder built all 131,072 views of a page before it wrote the first. No reservation covered that list, and the allocator kept it for each thread.
- **Fix:** A shard's events and the feed create each view only to write it. The same load now peaks at 649 to 727 MiB, in three runs.
- **Cost:** None.
- **Test:** The one above, with its limit of 1 GiB unchanged. It failed only rarely without the fix.
