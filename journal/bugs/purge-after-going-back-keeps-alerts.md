# After going back to 0.7.0, a purge leaves a tenant's alerts on disk

**Found** by an independent test of the fixes to rules.

**How it showed.** `tenants show` gave 0 B, and each node's file `alerts` still had the tenant's labels.

**Cause.** That release does not know the file.

**Fix.** None is possible in it. The steps for going back say to delete the file.

**Cost.** A manual step. In this release, the file may also lag a purge by one save, which is usually 2 s.

**Test.** `TestAPurgeErasesTheNotesOnATenantsAlerts`, for this release.
