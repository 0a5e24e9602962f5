# A tenant that was alone kept every scan from a newcomer

- **Found by:** an independent test of overload.
- **Showed as:** a query for ten series waited 27 s behind another tenant's 60 slow ones. It waits 0.4 s with the fix.
- **Cause:** a lone tenant may take all places, and a newcomer had to wait for one to be left.
- **Fix:** what a tenant holds beyond its half does not count against the others. The same goes for large pages, loans and the ruler's places.
- **Cost:** until those scans end, half as many again may run. Their memory still comes from one budget.
- **Test:** `TestNewcomersDoNotWaitForWhatATenantTookWhileAlone`.
- **Not chosen:** breaking the surplus scans off, which would throw their work away.
