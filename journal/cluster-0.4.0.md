# 0.4.0 on separate machines

## Questions

One machine of 32 cores has left two questions that it cannot answer.

1. **Does the interactive payday rate grow with machines?** Six nodes and the generator fill 32 cores at 75,000 transfers/s, or 2,400/s per core. The goal of 1,000,000/s on
   32 machines of 8 cores needs 31,250/s per machine. One machine cannot show what a real network costs, whether a hot shard's leader limits the rate before the total CPU does, or what
   survives a power loss, since a killed process keeps the page cache. The smallest cluster that doubles the cores is 8 machines of 8 cores, in three zones 2 ms apart. The zone outage
   and the power loss need three more for the generators, whose records must survive the fault.
2. **Does the code still hold on 1,000 machines?** Nothing since `af38788` has run there, and starts, failure detection, placement and the pair state have been redesigned. One machine holds
   about 100 node processes, so it cannot show a cost that grows with the node count, such as that of dialing a shard without a majority. This gets one run of `scale.toml`, and only after
   100 local processes and the simulator's 1,000 nodes have passed.
