# The model check of disk verification

## Problem

The design of [verification](verification.md) had been modelled only for three fixed voters. Its rule for membership changes was an argument, and
a move is where a reboot is most likely to meet an unusual log. The simulator draws such schedules rarely.

## Options

| Option | Result |
|---|---|
| Search the real `ConsensusReplica` | Not tried: the Raft library's state can be neither cloned nor hashed |
| An abstract group, with every request of a comparison a step | 80,000 states for three voters. A power loss during a move did not finish in 60 s |
| The same, with a comparison as one step in the large scenarios | 1.2 million states. Chosen; the scenarios with at most three replicas and no power loss keep the steps |
| Two moves from the initial state | Over 20 million states without reaching the known violation. A scripted prefix gives 3 million, and finds it |

An image needs no state of its own: it is a second process that stays unverified until it chooses to act.

## What it found

Both were in the first implementation, and both give two leaders in one term.

1. **A fetched log can hold two unapplied membership changes.** A replica below its floor copies entries without a leader, so it learns no commit
   index. With both entries of a move unapplied, it campaigns in the old membership while another replica wins in the new one. Raft's appends
   exclude that, since they carry the commit index.
2. **Removing one of three voters in a single step is unsafe.** The removed voter and the rolled-back one can hold a term or a commit that the only
   other remaining voter lacks. Neither a pause of proposals nor a floor from every reply closes this. A joint membership does.

It also shows that three additions to the design are needed: the quorum of the placement, the whole incarnation vector in each message (only with
five voters), and the fetch of entries up to the floor (when the leader's disk is lost and only the learner has its promotion).

## Wrong guesses

- A floor from non-voters' logs as well seemed stricter. It leaves the removal unsafe, and needs the fetch in more states.
- The first liveness failures were the model's. It lacked the commit index that the Raft library puts in vote requests, and its fixed order of
  campaigns made two replicas take the same term in every round.

## Details as of `6731f75a`

### Disk verification

A second model has one abstract Raft group with the verification of rebooted replicas. One replica, or two of five, gets a second process, from an
earlier image of its disk or from an empty one, while its first process may keep running. No term has two leaders, no leader lacks a commit, and
no commits conflict. After each fault, the group must also commit again without an operator once its nodes run.

| Membership | Faults | Terms | States |
|---|---|---|---|
| Three voters | The second process and one reboot | 2 | 10,308,728 |
| Three voters | The second process and a power loss | 2 | 1,312,133 |
| Five voters | The second process | 2 | 10,984,480 |
| Five voters | After a commit: two images; an image and an empty disk; an image and a clone | 2 | 278,238; 288,783; 1,358,409 |
| From three voters to five; five to four; four to three | The second process | 2 | 11,262,533; 12,088,052; 1,178,351 |
| A move | A power loss; the same with the leader's disk lost | 2 | 1,201,487; 4,190,731 |
| A move | The second process, of each replica in turn | 2 | 6,462,466 |
| Two moves | An image from before both | 2 | 2,988,059 |
| From three voters to two | A power loss; the second process | 3; 2 | 2,645,047; 7,958,145 |
| From two voters to three | The second process | 2 | 889,823 |

A test leaves out each of twelve rules, and requires a violation. The model shares no code with the replica, and omits the runtime record, WAL damage and
lossy recovery, which the simulator covers. With a move, five voters or a power loss, a replica's comparison is a single step.
