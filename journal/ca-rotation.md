# Replacing the CA

## Problem

Each node trusted exactly one CA, and read it at start. A leaked `ca.key`, or a company's rule for certificates, needed a backup and a restore.

## Design

The options that were not chosen were judged from their design, and not measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do nodes get new files? | As they got the first ones. They read their three files twice a second, and report a digest | Through the cluster map: keys would be in logs and backups, the old CA could veto or forge its successor, and a read-only directory would be outdated for good |
| How do old and new overlap? | Three steps: trust both, switch, trust the new one | Cross-signing, which needs no first step: existing CAs have a path length of 0, so they cannot sign another |
| Node keys | Replaced too, since they lie beside `ca.key`. `node.key` holds both keys meanwhile, and the node takes the one that fits | Writing a key and its certificate together: no copy tool does that atomically, and a restart between the two would fail |
| A company's CA | It signs a CA for this cluster, or is one by its name. Peers trust only that | Trusting the company's CA: any certificate for `node-0.bursa.invalid` from it, such as another cluster's, would admit a peer |
| Clients | The command stops after the first step until `--clients-updated`, unless they already trust the new root or use no TLS | Going on by default: every new connection of a client with the old file would fail |

The plan file holds every text that will be written, so a repeated command writes the same bytes, and copies that the operator has made stay valid.

Peers check no expiry: their trust anchor is the cluster's CA, and node certificates last until 9999. An expired company CA therefore stops clients, but cannot split the cluster.

## Open connections

A connection is authenticated only at its handshake, so a leaked key kept its peer connections through a rotation. Each peer socket now fails when its node stops trusting any CA
that it trusted at the handshake. The last step therefore resets all peer connections once, which costs what any reset does: the load of the rotation's test has no failed request.

Verifying each connection's certificate again would spare only those opened between the last two steps, and moving the honest ones beforehand needs a second mechanism. Neither was built.
Clients present no certificate, so their connections stay.

## Details as of `6731f75a`

### Replace the CA

Run this where `init` ran, and repeat it until it exits with 0 instead of 3. It also replaces every node's key. No node restarts.

```sh
bursa cluster rotate-ca                                                  # a new self-signed CA
bursa cluster rotate-ca --ca-certificate chain.pem --ca-key company.key  # below your own CA
```

| Step | Then |
|---|---|
| 1. All trust both CAs | Have every client load the new `ca.pem`, and pass `--clients-updated`. That is not needed without client TLS, or if the root stays the same |
| 2. Nodes present new certificates | |
| 3. The old CA is dropped | Give clients the final `ca.pem`. If a key has leaked, restart the nodes in turn, since open connections stay |

Each step rewrites `ca.pem`, `node.key` and `node.pem` in every `node-K`, and waits until all nodes have loaded theirs. Copy them in any order. `add-node` is refused meanwhile. Remove a node that will not return, and copy the current files to one that is restored from an image.

`chain.pem` starts with your CA's certificate and ends with the root. That CA signs a new one for the cluster, and its key is not stored. One that may not sign CAs must have the common name
`Bursa cluster CLUSTER_ID`, and becomes the cluster's. A CA whose name repeats an attribute, as in `DC=example,DC=com`, is refused: have it issue one with that common name. Name constraints must allow `bursa.invalid` and the hosts.

Peers trust only the cluster's CA, so an expired chain stops clients but not replication. Clients trust the whole chain, and so every earlier cluster CA below it. After a leak, rotate to a self-signed CA
or another root, with a new key. `ca.key` can sign for any name that your CA's constraints allow.
