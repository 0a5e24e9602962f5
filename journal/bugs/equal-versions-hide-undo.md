# Two tables of rules with one version were taken for the same

- **Found by:** an independent test of deletion. b277ae0 has it too.
- **Showed as:** a `tenants retention` failed, and one node heard of it. Control was put back or replaced, and gave an `--undo` of another tenant the same version.
  After a restart of control, that node hid the tenant for good. After the loss of control's data, all nodes could.
- **Cause:** a version was taken to name one table: when control sent a node only the changes since, and when a rebuild asked only one witness of each version for its table.
- **Fix:** a node that comes from another tenure gets the whole table, and stores it if it differs. A rebuild asks one witness of each version and tenure.
- **Cost:** after a restart of all control processes, each node is sent the table once.
- **Test:** `TestAFailedCommandWithTheVersionOfAnUndoDoesNotTakeItBack`.
