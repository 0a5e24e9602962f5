# A node on an empty disk was ready while its late rows were short of a copy

**Found by** three independent tests, of past days, of a record of clients and of the operator's tools.

**How it showed.** Disks were replaced in turn, each once the last node was ready, during a backfill. Each node was ready within a second, and after the third
all 100,000 saved rows were gone.

**Cause.** Readiness had two checks of its own: the open days of the node's seats, and the shelves that named it. Late rows that it had held as a member were in
neither.

**Fix.** Both checks are deleted. A start that has lost rows takes the census that status takes, over all keys, since it cannot know which rows it had. Members
list the writes that are short of a copy (`repair/owed.go`), and the node waits for those that were so at the first count of their shard (`admin/arrears.go`).
Later writes never enter that set, so a steady load cannot prolong the wait. Holes are left out. So are rows whose other owners all have them and whose last
owner is away, unless the records suggest that this node took the third copy with it: in a large fleet some node is always away. A stand-in that has lost its
disk now fetches the seat's open days, as it cannot tell its own rows from older ones.

**What did not work.** Counting three copies in any zones ended the wait while status still said that `three_copies` was false, so the zones count too.

**Cost.** Such a node also waits for any other rebuild that is under way. It takes a census up to once a second, or once in 20 ms times the nodes, and a fifth
as often while it is fetching.

**Limit.** A keeper that is away is taken to have the rows that the other two have, unless it [may have taken this node's
place](wiped-waits-for-absent-node.md).

**Tests.** `TestAMemberIsNotReadyUntilItsLateRowsHaveThreeCopies` and `TestAWipedStandInGetsItsRowsBack`. The simulator checks the disks whenever a refill ends,
and `TestEveryDiskIsReplacedInTurnUnderLateRowsAndMoves` shows with a planted bug that it does.
