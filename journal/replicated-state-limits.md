# The limits of replicated state

## The problem

Payroll batches had a limit of 1 GiB per shard, and open holds one of about 2 million per shard. A node holds many
shards, so neither bounded a node (EX3), and a floor per payer bypassed the first even within a shard (EX2).
