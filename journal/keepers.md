# Handing past days to keepers

## The problem

A wiped disk refilled at one disk's speed, and a forgotten node at 3.3 times that: nine hours and three for 5 TB, while the rest of the zone
stood idle. A large tenant's seat had a third of a node's bytes and two sources. The design study compared five ways to spread history on
paper, and chose keepers that never vouch:

| Option | Why it lost |
|---|---|
| Many more seats for each node | More calls for each write and query of a large tenant, which is already what grows with the fleet |
| A free choice of three nodes for each shard every few days | 720 sets for each node: four destroyed nodes lose something 3.6% of the time |
| Fixed sets of three that vouch for their days | All 13 vouching rules would govern 104 records a node, not 24, and a stale map could lose an answer |
| A bucket shared by the zone | One death takes out 10 TB |

This page is about what changed between that design and the code. None of these options was built twice; the reasons are arguments, and are
marked where a test or a run bears them out.

## Who starts the conversation

| Option | |
|---|---|
| Keepers poll every holder, as members poll their partners | A keeper of 250 shelves has all 400 nodes for partners. That is 800 tasks and 400 calls every 15 s at rest, and it still cannot find an old disk that no record lists. |
| Holders push rows | A second transfer path, with its own throttle, and three senders for every row |
| **Whoever has unconfirmed rows asks; being asked tells the keeper** | Chosen. At rest nobody asks. The question that a holder needs for deleting is the same one that offers the rows, so hand-over, late rows, strays and salvage are one loop. |

The first draft let the keeper fetch from whoever had asked. It then saw one copy where there were three, and fetched every daily hand-over as urgent.
A keeper that is told it lacks something now asks all holders, and waits 200 ms for stragglers before it judges.

A gap found by reasoning about the simulator's ten-minute deadline: rows that reach the keepers from a node that is no member (an old disk,
a former holder's unsaved write) were unknown to the members until the half-hourly round. A keeper that has gained rows now sends its digest to the other
holders. Sending it to fellow keepers too would have made two busy keepers ask each other twenty times a second for ever.

## Closing a day is not a version of every shelf

The design made closing a day a new version of each shelf: 33,000 records rewritten at 02:00. All that the rule needs is a total order that a node adopts
before it answers. So the first open day is one fleet-wide number that only rises, and answers count together at one (version, open day).

The design also had a newer version *cancel* a deletion. The model showed that a deletion already at the disk cannot be cancelled, and that a returning keeper and its
replacement could then both delete. A node now answers no question while it deletes.

## Every node has every shelf

A node needs the shelves that it keeps, those under its seats, those on which it has strays, and those that its queries touch. Tracking those four sets
looked like more code and more ways to be stale than sending everything: about 40 bytes a shelf, 1.3 MB at 400 nodes, once at a start. Only a node's own
shelves are stored, and apart from its shards' records, so that a change of seats does not rewrite them.

## Keepers do not keep exact time bounds

A member keeps, for each stream of writes, which of them have rows in each quarter of an hour: 96 entries a stream a day. A keeper overlaps about ten
times as many streams as a member, which would have made known, the index and the mirror ten times as large. It keeps one entry a stream: any time that day.
That also removed a call, since a member that learns from keepers has no exact bounds to ask for. The price was that a hole in such writes refused a whole day, until keepers [gave their parts' times](bugs/gap-a-day-wide.md).

## Holes ask twice, everywhere

One search serves holes, disowning and the narrowing of doubts, on open days too. The design asked twice only for holes; the model found that narrowing after
one round gives a silently short answer.

## A seat costs what changed

The design let a stand-in inherit only the *days* on which the two staying members differ, by digests. Deciding which days takes either two rounds or a baseline
that both sides agree on, and under steady late rows a second round may never match the first. The extents of 88 days are only 9 KB; what was dear was their time
bounds, and storing and then releasing them. So the stand-in takes both lists without bounds, and inherits the *writes* that only one of them has.

That leaves a member that does not know history. If it keeps the seat and the other two then lose their disks, nothing would show that its word on old days is empty.
So its seat is marked partial until it has inherited the rest.

## Wrong guesses in the tests

Four of the first 23 planted bugs went uncaught, each for a reason worth knowing:

| Planted | Why the story still passed |
|---|---|
| Deleting rows forgets their writes | The member learnt them again from the keepers within 50 ms. The story now looks every millisecond. |
| Rows being fetched do not count | The sources' files were deleted, but still open, and served each other. The story now rots them. |
| A hole is declared while a node is unheard | The starved fetches counted as rows on their way |
| A stand-in's knowledge will do for narrowing | The new mark guarded it a second time, so the old condition was removed |
