# After a short pause, a node's queries with no time missed saved rows

**Found by** an independent test of clients.

**How it showed.** After a pause of 3 s a node's time trailed by 2.3 s, until its next heartbeat or for as long as control was down. An instant query then gave an
unmarked answer without a row that had just been saved.

**Cause.** Control holds a heartbeat, so its reply nearly always waits out a pause. The node took the time in it for the present, if that was within a minute of its own.

**Fix.** A reply can be late, and never early. A later time is taken at once, and an earlier one only after three replies in a row over 10 s, and then the least late of them
(`goBack` in `internal/node/member/clock.go`). That also keeps the ordinary delays of replies out of a node's time, but for the shortest.

**Cost.** When the cluster's time does go back by under a minute, nodes follow 10 to 15 s later.

**Left.** The least delay, and that of a start's first reply, which has nothing to be compared with. See [query-time-trails](query-time-trails.md).

**Test.** `TestOnlyALastingDifferenceSetsANodesTimeBack`.
