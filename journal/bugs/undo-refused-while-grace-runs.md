# A deletion could not be undone while its grace ran on

- **Found by:** an independent test of [rule 15](old-control-revives-deletion.md), which caused it.
- **Showed as:** `tenants delete --undo` refused after a power cut, for as long as one of three nodes stayed away.
- **Cause:** every change of the rules waited for half the shards to be confirmed, and the count of the grace did not.
- **Fix:** that count stands still too, and the error names the missing nodes.
- **Later:** the undo [no longer waits](undo-waits-for-an-absent-node.md).
- **Test:** `TestNoGracePassesWhileThePoliciesCannotChange`.
- **Attempt that failed:** letting an undo go by two members without seals. With old copies of control's disks and of one of theirs, its new version hid
  a later undo for another tenant, whose rows would then be purged: `TestRule15AnUndoUnderAnOldControlDiscardsNoOtherTenantsPolicy`.
