# Cursors that the history verifies

## Problem

An event cursor was the bare index of the next event. A cursor of another shard, or one past the end, got status 200,
and its reader missed events. So did any cursor after a rewind, once the history had grown back past it. A statement
cursor had a checksum over its account, but none over its cluster or history, and it carries the running balance, so
it gave wrong balances in the same cases.

## Options

| Option | Detects | Misses or costs |
|---|---|---|
| Shard and cluster id in the cursor, and a check against the event count | Foreign cursors | A rewind after which the history grew back |
| The same with a recovery epoch | Also rewinds through `recover-shard` | A restore of every node from one copy, which starts no epoch. To keep the cursors before a rewind valid, the shard must store every epoch's first index |
| A running digest of the history | Every change of the prefix | A digest per event or block in the segments: a format change |
| A checksum of the event before the position | Every case in which that event differs or is absent | One more event read per page |

The first plan was the epoch. The last option needs no state on the server, keeps exactly the cursors whose prefix
survived, and covers rewinds that the cluster does not know of. An event's height, time in milliseconds and transfer id
do not recur at one index in a history that diverged earlier, and CRC-32 leaves one miss in four billion.

An event page reads from one index earlier, so the check and the page are one linearizable read. A page of the
largest `limit` is therefore one record short. A statement's position is an index in the shard's history, usually after
another account's event, so a statement page costs up to two more reads of one event. Anchoring it at the account's
last line would save them, but each poll of a dormant account would then search every segment since that line.
The added latency was not measured.

Before the first event there is nothing to compare, so the cluster id is the anchor. It is left out of other cursors,
so that they survive a restore into a new cluster.

## Cursors of 0.1.0

Programs have stored them, so they are still accepted, and the response carries a new one. They are checked against
the end of the history and against the start of the shard's recovery. After two recoveries the first one's start is
not known, and all are refused. One of another shard or cluster that is within the history cannot be recognised.

## Other undeclared input

Routes without a query extractor ignored every parameter. An empty extractor in each handler would be forgotten on the
next route, so one layer compares each request with the OpenAPI document. `POST /v1/transfers` bypasses the router for
speed and keeps its typed check.

With schemathesis's check of schema-valid requests on, the first run still failed twice. utoipa writes the format
`u-int32`, so the code that added upper bounds to `uint32` had matched nothing. And JSON Schema counts `12.0` as an
integer. That stays refused: a sender of `12.00` probably means major units, and would pay a hundredth.

## Details as of `6731f75a`

### Cursors

Omit `cursor` or leave it empty for the first page, then pass each `next_cursor`. A page may be shorter than `limit`.
Only an empty page means caught up, and its `next_cursor` resumes from there.

A cursor is opaque text. It is valid on every node and does not expire. The server compares it with the history, so
these get a 400 with the field `cursor` instead of a page that skips events:

| The cursor | What to do |
|---|---|
| Was altered, or is of another shard, account or history. A restored cluster has the same history up to the cut | Use the cursor that this resource returned |
| Follows events that a recovery or a restore removed | Read again from an earlier cursor, or from the start, and compare by `id` |

Cursors that version 0.1.0 issued are accepted up to the end of the history. They cannot be compared with it, so one that
follows a recovery of its shard is refused. The same holds for a statement cursor of 0.2.0 with a token that is limited to
accounts. Store the `next_cursor` of the first response.
