# A failed command to replaced control machines took back a confirmed one

**Found by** an independent test of control.

**How it showed.** Two control machines and a zone were cut off, and the two were replaced. `tenants delete --undo` succeeded on the new control. On the other side a `tenants retention` for another tenant failed twice.
Once the partition had healed, the tenant was hidden again, and would have been purged a day later. A `delete --now` was taken back in the same way.
It also showed with no replaced machine, when control was put back to a copy from before the failed command.

**Cause.** A rebuild took the whole table of rules with the highest version. The versions of two tenures cannot be compared.

**First fix.** It takes each tenant's later rule from the tables of control and of the running or sealed witnesses, and the highest floor, with [one exception](failed-purge-beats-undo.md). A rule that the present tenure has changed itself prevails
(`control/v6.go`). Within one history that gives the same table as before.

**Cost.** A rebuild makes a pass over each version of the table that its witnesses have. A command that failed on either side is likelier to hold, which the manual allows.

**What that left.** If both sides had changed the same tenant, and the new control was then restarted whole or lost its data, the higher version won. So did
[a rebuild that few nodes had heard of](rebuilt-branch-overrules-undo.md). A node with the old machines' higher version went by it, and so did peers that overheard it.

**Second fix.** From cluster version 7 [each table names those that led to it](../rival-rules.md), and a rule on which two branches disagree is unconfirmed. That page has the costs.

**Tests.** `TestAFailedCommandToReplacedControlMachinesTakesBackNoOther`, `TestACommandOutlivesItsControlAndARivalsChangeOfTheSamePolicy`, `TestARebuildThatOneNodeHeardOfTakesBackNoLaterUndo`,
`TestANodeWithARivalsPoliciesAnswersByTheCommandThatSucceeded` and `TestAJoinKeepsEveryCommandThatSucceededOrLeavesItUnconfirmed`.

**Also covers** `old-copy-rules-win`.
