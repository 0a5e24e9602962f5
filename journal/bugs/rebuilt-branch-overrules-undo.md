# A rebuild that one node had heard of took back later commands

- **Found by:** an independent test of deletion. b277ae0 has it too.
- **Showed as:** control was rebuilt, and only one node heard of that. Control was then started from a backup, and confirmed an `--undo`. After the heal the tenant was hidden again.
- **Cause:** the join passed over any table from before a rebuild, control's own too.
- **Fix:** what the present tenure has changed itself prevails there as well.
- **Left until cluster version 7:** if control is emptied a second time in place of the backup, no tenure has the change as its own. That is [`old-control-rules-win`](old-control-rules-win.md).
- **Cost:** none.
- **Test:** a case of `TestARebuildKeepsTheChangesOfRulesOnBothBranches`.
