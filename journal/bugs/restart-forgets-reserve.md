# After a restart a node called its disk full

**Found by** an independent test of the whole system.

**How it showed.** With a sixth of each disk free and every reserve whole, all writes got a 503 after a restart.

**Cause.** The reserve's size was only in memory, and was 0 after a start or a draw. So all of it had to be free a second time.

**Fix.** The size is the file's. It counts as 0 only while a write that drew on it is under way. A flush also trims a reserve that has become too large.

**Cost.** None.

**Test.** `TestARestartCountsTheReserveThatIsThere`, `TestWhatIsLeftOfTheReserveCounts`, `TestAFlushGivesBackTheReserveOfItsRows`.
