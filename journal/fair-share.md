# Who pays the base fee

## Problem

In `one-flooder.toml` one source raised the base fee for all, and 96% of the transfers with the default
`max_fee` were refused although their sources asked for a hundredth of the quota each.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Each source's first share per block is free | When all sources flood, everything admitted is within a share, so nobody would pay and bids would decide nothing |
| Sources classify themselves against a published share | Needs a new field and state per pair, for what the destination knows already |
| **The destination sends the fee only to sources that max-min division cuts** | No change to the messages or to the per-transfer path |

A source's rate is the larger of its moving average and its last block, so noise errs toward charging.

## Results

Simulator, first run: 96.8% of both light streams credited, the quota fully used, and a mean fee of
9,808 for the flooder. With 4 blocks of lag: the same, and 99.1% of the quota. The flood and
stale-feedback tests pass unchanged. It was not run on real nodes.

The other 3.2% come from the flooder's own shard. Protecting them needs shares per payer, which a
flooder with many accounts defeats. [hot-payee.md](hot-payee.md) adds them, and bounds what that gains.
