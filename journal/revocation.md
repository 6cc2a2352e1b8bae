# Revoking a token

## Problem

Each node checked tokens against its own copy of the cluster map, and its gateway then spoke to shards with every
permission. A node that had missed a revocation minted money for the revoked token.

## Options

| Option | Verdict |
|---|---|
| A lease on every node's map, renewed by shard 0 | Puts shard 0 on the path of every transfer, and depends on clocks |
| The leader checks the caller against its node's map | A restarted node can lead with a stale map |
| Each shard commits the map, and its leader checks the caller | Chosen. A leader applies its log before it serves, so it cannot be stale |

Shards reuse the entry kind of shard 0, so no stored format changed. New token fields are a further variant in the
position of the old scope, so a map of format 1 still decodes.

## Details that were easy to miss

- A transfer can wait, unsaved, for its destination. A confirmation waits for the open requests of revoked tokens.
- A token that was created and revoked between two commits leaves the tokens equal. A confirmation therefore commits by
  version, and only the automatic commit compares tokens.
- A gateway can know a new token before the leader does. The caller carries a map version, and an older leader says retry.
- An admin that revokes its own token can open no new connection, so the node that it is connected to collects the
  confirmations.
- A repeated `revoke` must tell a pending revocation from a mistyped name, so the entry stays until all shards confirm.
- On up to 32 nodes, a map reached nodes that share no shard with shard 0 only by random gossip: 4.5 s in one simulation.
  The replicas of shard 0 now send it to all of them.
- Statement cursors and payroll read other accounts' data. Limited tokens needed reads that return only a checksum or an id.

## What remains

A cut-off node cannot tell a revoked admin from the operator who needs `recover-shard`. Admin actions carry the token's
name in the leader's log only, since history records have no text.

## Details as of `6731f75a`

### Revoke a token

```sh
bursa token revoke shop
```

| Exit code | Meaning |
|---|---|
| 0 | Every shard has committed the revocation. No node, even a restarted or cut-off one, accepts a write for the token, or shows it a balance or any history. Its saved transfers are still credited. For an `admin` or `metrics` token, every member node has also stored it. |
| 4 | The shards and nodes that it names (`pending_shards` and `pending_nodes` with `--json`) have not confirmed. The others refuse the token already. A shard commits the revocation by itself once it has a leader, and a node stores it once it is connected. Remove a node that will not return. Repeat the command until it exits with 0. |
| 3 | Shard 0 gave no answer, so nothing is recorded and the token stays valid (`"recorded": false` with `--json`). Repeat the command. |
| 4, with an error | Shard 0 failed during the command, and may not have recorded the revocation. Repeat the command. |
| 1 | No token has that name, or an earlier command completed its revocation. A creation that timed out earlier can no longer add it. |

A node that is in contact with no shard cannot learn of a revocation. For 10 s it still shows such a token its own
status, metrics and configuration, and then refuses all tokens but those with the `admin` or `metrics` scope, which you
need during an outage. Even those can no longer make it take part in a backup or write to a store. It keeps telling the nodes' addresses to any token that it knows.

The leader of a shard logs each request that needs the `admin` or `mint` scope as `admin action`, with the token's name.
So does each node that is told to write a backup or the archive to a store.
