# The runs of the id index were never scrubbed

- **Found by:** a model tester, by reading the code.
- **Showed as:** A damaged run stayed unreported until a lookup or a merge read that page, perhaps during an outage of the archive that its rebuild needs.
- **Cause:** The scrubber read only the snapshot and the segments.
- **Fix:** Each pass ends with the runs, 1 MiB per job, read from the device.
- **Cost:** A pass is longer by about 6 bytes per random id.
- **Test:** `the_scrubber_finds_a_damaged_run_of_the_id_index`.
