# A stand-in's copy of older rows took the last 5% of its disk

- **Found by:** a review of the code.
- **Showed as:** a stand-in with room above the floor for a quarter of the older rows copied all of them.
- **Causes:** free space was compared with the floor once a second, and whatever was planned meanwhile could start.
  And a new member took every write after the first that it held for one that it had missed. So once it had copied some early rows, the rest became a repair, which has no floor and no throttle.
- **Fix:** each job of a bulk copy must fit above the floor. A member remembers which of its wants are from before its time. Both hold for moves too.
- **Cost:** a move of the open days now keeps to the throttle until its end, and so can take longer. That was not measured.
- **Later:** that memory ends with a restart or a split of the shard, and the rest was then fetched as a repair, down to the reserve.
  Now a stand-in copies no parts below the floor for writes that it knows of and that have two copies. They keep a repair's urgency, so nothing is slower while there is room, and after such a restart they do not keep to the throttle.
- **Tests:** `TestAStandInLeavesATwentiethOfItsDiskFree`, `TestARestartedStandInLeavesATwentiethOfItsDiskFree`, and a case of `TestWants`.
