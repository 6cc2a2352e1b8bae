# A first state serves if its only witness was redeployed earlier

- **Found by:** the simulator, as seed 9843537 at `d314955`.
- **Showed as:** `a recovery returned account 3 from freeze version 1 to 0`. Shard 0 served its initial state without a recovery.
- **Cause:** three steps on four nodes. No shard had a leader between them, so no witness recorded the first state as replaced again.

  | Time | Fault | Node that knows better afterward |
  |---|---|---|
  | 22.7 s | Old files are copied onto every node | Those files still record that the first state has run |
  | 24.3 s | The first state is copied onto nodes 0, 1 and 2 | Node 3, and the three detect their rollback |
  | 29.5 s | The first state is copied onto nodes 0, 2 and 3, which hold shard 0 | None: node 1 knows only of its own rollback, and has no replica of shard 0 |

  Shard 0 elects a leader at 32.8 s. The evidence was there to keep: after the second step, nodes 0 and 2 had heard from node 3 that their first
  state had run, and node 1 was connected to them. But a node reported that only while it had an active replica, so that a move can be undone.
- **Fix:** a node that hears from any witness that its first state has run stores that, and reports the watermark of a first start to all its witnesses, with or without
  an active replica. An original that has run is not behind that watermark, so a move can still be undone. The node file holds the fact among the
  watermarks, under the node's own id, so its layout is unchanged. The simulator's check is unchanged too.
- **Options:** expecting `Loss::Unnoticed` of every repeated redeployment would also excuse those that a witness should detect, as in [N3](N3-redeployed-first-state.md).
  Taking a log beyond the first state as further proof added nothing, since such a node's peers hold its watermarks.
- **Cost:** one more message per report while a node has no active replica.
- **What remains:** the second deployment can precede the first report, which follows a start within about 1 s. No node then knows better, as in N3.
- **Test:** `a_redeployed_first_state_does_not_serve_although_its_witness_was_redeployed_earlier`.
