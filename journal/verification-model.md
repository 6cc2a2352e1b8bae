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
