# What slow and failing seeds showed

Three runs of 250 seeds had been cut off after six minutes, and seed 1012594 ended with an unlisted file in a bucket. Of the first
411 of those 750, 19 took over 30 s on a crowded machine; six of them were stopped unfinished. Those that were profiled showed a
real cost. Seeds are given with their commit, since any change gives them another history.

## Thousands of parts (1012594, 1003259 and 1019063 at 3053e74)

The first guess was a leak, since two frozen machines had been replaced. It was wrong. Counting files showed 13,000 parts on a node
that needs 288. They were merged after eight minutes, and their files were then deleted at 65 a second. With a longer deadline, the
bucket was clean 40 s after the real one.

| Cause | Change | Its gain |
|---|---|---|
| Each small part that crossed the edges of shelves was split by itself, into a file for every shelf, before any was merged | Up to 32 are merged as they are cut. On a past day they wait for eight | 8 to 32 times fewer files, by construction. Not measured apart |
| Files were deleted one at a time, each with a sync of the directory or two requests to S3 | Sixteen at a time | 160 files on a disk that syncs in 30 ms are gone within 1.2 s. Before, 120 were left |

One sync for a batch of deletions would need a new method in every bucket, and would not help on S3.

## A flood of questions (2001002 at 80d110c)

While one keeper was slow to answer, a shelf's round of questions stayed due, so the others were asked again as soon as they answered:
over 100,000 messages a second. This seed took 324 s, and no promise was broken. Separating the nodes that are due from those of the
next round ended it. `TestASlowKeeperSetsOffNoFloodOfQuestions` counts about 200 questions, and counted 36,613.

## A damaged file came back (1003286 at 3053e74)

A part with one bad block stayed in use for the rest, and was later merged. A start before its deletion adopted it by its footer, and
held the bad block. Reading every byte of every stray would close that too, but makes a start after the loss of an index read the
whole bucket. A tombstone at the merge would have to be repeated wherever a part is removed. So the file gets one when the damage is found.

## Two rules waited for each other (2002127 at 29c020a)

A former keeper keeps the last copy in its zone while two keepers share another. Control moved a shelf out of such a crowd only once
its former keepers had left. It no longer waits, and seats the former keeper again if it can.

## Three floods behind refused writes (3023082 and 3024003 at 20774a7, 2003097 at f37b521)

Nine of 4,650 seeds ran for minutes. Counting calls by method and waits by stack showed floods in only some; a CPU profile explained the rest.

| Cause | Change | Calls in its story, before and after |
|---|---|---|
| A write that no member could save had eight rounds, each with three coordinators. Each try also left an abandoned write in a healthy log | For 2 s after a write has failed in every round, others to that shard have two rounds, over the same half second | 1,600 forwards for 100 writes; under 500 |
| Each write that a node refused had it survey the coordinator, up to 200 times a second | After 20 in a row, surveys are 100 ms apart unless a record has changed | 1,742 in 10 s; under 300 |
| Each write that waited pinged its coordinator whenever no ping was under way | A ping rests 50 ms | 4,484; under 480 |

One budget of retries for the whole node was rejected without a trial: at thousands of writes a second, a blip of 20 ms on one shard would spend it, and
then cost every shard's writes half a second.

## Late rows that were never all on three nodes (3008071 at 20774a7)

This one looked slow and was a failure: ten minutes without `converged`. Links that overflow at 16 rows had a member miss a late write about once a second. Only
keepers fetched those, and with small blocks they took the load for a backfill and waited 15 s or more. So some shard was always short.
Believing a shortage sooner would bring back the copying by id that the wait prevents. A member now takes up to 64 writes that it has never known of from
its partner's log, in one round trip. The coordinator also surveys a peer whose gap has closed, since only a node that knows of a write can tell the keepers.

## Slow checks, not slow nodes (3000050, 3006006, 3008085 and 3030009 at 20774a7)

Shelves of 300 bytes, drains and rows three days late make thousands of parts, with no loop at fault. Looking for stray files was quadratic (up to 21% of the time),
each audit decoded every part again (up to 35%), and the search for a row among refused writes took 64% of 3023082. All three are now near linear, or remembered.

## A claim that was true in between (3010106 at 20774a7)

A status call took from 7.3 to 10.9 s. A row was in three zones from 9.0 s until a drain at 10.2 s took it out of one. The check looked only at
the call's ends, and now looks at each drain too. Having status read the drains again at its end was not enough: a drain that is undone within the call escapes that.

## A hole over rows that were there (4028430 at 5a5628b)

The only copy of four writes was in a part that a failing disk could not read. A second after the disk was mended they were listed as a hole, since
such parts are read again only at growing pauses. Shorter pauses would only narrow that window. So a search for lost rows now reads those parts first, for up to a second.

## Two runs of 20,000

| Commit | Finished | Failed |
|---|---|---|
| 5a5628b, from 4009000 | 19,200 of 20,000 | 4028430 (above); 4019394, where a former keeper that stayed for its zone was taken for a shortage, which blocked the moves that end the crowding; 4032283, where rows picked out of a merged part included one that nothing claimed; 4027101, where a start on a read-only disk could not remove an old upload. All are fixed. |
| dc361b5, from 5000000 | 19,200 of 20,800 | 5011071, [fixed since](bugs/rebuild-takes-a-strangers-identity.md) |

The runs of 800 that did not finish were stopped after five to six minutes on 8 cores. Each had two to four seeds that ran for over a minute: 4021004, 4021136, 4021168
and 4021391; then 5022449, 5022604, 5024366 and 5024528. Whether those end is not known.

In 5011071 control is wiped, two of the three original nodes are replaced by empty machines, and another cluster's disk starts under the id of the third. One witness
stands against one, and the rebuild takes the stranger's identity. The true disk is then refused. `inbox.file` gives a tie to whoever came first. A rebuild should
rather wait, and say why, while two identities tie.

## The tail at 9ae66cde

The mean seed took 4 CPU-seconds, but seed 185 took 476, seed 322 took 176 and seed 412 took 106. The first guess was that a node with a failing disk
fetched without a pause. It does pause, for up to a second, and its failed fetches cost little. All three seeds send 30% of their rows late, and split shards or
shelves at tiny sizes. In its first two minutes, seed 185 makes 58,000 slices to fetch.

| Cause | Share | Change |
|---|---|---|
| Each wake of a store's janitor looked at every file that was waiting for a lease to end | 14% of 185 | They wait in order of their time |
| `CheckVouchers` looked at every write for every shard, and at a refused request's rows once for each try | 10% of 185 | The ledger keeps each shard's writes, and only the last try |
| A simulated disk added up its files whenever it was asked for its free space | 6% of 185 | It keeps a total |
| The simulator scrubbed a node every 20 ms until a damaged file's lease had ended | 5 of 412's 11 million steps | The pause doubles up to a second |
| `listingsOf` goes through all of a day's label files after each flush | 22% of 322 | None |

Seed 185 then took 130 s and seed 412 took 41, but both had other histories by then, so those are no measure of the gain. With only some of the changes, one
history of 185 took 507 s on a crowded machine. The rest of these profiles is flat, and a seed of several minutes remains about one in 500.

## New rows starved old ones (100274 at 9ae66cde)

A replaced node still lacked a row after ten minutes. Its cycles were limited to one block, and its source's head of nine rows was offered in pieces. Each cycle had the first piece
flushed and copied. Refused writes kept arriving, so the first keys always had something new, and the last were never reached. A small head now comes by id unless one cycle
can take all its pieces. With that change switched on only after the storm, the same seed converged. With default limits, such a head always fits a cycle.

## What a seed costs

At 29c020a, 300 seeds took 590 CPU-seconds on a crowded machine, or 2.0 each, and the slowest 34 s. The profile is flat: allocation is
a fifth, CBOR a sixth, the audits a tenth and the scheduler a twelfth. Nothing there was worth changing for speed alone.
