# The earlier losses, wrong answers and security bugs at 0.5.0

A model listed the bugs that were on record at 0.4.0 as KA1 to KA42 (lost data or a wrong answer) and KB1 to KB17 (security). These verdicts come from reading the code and the journal.

## Fixed

| Bugs | See, in `bugs/` | What remains |
|---|---|---|
| KA2 | LS13 | A shard without a witness that knows better, which is KA3 |
| KA7 | LS9 | A recovery after a lost recovery; see below |
| KA8, KA10, KA11, KA30, KA32 | LS10, LS15, LS6, LS14, LS19 | |
| KA12, KA13, KA14, KA16 | AN5, PY6, PY1 | KA14 before the finalization |
| KA15, KA23, KA25, KA34 | KA15, LS4, KA25, AN6 | A majority of wrong clocks |
| KA17, KA36 | AN2, AN11 | Both before the finalization |
| KA24 | KA24 | A client's own resend; see below |
| KA27 | LS17, LS18 | A revived payment whose sweep is blocked |
| KA33, KB2 | LS11, LS16 | What no surviving node knows |
| KA35 | KA35 | The counts are a declared lower bound; see below |
| KB5 | PY8 | Payrolls from before the finalization |
| KB15 | KB15 | Open: a revocation that a full map of later ones has displaced in the lost history |

## No fix is possible

In each, two runs that need different answers leave the same bytes with whoever must answer.

| Bug | The two runs |
|---|---|
| KA1, KA26, KA39 | The lost disks had committed the transfer, void or cancel, or it was never sent. |
| KA3, KA4, KA21, KA29 | Everything that knew more was rolled back, or the cluster is really at that earlier time. Witnesses could hear of each commit before its answer, which would add a commit to every transfer. |
| KA5, KA28 | The majority that a recovery did not reach is dead, or is cut off and serves. |
| KA9 | The only node has rebooted, or runs on an image from before `add-node`. |
| KA7's remainder | The first recovery was lost with all who knew it, or never happened. Only a clock or chance can separate the ids, and a later asset's ids have too few bits to make that certain. A backup store could count, but a recovery must work without one. |
| KA20 (LS12's remainder) | The survivor's last entry was confirmed, or a later leader cancelled it. With three replicas, syncing the commit index before each answer would tell, at two more syncs per transfer; that was not built. The entry is retained and listed, and the client's record decides. |
| KA35's remainder | A restored debit belongs to this batch or to another. Only the file has the references that tell. |
| KA40, KA41, KA42 | Past releases, a disk that lies, and a transfer that has not arrived yet |
| KB3 | A rebooted node's map continues the history that shard 0 has lost. Its changes were made by the live cluster, or by a drill on disk images that recovered nothing. Taking only its revocations, as was proposed, would lose the real assets (LS11), nodes and archive of the first run. |
| KB10, KB12, KB14 | A cut-off node, a client that reaches only a removed node, and a backup see the same whether or not the revocation or removal happened. |

## Intended

| Bug | Reason |
|---|---|
| KA18, KA19 | The operator has declared the disks current, to serve without the verification. |
| KA24's remainder | A closed account must not be paid, and a client's request may not be paid to a payee that it does not name. It reads `incomplete`, which is true, until the client names another payee or an admin runs `resend`. |
| KA31, KA38 | They need trusted disks or images with memory, and batches of 0.1.0. |
| KB13 | Encryption is left to the store. |
| KB16 | Any account can be a payee, so a rejection shows whether it exists. |

## Open, and not attempted in this pass

| Bugs | Subject |
|---|---|
| KA6, KB1 | A drill's clone at a live address passes on receipts and configuration |
| KA22 | Every voter mounts a wrong copy of the archive |
| KA37 | A closed shard is reported as `no_leader` |
| KB4, KB11 | A node's key has every power, and connections outlive `rotate-ca` |
| KB6 to KB9 | One token's floods, payroll memory and holds |
| KB17 | Admin actions in the history |
