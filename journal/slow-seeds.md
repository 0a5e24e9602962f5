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

## What a seed costs

At 29c020a, 300 seeds took 590 CPU-seconds on a crowded machine, or 2.0 each, and the slowest 34 s. The profile is flat: allocation is
a fifth, CBOR a sixth, the audits a tenth and the scheduler a twelfth. Nothing there was worth changing for speed alone.
