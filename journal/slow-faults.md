# Slow faults on real nodes

A slow node hurts more than a dead one, but only the simulator could make one. The node must contain no code for it, so that production has no such switch and older versions can be measured.
The options that were not chosen were judged from their design, and not measured.

| Fault | Option | Verdict |
|---|---|---|
| Disk | `strace -e inject` | Once attached, it stops every system call of every thread in one tracer, so it would slow the network too |
| | `LD_PRELOAD` | Needs a second build product, and a dynamically linked node |
| | A cgroup's I/O limit | Limits a rate and not a latency, and needs root |
| | **A seccomp filter with notifications** | Stops only `fsync` and `fdatasync`, and needs no privilege. It must be installed at the node's start, so every sync of such a run passes through the generator |
| Link | `tc netem` | The test kernel lacks it |
| | A TCP proxy | Cannot lose a packet, so TCP's retransmission and congestion control would not react |
| | `vde_switch` and `wirefilter` | Two more programs per node, in the path for the whole run |
| | **Namespaces, and a route through a TUN device during the fault** | Needs only `ip`. Outside the fault, packets stay in the kernel |
| CPU | A cgroup quota | Needs root, and a number of cores instead of a fraction |
| | **`SIGSTOP` and `SIGCONT` every 20 ms** | No privilege. The pauses are far below every timeout |

A child inherits the namespace and the filter of the thread that spawns it. Each node is therefore spawned from a new thread, and no code runs between `fork` and `exec`.

Only peers' packets are slowed. The node then still looks healthy to a load balancer, which is the harder case. With `loss_fraction = 1` it is a partition from outside the process.

In a first run of three nodes on a busy machine, 50 ms on one node's link raised the median from 90 ms to 240 to 310 ms, and it returned to 90 ms after the fault.
