# A failed command to replaced control machines took back a confirmed one (partly fixed)

**Found by** an independent test of control.

**How it showed.** Two control machines and a zone were cut off, and the two were replaced. `tenants delete --undo` succeeded on the new control. On the other side a `tenants retention` for another tenant failed twice.
Once the partition had healed, the tenant was hidden again, and would have been purged a day later. A `delete --now` was taken back in the same way.
It also showed with no replaced machine, when control was put back to a copy from before the failed command.

**Cause.** A rebuild took the whole table of rules with the highest version. The versions of two tenures cannot be compared.

**Fix.** It takes each tenant's later rule from the tables of control and of the running or sealed witnesses, and the highest floor, with [one exception](failed-purge-beats-undo.md). A rule that the present tenure has changed itself prevails
(`control/rivalrules.go`). Within one history that gives the same table as before.

**Cost.** A rebuild makes a pass over each version of the table that its witnesses have. A command that failed on either side is likelier to hold, which the manual allows.

**Left open.** The table does not say which tenure wrote it. Adding that, as the orders have, changes what nodes store and how they compare rules with their peers, and was not tried.

- If both sides changed the same tenant, and the new control was then restarted whole or lost its data, the higher version wins. No purge is taken back. Without control's own table, only running or sealed nodes add to the highest.
- A node that has the old machines' higher version goes by it until it reaches the new control. Peers that overhear it go by its rule for that tenant until control's version is higher, or they restart.
- [A rebuild that few nodes heard of](rebuilt-branch-overrules-undo.md) wins if control loses its data again.

**Tests.** `TestAFailedCommandToReplacedControlMachinesTakesBackNoOther` and `TestARebuildKeepsTheChangesOfRulesOnBothBranches`.
`TestKnownAnInheritedUndoOutlivesAChangeOfTheSameRuleByReplacedMachines` is expected to fail.

**Also covers** `old-copy-rules-win`.
