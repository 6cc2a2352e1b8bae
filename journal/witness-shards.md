# Witness shards, addresses and drills

## Problem

Verification covers one faulty disk per shard. If all three are rolled back together, only other nodes can tell, and a pair shows only lost receipts. 0.3.0 had three outside nodes
store each node's watermark, with timeouts and rules for drills.

## Heights

The three shards before a shard now commit the height that it reports. The report rides on a delivery, and the answer on the feedback that the peer check already waits for, so there is no new message.

| Rule | Outcome |
|---|---|
| Compare the heard height with the current one | Wrong: the rolled-back shard seals blocks while it waits, and soon passes it. Not built |
| Compare with the height at the start of the term | A second election hides the rollback. Not built |
| **Commit each report, and send the next only once the witness has confirmed the last** | Chosen. The shard's reported height then stays below the heard one for good |

A recovery lowers the height on purpose. A heard height is therefore stored with the pair's resume count, and a resume voids it.

Reporting after every change failed three tests. A cross-shard transfer took 8 messages instead of 2, and a shard stopped for the loss of closures that it would have copied again. So a debit counts only
after its receipt has waited for a block, and copied state never does. With blocks of 100 ms, a report per block also doubled each witness's log and lengthened a catch-up. Reports are now 0.5 s apart.

## Addresses

0.3.0 checked a process's address only if it had been displaced and dialed again, and admitted it if the check failed. Now every new process is checked, for gateway connections too, and silence refuses it.
That costs one more handshake per pair of processes. A node that can dial but cannot be dialed is refused, and its gateway takes a relay.

Failing closed for a node that the map does not list would lock out a node whose known peers have all been replaced. Such a node is heard only while the receiver is in contact with no shard, and only its map is read.

## A running drill node that takes a live address

Tried in the simulator (`drill_receipts.rs`): a drill on images of all disks saves a transfer, and a follower with the undelivered receipt replaces its original.

| The drill's node | Result |
|---|---|
| Is rebooted | Unverified, so it delivers nothing |
| Keeps running | **The receipt is credited.** The destination's feedback then contradicts the live source, which stops until it is recovered |

The destination cannot tell that node from the last survivor of the live shard, whose receipts it has promised to credit. Both have the address and the certificate, both hold a committed
receipt that continues the stream, and neither can commit. None of these was built:

| Option | Why not |
|---|---|
| Ask the source's other voters | They are dead in the case that standby delivery exists for, so the answer would rest on a timeout |
| Accept only incarnations that the source's leader has announced | Exact only if every destination commits them. A lost announcement then holds back a real survivor's receipts, and a drill's leader can announce its own |
| Require a new commit from any process with a new WAL nonce | The same delay after each reboot, and a receiver that has restarted knows no earlier nonce |

Each trades the delay bound after a real double failure for protection against an operator who moves a running drill machine. It stays a stated limit: stop and reboot a drill's machine before it gets a live address.

## Details as of `6731f75a`

### Witnesses

Verification cannot notice that all disks of a shard were rolled back together, and its pairs notice only lost receipts. So the three shards
before it, by index and wrapping around, are its *witnesses*. After any other change, it commits its height and reports that to each, at most every 0.5 s, and the
witness commits it too. A shard that hears of a height that it never reported stops until it is recovered, and
`resume-shard` refuses copies that end below the height that a witness has heard.

After a restart of all its voters, a shard asks every other shard, which takes longer with many, and then waits up to 5 s before it serves. A witness that answers later still stops it. A witness whose
disks were rolled back too knows nothing, as on a cluster of three nodes, and the last 1 to 2 s of changes may not have been reported.
