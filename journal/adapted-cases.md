# Reproductions that need another setup in 0.3.0

The scripts that showed the bugs of 0.2.0 are not part of the project. Six of them stop in their setup on 0.3.0, because of intended changes.
With these edits, they reach their verdict.

| Bug | What changed | Edit |
|---|---|---|
| R13, R15, N79 | The binary protocol | Upgrade to `bursa/4`, and send `timeout_ms` after a frame's tag. `GetEventChecksum` is query 7, and payroll is operation 14. `Open` has three more fields and `Pay` one. N79 no longer reaches the entry budget, since most of its requests are shed. |
| N44 | A cluster of one node is `no_redundancy` | Accept that as healthy |
| N72 | A shard's time never goes back | Read the corrected clock from `/v1/status` instead of the last block |
| N78 | A revocation that was not recorded exits with 3 | Accept that code, and repeat the command as its message says |
