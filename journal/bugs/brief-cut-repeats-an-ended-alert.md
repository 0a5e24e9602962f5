# A node that is cut off for seconds sends an alert that has ended

**Found** by the simulator.

**How it showed.** During a cut of 25 s, the other nodes resolved an alert. The lone node then sent it as firing.

**Cause.** A lone node cannot tell a cut from the others' loss, so it keeps every group's alerts firing. It began to at once, though Alertmanager keeps an alert for four minutes.

**Fix.** It sends nothing until 30 s after it last knew of a lease.

**Cost.** In an outage, one repeat of each alert may come up to 30 s later. A longer cut still repeats ended alerts, as the manual says.

**Test.** `TestANodeThatIsBrieflyCutOffRepeatsNoEndedAlert`.
