# Rows that turned up after their loss was accepted raised no hole when they were lost again

**Found by** a review of the fix of [ready-without-recovered-rows](ready-without-recovered-rows.md).

**How it showed.** In the simulator, salvaged rows lost all three copies again. Status said `three_copies`, and listed no hole. Answers were marked partial before and after.

**Cause.** An acceptance stood for good, so the writes were required only while some node showed them.

**Fix.** A node that holds accepted writes counts their copies, and tells control of those that have three. The loss then lists them as recovered, and they are no longer accepted.

**Cost.** One more field in a loss, which 422e3f8 ignores. A keeper may take a minute to hear of the loss, and so to report. Rows that are lost again before they have three copies raise no hole:
nothing has called them safe.

**Test.** `TestRecoveredRowsThatAreLostAgainAreASecondHole`.
