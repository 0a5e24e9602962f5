# A lost change came back, and undid a later load

- **Found by:** an independent test of rules.
- **Showed as:** a group was loaded again after an accepted loss. A restore then brought the lost deletion, which won.
- **Cause:** an unchanged load took no new version unless it met an intent, and the loss had taken the intent too. Deleting a group that was lost stored nothing at all.
- **Fix:** a change goes above the time at which any loss that covers the tenant's groups was recorded. A deletion is then stored even if no group is found, and one of a namespace gets a head of its own.
- **Cost:** one more version of each group after a loss. The first deletion of an unknown name then gets a 202, and not a 404. A node of 0.7.0 ignores a namespace's head.
- **Test:** `TestALostChangeThatIsRestoredUndoesNoLaterOne`.
- **Not chosen:** a new version for every load, which grows without end under a job that loads each minute. Where no loss is recorded, [a renewal](unchanged-load-after-a-rollback.md) does the same work.
