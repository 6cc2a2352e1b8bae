# A lagging voter served two rolled-back disks' old state

- **Found by** a model tester, as a lead from reading. A simulator test confirmed it; it was not repeated on real nodes.
- **Symptom.** Two voters booted from images while the witness was down. They verified each other, but only one could reach the third, which had been cut off before the images were taken. The shard answered from its old state.
- **Cause.** A leader [waits for the witnesses](../waiting-for-witnesses.md) if a majority has new incarnations. This one knew only one of the two.
- **Fix.** If any voter has an unchecked incarnation, those that have not accepted an entry of this term count as unchecked too. The wait ends as soon as they have, or the witnesses have answered.
- **Cost.** The first leader after a voter's reboot may wait for one more follower. If that follower and a witness are both down before a check has noted the reboot, the shard waits for `resume-shard`.
- **Test.** `a_lagging_voter_that_reaches_only_one_of_two_rolled_back_voters_waits_for_its_witness`, in `crates/simulator/tests/simulator/witness_shards.rs`.
