# EX7: the check for similar names stalled every shard of a node

- **Found by:** a model.
- **Showed as:** With 3,000 earlier batches of long names, refused commits delayed the transfers of other shards by up to 3.2 s.
- **Cause:** The leader compared the name with each of the payer's records in full, in up to 256 requests per entry.
- **Fix:** Each record has two checksums, of which similar names share one, so only candidates are compared. An entry counts the work of its scans, and leaves further ones to the next entry. The transfers now take at most 0.02 s.
- **Cost:** Names that differ only in zeros and punctuation are all candidates. Beyond 256 of them, a new one needs `--allow-similar-name`. A review still visits each record of its payer.
- **Test:** `an_entry_takes_only_a_few_reviews_that_compare_many_long_names` and `similar_names_share_a_key`.
