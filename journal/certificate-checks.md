# Checking certificates before they are used

## Problem

Three commands issued certificates, and only `rotate-ca` verified them, for the wrong purpose. Nodes and the Rust client trust the cluster's CA directly, so the cluster read `healthy`
while Python and Node.js refused every connection (CT16 to CT18, CT23).

## Design

`Authority::sign_and_verify` signs every certificate. It loads it as a node does, verifies it as both ends of a peer connection, and then as a server under each of its names, with only the root trusted.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who verifies for OpenSSL's clients? | rustls, and `chain_checks.rs` for what it ignores | Linking OpenSSL or running `openssl verify`: a new dependency of every build or host |
| A chain in another order | It is sorted | Refusing it: the issuers must be matched anyway |
| `add-node` under an expired or rootless chain | Verified for peers only, with a warning | Refusing it: a rotation needs every dead node removed, and in a cluster of three that needs a new node first |
| The operator's certificate | Only its peer name, verified for peers | With the TLS names: a cluster that 0.4.0 had given a forbidden name could never rotate |

## Comparison with real clients

26 variations of a CA (usages, constraints, identifiers, path lengths, algorithms) were made with OpenSSL 3.0 at four positions: root, intermediate, the company's CA and the cluster's own.
Each chain went to `rotate-ca` in a shuffled order. After an accepted one, Python, Node.js 20, curl and the command line connected at steps 1 and 3, and the node restarted. After a refused one, the files were compared.

The first version of the checks missed one kind: a name constraint on the email address in a lower CA's subject, which rustls does not read. Python with the flags that are the default from 3.13 also refused a cluster's own CA without a key usage, or with
basic constraints that are not critical. The Python client clears that flag. rustls refuses some chains that OpenSSL may accept, such as those with directory-name constraints, and so does the command.

## Long-running readers

The relay and `events --follow` open a probe connection with their current files every 2 s. The first design reconnected after a failed read. It was dropped unbuilt: the feed reports an unavailable shard only when no other has events,
and the relay reads nothing while its receiver is down, which is when CT14 lost the cluster. The probe reloads the files, refreshes the map and names the cause with one mechanism.
