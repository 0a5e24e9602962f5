# After a settled loss, deleting a misspelt group succeeded

- **Found by:** an independent test of operators' commands.
- **Showed as:** "Deleted." and exit 0, while the group that was meant stayed.
- **Cause:** the fix of [reload-after-a-loss-is-undone](reload-after-a-loss-is-undone.md) took any name for one that a loss may hide.
- **Fix:** once the loss is settled, the deletion is still stored, and the reply is a 404.
- **Cost:** until then, a misspelt name gets a 202.
- **Test:** `TestTheMarkOfADoubtOnGroupsAndLimitsLastsUntilItIsSettled`.
