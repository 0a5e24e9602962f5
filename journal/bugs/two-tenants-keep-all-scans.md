# Two tenants with slow queries kept every scan from the others

- **Found by:** an independent test of overload.
- **Showed as:** a query for ten series waited 27 s behind two other tenants' 30 slow ones each.
- **Cause:** each tenant may hold half of the places, so two held all, and a scan keeps its place for a whole page.
- **Fix:** there are as many places again, each for a tenant that holds no other.
- **Cost:** twice as many scans can run at once. Their memory still comes from one budget.
- **Test:** `TestTwoTenantsDoNotKeepEveryScanFromTheOthers`.
- **Likewise:** the places for [large scans and large pages](two-tenants-keep-large-pages.md).
