# A restore that lacked rows exited 0

- **Found by** a review of the manual.
- **How it showed.** The restore of a partial backup listed its gaps, and exited 0. So did one that left out a tenant which had yet to be reopened.
- **Cause.** Only damage counted as a failure.
- **Fix.** Both exit 1, after restoring all that they can. `--json` gives the reason as `incomplete`.
- **Left.** An `intact` backup still exits 0. One that lacks a tenant has [the same bytes](d3e39d4-purge-unnoticed.md) as one that does not, so the only other choice is to fail every restore of a backup of 0.6.0.
  The manual also said that a confirmed `tenants` command may be lost. That takes the loss of control's disks and of both members' copies, which are all that it has. A reboot loses none.
- **Test.** `TestARestoreOfAPartialBackupIsIncomplete`.
