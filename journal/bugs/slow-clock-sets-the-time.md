# One slow clock of three sets the cluster's time after a restart (open)

- **Found by** an independent test with wrong clocks.
- **How it shows.** The cluster's time is up to a minute behind, and is not in doubt. One wrong clock [should get no good row a 400](../../docs/expiry.md#the-clusters-time), but rows that are over nine minutes ahead are then rejected as `too_new`.
  When the third machine returns, instant queries with no `time` through the slow node get a plain 200 without the last minute's rows. That lasted about a second, and once over four.
- **To repeat it.**
  1. Start three nodes on three addresses, and set one's clock 55 s back.
  2. Kill all nodes and control. Start all but one of the nodes whose clocks are right.
  3. Write a row that is dated 9.5 minutes ahead. It gets a 400, and `time()` through the slow node is 55 s behind. Both last while the third node is away.
  4. Start the third, and meanwhile write rows at the present time and query them through the slow node.

  With a clock that is 90 s slow, the row is saved and the answers are right. With one that is 55 s fast, its node evaluates queries 55 s in the future.
- **Cause.** If two machines agree within `calendar.Tolerance`, `Clock.Vote` takes the earlier for a first time, and notes the spread as `trails`. The limit on rows in `rowLimits` ignores that.
  `member.Clock.Present` uses it only to accept the node's own wall clock, which on this node is the wrong one.
- **A possible fix,** not tried. While the spread is over a second or two, answer 503 to queries with no `time` and to rows that seem too new by less than the spread. A fix in the nodes alone needs the test to move there.
- **Test.** `TestKnownOneSlowClockOfThreeDoesNotSetTheTime`.
