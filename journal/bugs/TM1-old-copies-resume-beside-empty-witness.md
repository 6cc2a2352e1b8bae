# TM1: `resume-shard` took old copies while their witness ran without its state

- **Found by** a model tester.
- **Showed as** a healthy cluster without a confirmed transfer. The witness's nodes had started before their volumes were mounted.
- **Cause.** The fix of [OP9](OP9-old-copies-resume-beside-stopped-witness.md) counted every node that answered, also one without a replica of the witness.
- **Fix.** Unless the witness has a working leader or is completely moved, each of its nodes must report a replica that is not incomplete, diverged or rewound, or be in `--lost-nodes`.
- **Cost.** Moved files wait for that state, for the witness's recovery, or for that declaration.
- **Test.** `resume_shard_takes_no_copies_until_the_empty_nodes_of_a_witness_are_declared_lost`.
