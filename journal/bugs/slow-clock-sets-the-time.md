# One slow clock of three set the cluster's time after a restart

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
- **Fix.** Control tells how far its first time may be behind, until a vote narrows that, and nodes carry this over a restart of control. While it is over 2 s, they answer 503 to queries with no `time`, and to rows that seem too new.
  Having no time at all would have stopped every write after ten minutes, for a skew of a few seconds. Going by `trails` would have put a good running time in doubt whenever one clock is wrong and another machine is down.
- **Tests.** Those of `internal/lab/sim/slow_clock_test.go`, which take the place of the marked test of `calendar.Clock`, since the nodes now decide.
