# One tenant's slow scans kept all the memory for scans

- **Found by:** an independent test of overload.
- **Showed as:** a query of 4,000 series, which takes 10 ms, waited 15 to 27 s beside another tenant's 60 slow graphs. It waits 30 ms with the fix.
- **Cause:** the places for scans were shared by tenant, but their memory was one queue. Eight scans could reserve all of it.
- **Fix:** a tenant with several larger scans may hold or queue for only as much as it leaves to the others (`scan/tenant_budget.go`). One scan may still have any size.
- **Cost:** a tenant runs four scans of the largest size at once, and not eight, even if it is alone.
- **Test:** `TestATenantsScansLeaveMemoryForTheOthers`.
