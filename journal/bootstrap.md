# The first state on empty volumes

## Problem

`init` writes each node's first state, which must be copied to its machine exactly once. Container platforms offer read-only configuration and empty volumes instead.
A node must never create that state by itself: one that has lost its disk would vote with an empty log, and three would start an empty ledger.

## Design

The options that were not chosen were judged from their design, and not measured.

| Option | Verdict |
|---|---|
| An init container that copies the state if the volume is empty | It does so after every lost volume |
| Empty nodes elect by themselves if all are empty | That is also the state after a total loss, which needs a restore |
| One request per node that creates its state | The first node asks the others to verify it. An answer from an empty node fences that replica for good, so its first state would be useless |
| Empty nodes wait before they open their core | An empty node must answer verifications, so that a rebooted peer can serve |
| **Two rounds of requests to running, empty nodes** | Chosen |

In the first round each node stores a mark, and ignores its peers from then on. The command then renames `bootstrap-permit` beside `ca.key` to `bootstrapped`. In the second round each node
stores another mark and executes its binary again. At that start it replaces its files with a first state, and removes the mark last. A repeat after any interruption
sends the second request only to nodes that still have the first mark, so a volume that was lost in between rejoins like any other.

| It refuses if | Since |
|---|---|
| Any node does not answer, has state, or has heard from one that has | That may be the ledger |
| `bootstrapped` exists, and no node has the first mark | All volumes were lost |
| `bootstrap-permit` is missing, which only `init` writes | The cluster was restored, or the directory is incomplete |
| A node's directory has the file `started` | It has run with a copied state |
| The nodes' `cluster.json` differ, or nodes were added | The replicas would differ, or the cluster has run |
| A `node-K/state` beside `ca.key` has run | The nodes were given another `--state-dir` by mistake |

## Clusters that started from copied states

At first only `bootstrapped` refused a second ledger. A cluster that started from copied states lacked it, so with every volume unmounted, `bootstrap` gave it an empty ledger under the same id.
In a test, shards stopped for conflicting commits once the old volumes returned in turn.

| Option | Verdict |
|---|---|
| The operator creates the file after the first start | Forgetting it is unsafe |
| A flag of `init` selects one way of starting | Exact, but a plain `init` must serve both |
| Refuse while `node-K/state` is beside `ca.key` | It may have been moved, or deleted after the first start |
| **A node writes `started` into its directory before it uses a state from `init`** | Chosen. If it cannot, it exits and names the file to create |

The operator's file became a permit, so that losing it refuses a bootstrap instead of allowing one. What remains is a rollback of the whole cluster: every volume empty, and every
directory that has a record replaced by a copy from before the first start. No node can tell that from the first start.

The reverse mistake remained: after a bootstrap, `bursa up` or nodes without `--state-dir` started on the unused states from `init`, and a test on real nodes read the initial
balance of an account that had been paid. The manual asked the operator to delete those states. The bootstrap now does, before it uses the permit. It removes only a state with
the marker `unused`, which no node has opened.

The first version deleted every file of the volume. With `--state-dir bursa-data`, that included `ca.key`. It now deletes only the files that it writes, and history counts as state.
