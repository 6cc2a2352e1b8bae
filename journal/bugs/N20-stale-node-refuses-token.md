# N20: a node that had missed a token's creation refused it as final

**Found by** a model tester of the clients.

**How it showed.** With one node cut off, `bursa transfer` exited with 2 for a valid token, also after paying. A restarted node did the same for 60 to 190 ms.

**Cause.** A node answered 401 from its own copy of the cluster map, and every client took that as final.

**Fix.** A revoked digest is still refused at once, since a revocation is permanent. For an unknown one, `Authenticator` first reads the map from
shard 0, and answers 503 if it cannot. Concurrent requests share a read, and reads are 20 ms apart.

**Options.** Asking every replica in the client would have to be repeated in Python, and does nothing for plain HTTP. The token lease is 10 s long, and
says nothing about the age of the map.

**Cost.** A wrong token takes a commit of shard 0 longer to refuse. While shard 0 is down it gets 503 after 3 to 6 s, or exit code 4.

**Test.** `a_node_that_missed_the_creation_of_a_token_does_not_refuse_it` in `crates/cli/tests/outcomes.rs`.
