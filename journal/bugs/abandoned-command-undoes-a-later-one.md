# An interrupted command woke with its node, and undid a later one

- **Found by** an independent test of operators' commands. A review of the code found the same cause in six more commands.
- **How it showed.** `tenants retention NAME 1d` hung on a frozen node, and was interrupted. `30d` succeeded through another. The first node woke, and the retention was a day again.
- **Cause.** The node read a command's basis when it handled the request, and read a fresh one after a conflict. A drain, a forget, a throttle and `restore --abandon` had no basis, and `--all` meant whatever was open on arrival.
- **Fix.** A command takes two calls. The first returns a basis, and the second carries it. A conflict goes to the client as a 412.
  The basis is control's epoch for tenants, drains, the throttle and `--abandon`; a count of the node's starts and drains for a forget; and a hash of the open ids for `--all`.
  A command that changes nothing takes an epoch too, as does a restore that finds its marks in place, and an undo that finds no deletion. A request whose effect already holds succeeds, so a duplicate is no conflict.
- **Rejected.** Sending the ids of `--all`: a lost zone can have more holes than a request has parameters.
- **Cost.** One more call to a node and to control for each command. A command fails, and must be repeated, if control is rebuilt or moves the tenant's horizon between the two calls.
- **Left.** A client that makes one call has [less protection](one-call-clients.md). Nodes of 0.7.0 behave as they did.
- **Tests.** `TestNoAbandonedCommandUndoesALaterOne` and the other stories of `abandoned_test.go`, with five planted bugs, and `TestARequestThatArrivesLateUndoesNoLaterCommand`.

## Every site

| A late request for | Verdict | Test |
|---|---|---|
| `tenants delete`, `retention` and the rest | Fixed. The node's loop that fetched a fresh basis is gone. | `TestNoAbandonedCommandUndoesALaterOne` |
| `drain` and `throttle` | Fixed | The same |
| `forget` | Fixed | `TestAnAbandonedForgetSparesANodeThatHasComeBack` |
| `holes accept --all` and `dismiss --all` | Fixed | `TestAnAbandonedCommandForAllSettlesNoLaterDoubt` |
| `restore --abandon` | Fixed | `TestAnAbandonedEndOfARestoreLiftsNoLaterMarks` |
| Rule groups and `tenants limits` | Fixed. The first call saves an intent. | `TestAnAbandonedChangeOfGroupsOrLimitsUndoesNoLaterOne` |
| A purge that is repeated after a rollback | [Fixed](repeated-purge-erases-reopened-rows.md) | `TestARepeatedPurgeSparesTheRowsAfterItsFloor` |
| Any of them, from a client that makes one call | [Fixed as far as it can be](one-call-clients.md) | `TestAOneCallCommandIsDroppedIfItsClientHasGone` |

On real processes, late requests for tenants, a drain, limits and a group also changed nothing across a rebuild and a rollback of control. A late drain did undo an undo that a control of 0.7.0 had confirmed, since that release records none that changes nothing.
