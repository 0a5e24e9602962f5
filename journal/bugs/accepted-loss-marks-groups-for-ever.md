# After an accepted loss, `rules list` failed for ever

- **Found by:** a review of the project's records.
- **Showed as:** the warning stayed once every group had been loaded again.
- **Cause:** a mark ends when its rows expire, and groups never do. No load shows that nothing else was lost.
- **Fix:** `stemma holes settle` records the operator's word that groups and limits are right. A hole's mark on them also ends when its writes have three copies again.
  The loss stays in the record, so that later changes still go above what it took. `status/limits` confirms the limits before it answers, so they are current right after a restore. Its count of series is a cache, and can still be ten seconds old.
- **Cost:** a control of 0.7.0 drops the word, and the marks return.
- **Test:** `TestTheMarkOfADoubtOnGroupsAndLimitsLastsUntilItIsSettled`, the same for a hole, and `TestTheMarkOfAHoleOnGroupsEndsWhenItIsRestored`.
