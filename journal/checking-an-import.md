# Checking an import against its source

## The problem

The importer of 0.7.0 counted what it had sent, and compared the cluster with that. An independent test found eleven bugs that such a check cannot see,
since they lay in the listing, the cutting and the labelling that came before it. Rows were also sent as they were read, and cannot be taken back.

## The design

A block is read three times: to check it, to find its labels and a digest of each series, and to send it. The cluster is read before and after.

| Question | Options | Chosen |
|---|---|---|
| Has the cluster every row? | Counts let live rows make up for missing ones. An exact comparison needs the block open during an export, and so either one export for each of Mimir's shards, or all of them on disk at once. | One export for all the blocks of a range, with a digest for each series. Only a series whose digests differ is compared row by row, with its block opened again. |
| Has the record outlived a rollback? | A site that is rolled back whole keeps its identity, and cannot tell. One witness row for each block misses a rollback into the middle of it. | The record has the digest of the whole export, and a later run exports again. |
| Is a live row the block's row? | They differ in empty buckets, starts and the type of a stale marker. | A row's hash leaves those out, and a row that the cluster shows is [sent as the cluster has it](bugs/import-confirms-unsaved-rows.md). |

## What it costs

`BenchmarkImportBlocks`, on 32 idle cores, in three alternating runs:

| Build | Million rows a second |
|---|---|
| dc5bc7ff | 4.8, 4.6, 5.2 |
| 81b4eb74 | 2.7, 2.2, 2.6 |

A run that resumes, or a dry run, first exports all that is recorded. Memory grows with the series of the blocks that overlap, by a few entries in maps, and not with their rows. With 2,000 series, an independent test measured 56 MiB for a million rows, and 72 MiB for 40 million.

## What it cannot see

- A flipped bit in a block's external labels. Nothing else records them.
- Two series that get the same labels in imports from different sources.
