# A first state serves if its only witness was redeployed earlier (open)

- **Found by:** the simulator, as seed 9843537 at `d314955`.
- **Showed as:** `a recovery returned account 3 from freeze version 1 to 0`. Shard 0 served its initial state without a recovery.
- **Cause:** a [documented limit](../../docs/promises.md#limits), reached in three steps on four nodes. No shard had a leader between them, so no witness recorded the first state as replaced again.

  | Time | Fault | Node that knows better afterward |
  |---|---|---|
  | 22.7 s | Old files are copied onto every node | Those files still record that the first state has run |
  | 24.3 s | The first state is copied onto nodes 0, 1 and 2 | Node 3, and the three detect their rollback |
  | 29.5 s | The first state is copied onto nodes 0, 2 and 3, which hold shard 0 | None: node 1 knows only of its own rollback, and has no replica of shard 0 |

  Shard 0 elects a leader at 32.8 s. `redeploy_first_state` assumes that any outside witness can tell, and so expects `Loss::Noticed`. The freeze check exempts only `Loss::Unnoticed`.
- **Options:** expecting `Loss::Unnoticed` of every repeated redeployment would also excuse those that a witness should detect, as in [N3](N3-redeployed-first-state.md). An exact rule needs a model of what each witness has stored.
- **Fix:** None, and the check is unchanged. Recover the stopped shards instead of deploying the first state again.
- **Test:** `known_issue_a_redeployed_first_state_serves_if_its_witness_was_redeployed_earlier` scripts the three steps. `known_issue_a_redeployed_first_state_serves_while_every_witness_is_down` scripts the same limit.
