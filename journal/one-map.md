# One cluster map

## The problem

Nodes judged a map of a later recovery epoch by their own evidence. The voters of shard 0 could refuse a drill's map while the other nodes adopted it, and that split
survived rolling restarts. A real recovery's revocation could be taken for a drill's and ignored. A recovery reverted removals. Twelve expected failures recorded this.

## The design

1. **Shard 0's log is the only source.** Its leader supersedes any version that a node reports or gossips, with its own contents.
2. **Permanent changes merge by union:** revocations, added nodes, removed nodes, archive stores, the cluster version.
3. **A map from an unverified start gives only addresses.** Its verification is stored with the WAL's nonce, so a process restart keeps it and every other start ends it, without a write at the start.

## Where the first rules were wrong

| Rule | Problem | Replacement |
|---|---|---|
| The leader supersedes a map "of its epoch" | A map of a higher epoch would be adopted with a drill's placement, and without the nodes and tokens added since | It supersedes every map that its log lacks |
| A map is trusted once the node "sees a new commit" | A clone whose replica is rebuilt sees one, and still has the drill's map. A node without replicas never does. | A leader's committed map is verified, and replaces the node's |
| An unverified map contributes nothing | A witness that rebooted in the same disaster would drop a lost revocation | After a recovery, maps of the recovered history are merged |
| Only removals are permanent | A removed id can lie beyond the recovered node list, and a shard can have moved to lost additions | Additions are permanent too |

## Options that were rejected

- **Letting a node's version fall** to the live one. Clients, gateways and `bursa status` all keep the highest version that they have seen, so each would have needed a second rule.
- **Recognizing the recovered history by a lower epoch.** A clone with replicas stops their shards. The operator then recovers from a live node, whose new epoch is above the drill's, so the drill's revocations
  counted as lost ones. The map now stores `previous_recovered_version`.
- **Adding an unverified peer's nodes to the map.** They would have become permanent. They are only borrowed, until its version is superseded.
- **Applying a merged removal only at the same address.** The removed node's certificate names the id, so the id must be retired. A new node with that id drains, and loses nothing.
- **Taking the successor of the last admin token along with its revocation,** as 0.3.0 did. A drill that had replaced the admin token then gave the live cluster its own for good.
  `create-admin-token` makes the exception unnecessary.

Two failures in the first runs: a dead `removing` node that the recovered placement still named blocked its own drain until the dead-node timeout, so it now counts as dead once silent.
And a node without replicas never appended to its WAL, so each of its restarts was unverified.

## Revoking an admin token

A cut-off node shows its status to `admin` and `metrics` tokens, because an outage needs that. The choice was between denying that and waiting for the node. The revocation now waits.
Confirmations name the token's digest. They used to name a map version, which another history can reach without the revocation.

A node that is later restored from an older image, and cut off, shows its own status to the token again. It cannot tell that from a reboot, after which the operator needs the status most.

## Removed, and the cost

`MapAdoption`, `revert_token_changes`, the map of the earlier epoch and the six-step procedure for two maps are gone, with the 3 s and 10 s timeouts of a map's refusal. No timeout was added.

The path of a transfer gains one scan of the token list per request. Revoking an `admin` or `metrics` token needs every member node, and takes up to a tick of 100 ms longer.
After a power loss of all nodes, a node that missed a map change learns of it only once shard 0 has a leader, or another shard's log holds it.

## Details as of `6731f75a`

### Permanent changes

These only grow. Whenever two maps meet, the newer one takes them from the other, and shard 0 commits the result.

| Change | After a merge |
|---|---|
| The revocation of a token | In force at once on each node that learns of it |
| The addition of a node | The node is a member. Remove it if it is gone. |
| The removal of a node | The node is `removing`, since it may hold replicas again. It drains, and is removed once every shard is healthy without it and it has no retained history. That cannot be cancelled, and `remove-node` then only updates `client.toml`. It also applies to a node that was added under the same id in the meantime. |
| The first archive, or a move | In force |
| The active and the target cluster version | The higher one |
| The receipt quota and fee ceiling, and each setting of the placement | The later change |

The map keeps the digests of revoked tokens until it has 16,384 tokens, and then drops the oldest.

### After a recovery of shard 0

The shard continues from the newest map that the chosen node has. The permanent changes that it missed return as soon as a node that knows of them is connected,
or a shard whose log has them is led. So start every node that has its disk. Other changes are lost: new tokens, drains, `--local-history-mib` and the placement. Repeat them.

If no node knows of a permanent change, repeat it too. Until then:

| Lost everywhere | Effect |
|---|---|
| A revocation | The token is valid. The recovery's report lists the valid tokens. |
| The first archive | A node with archived segments makes the cluster `degraded`. Run `set-archive` with the same URL. |
| The addition of a node | The next `add-node` assigns that id again, and renames its directory beside `client.toml` to `former-node-K-*`. |

### Unverified maps

After a reboot, or a start on other files, a node's map may be that of a drill. It is *unverified*: peers take only addresses from it, and
shards judge tokens by their own logs. The node still shows its status to the tokens of that map. A process restart keeps the state that the map had.

A map is verified once it comes from a leader that has committed since its election. It replaces an unverified map whole, with one exception: after a recovery of shard 0,
it takes the permanent changes of any map from the history that was recovered. Two cases look alike to every node, and so have one outcome:

| Cases | Outcome |
|---|---|
| A drill's clone; a rebooted node that alone knows a change from a recovery that shard 0 did not continue | Its changes are dropped. A revocation that `token revoke` confirmed is also in every shard's log. |
| A drill whose shard 0 commits while it is connected, or whose machine was not rebooted; a real recovery beside a working majority | Its permanent changes are merged. Its tokens work until a leader of the live shard 0 has superseded its map. |

After a recovery of shard 0, a drill on disk images that recovered nothing also passes on its permanent changes. So after any contact with a drill, check `token list`, the nodes, the settings and the archive.
