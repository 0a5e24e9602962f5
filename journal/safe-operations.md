# Making the obvious operation safe

Six ordinary operations lost rows, or reported a safety that was not there. All were found by doing them the way that a
script or a hurried operator would. The common fault was to take a cheap signal for the fact that it usually implies.

| Signal | Was taken for | Failed when |
|---|---|---|
| The node has registered | Its rows are safe | Disks were replaced in turn. An empty node was ready in 0.3 s, and with slow refills three quarters of the bytes were lost. |
| Control does not hear the node | Nobody needs its disk | One node in each zone was stopped and forgotten. |
| Listed parts cover a file | The file is garbage | The index was older than a merge whose DELETEs were on their way. |
| A write precedes the first that a joiner holds | It is history, on three disks | It was made during the move, and neither leaver nor joiner got it. |
| No member knows a write | Nobody has it | The answer had a gap, and a former holder had the rows. |
| A zone has no live node | The zone is gone | Its other node was restarting during a drain. |

## Readiness

| Option | Verdict |
|---|---|
| Unready while the node has wants | Under live writes there is always one in flight. One rotten part on each node would take the fleet out of its load balancer. |
| Unready while control's mark of rule 9 is set | The mark ends with proof, in milliseconds, and a sealed start on an empty disk has none. |
| Unready until its own seats are full | A disk swap takes over 15 s, so stand-ins hold the seats, and the node has none. A former holder with an empty disk also releases at once, and leaves the record. |
| **Remember the keys of its shards at the start, and wait until whoever has its place there holds all that it knows** | Chosen. |

Known less held is the right measure because a missed write is not in known. The target is thus fixed, however fast writes come.

The keys are stored in the same index edit that gives the disk its id. From that edit on the disk looks neither empty nor old, so a
separate write would leave a moment in which a crash ends the wait. Control needed no change: a start already learns the highest commit
count that was witnessed.

Two cases are left out. A start that finds damage is taken for rot even if its count is low, since rot lowers it too. A stand-in does not
wait for its borrowed seats, whose history it never fetches.

## Forget

The test is the one that queries use: two other proven members know every saved write, and running nodes must hold all that they know.
Counting the members that are up is not enough, since a former holder can have the last copy. It runs in the node that takes the command,
because control knows nothing of rows. It needs no lock: of two members of a shard that are down, neither passes.

## A file that an old index never saw

| Option | Verdict |
|---|---|
| Keep covered files only when control says that the disk is old | Control hears the commit count every few seconds, and DELETEs in flight are from just those seconds. |
| Leave the file alone, and decide later | Once the inputs vanish, queries see a hole until the decision. |
| Delete it only if the catalog names it | Built first. A folded catalog forgets real garbage, which was then kept: a test with a catalog of 8 claims showed it. |
| **Delete it only if this index removed it; adopt any other** | Chosen. A crash between a merge's upload and its edit now costs a duplicate until the next merge. |

The same fault was in two more places. A fetch drops parts that others cover, and on an empty disk that dropped a merge's output in favour of
its doomed inputs. And a part whose release the old index never saw counted as a copy until the next scrub. So for about nine minutes after a
start on an empty or old disk with parts in its bucket, nothing is dropped for being covered, and the bucket is listed 11 more times.

## Moves and zones

History is now what the joiner inherited *and* the leaver holds. Either half alone misses some writes: those before the joiner's catch-up are
inherited, and a leaver that is away cannot say what it holds.

A zone counts until its last node is drained, forgotten or quiet for `--replace-after`. Letting the drain go on and moving the seats back later
would copy everything twice, and leave two copies in one zone meanwhile. Two stories had relied on the old behaviour without meaning to: one drained a node
whose zone's other node it had cut off from control.

## The last copy in a zone

Release counted copies and not zones. A zone's only node that came back after its seats had gone to the other two deleted its rows, and then
fetched them again; meanwhile they were in two zones. It now keeps them while the owners share a zone. Keeping them always would stop a zone from being
drained away, and a full disk from shedding, so control excuses those two cases in the heartbeat's reply. A node that has heard nothing keeps its copy.

## Twelve disks in turn

Twelve nodes at default settings, but for `--memory-bytes 1GiB --cores 2`, shared three cores of one machine. They had 2.4 million rows of a past day, and took live rows and a backfill.
Each disk was replaced as soon as the last node was ready. There was one run of each kind.

| Replaced | Ready after | `three_copies` just after that | Rows saved | Rows exported at the end | `verify` |
|---|---|---|---|---|---|
| The whole disk, and the seal | 0.3 to 6.4 s | 12 of 12 times | 4,112,700 | All | Passed |
| The bucket's disk alone | 0.3 to 0.8 s | 12 of 12 times | 3,657,900 | All | Passed |

The copies at readiness are as status counted them. The simulator is what compares that count with the disks.
