# When a shard must wait for its witnesses

## Problem

After all its voters had restarted, a shard waited 5 s for its peers, and then served. If its disks were images and its witnesses booted later, it served the old state
([LS13](bugs/LS13-shard-serves-without-its-witness.md)). Waiting without a timeout is right only if the disks are in doubt, or one dead shard would stop three others at each process restart.

## Options

| The shard waits if | Verdict |
|---|---|
| All its voters have restarted | Process restarts prove their disks current, and any majority must serve after them |
| The leader's start was unproven | A process restart during the wait ends it. One leader's reboot beside a dead witness stops the shard. |
| The same, stored, unless a follower vouches for the leader | A new message, and a lagging follower would vouch for two rolled-back voters |
| **A majority of the voters has a new incarnation since the last complete check** | Chosen |

Only the last was built. Each unproven start already registers a new incarnation with the other voters, so the leader has this evidence without a message. One old disk of three, or two of five,
is what the verification covers. A leader announces a complete check every 0.5 s, and each replica then notes the members' incarnations. A rolled-back, missing or outdated note matches fewer voters, so it can only cause a wait.

The notes are in the node file, as one checksum per member. The WAL's verification record would have needed cluster version 9, because 0.4.0 refuses trailing bytes there, and the runtime record has a fixed size.
Writing them at the next tick was too late: a shard whose processes were killed just after its first check then waited for a dead witness. They are now written at once.

Beside a new incarnation, a voter that has not answered the leader [counts as one too](bugs/lagging-voter-skips-witnesses.md).

## The wait

- The leader exchanges receipts and answers the shards that it witnesses, so shards never wait for each other in a cycle, and a power loss from which all nodes return needs no operator.
- It holds requests for 5 s, as before, and then answers like a shard without a leader. Held requests would otherwise take memory for hours.
- Shard 0 also holds [most updates of the cluster map](bugs/VR2-map-changes-on-rolled-back-shard.md).
- The shard's health is `refusing`, and `bursa status` names the witnesses and their nodes.
- `resume-shard --lost-nodes` sends the request that already declares nodes lost. The leader then skips each witness that has no majority without them. A witness that merely
  waits for one dead node is resumed instead, and then answers.

## What remains

- Shards that are no witnesses still get 5 s. Waiting for all would let one dead shard stop the cluster after a power loss. They matter only for changes that no witness has heard of, in the last 1 to 2 s.
- A witness that was rolled back too knows nothing, as in a cluster of three nodes.
- `trust_rebooted_disks` registers no incarnation, and so skips this wait too.
