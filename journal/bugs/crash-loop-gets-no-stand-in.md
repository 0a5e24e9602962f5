# A node in a crash loop never got a stand-in

**Found by** an independent test of control.

**How it showed.** It was killed just after each start, every 10 s. After 90 s it still had its seats, and a second failure gave 503s.

**Cause.** Each registration ended the node's quiet time, which is all that stand-ins and replacement go by.

**Fix.** From the third start in a row that is heard for less than `--stand-in-after`, the absences add up. Once they come to that time the node counts as away,
until a start lasts as long.

**Cost.** After such a loop the seats come back `--stand-in-after` later.

**Test.** `TestANodeInACrashLoopGetsStandIns`.
