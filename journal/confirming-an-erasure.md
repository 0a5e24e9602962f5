# Confirming an erasure

`clean_tombstones`, `series show`, `tenants show` and `reopen` say that rows are gone when a search finds none. In 0.8.0 that search took minutes beside running merges, and took whatever it could not see for clean. Independent tests found a leaked label on disk after a 204 in four ways: [a merge](bugs/merge-hides-rows-from-the-search.md), [a pack](bugs/erased-rows-stay-in-a-pack.md), [a damaged log](bugs/erased-rows-stay-in-a-damaged-log.md) and [a draft](bugs/label-draft-keeps-an-erased-label.md). The search also [never ended on S3](bugs/erasure-never-confirmed-on-s3.md), and [was costly to repeat](bugs/empty-deletion-costs-the-fleet.md).

## The rule

A node takes the files that its store tracks at one instant, and each must be shown clean.

| File | Verdict |
|---|---|
| A part, listed or waiting to be deleted | By its bounds, or by reading it once. |
| One that has gone before it was read | None. The search takes another instant. |
| One that a flush or a merge is writing | That of its sources, which stay meanwhile. |
| One that is being fetched | By the bounds of its source, or else none yet. |
| A log segment | By reading what was added since the last search. A torn, damaged or unopened one is not clean. |
| A label file | By reading it once. That stands while its footer is the same, and the node holds the rows for which the file may list a selected series. |
| An upload, a draft or a pack's gap that could not be removed | Not clean. Each search tries again. |

Nodes answer at different times, and rows move between them. So two rounds must find nothing, and each node then says how long ago the latest rows came that it has since got rid of. If that was before the first round, no node had the rows between the two rounds. That last question waits for cluster version 9.

## Options

| Option | Outcome |
|---|---|
| List again until a listing has nothing new | Not built. It may never end under steady merges, and misses a move to a node that has answered. |
| Wait for an instant at which every file has a verdict | Not built. The active segment always has newer writes, and some merge is nearly always writing. Judging the files of a past instant needs no quiet. |
| Pin the files of that instant | Not built. A long search would keep every merge's inputs on the disk. |
| Pass a verdict on from a merge's inputs to its output | Not built. The eraser reads each new part once anyway, and the search uses its verdict. |
| Count every arrival between the rounds | Not built. No erasure would be confirmed during a heal. Rows that have stayed are found by the second round, so only those that came and went matter. |

The first attempt trusted a label file's verdict by its name. The simulator swapped the file beneath it, and found the marker after a 204.

## Numbers

Each is one run on a shared machine.

| Case | 0.8.0 | Now |
|---|---|---|
| 5,000 blocks on a bucket with 30 ms for a request | 503 after 161 s, every time | 204 after 4 s |
| The first call, with 4 million rows in the logs | 15 CPU-seconds | 3 |
| Work after the clients of six repeats had gone | 30 CPU-seconds | 0 |

## What it does not cover

Rows that are in a message at that instant are on no disk. The node that gets them hides and erases them.
