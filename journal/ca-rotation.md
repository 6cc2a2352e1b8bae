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
