# After going back to 0.7.0, a purge leaves a tenant's alerts on disk

**Found** by an independent test of the fixes to rules.

**How it showed.** `tenants show` gave 0 B, and each node's file `alerts` still had the tenant's labels.

**Cause.** That release does not know the file.

**Fix.** It deletes every file whose name ends in `.tmp` when it starts. The notes are now in `alerts.kept.tmp`, which this release spares.

**Cost.** A node that goes back and forward again gets its notes from its partners. The file may lag a purge by one save, which is usually 2 s.

**Test.** `TestGoingBackToTheLastPatchErasesTheNotesOnAlerts`.
