# After a rollback, an unchanged load lost to an older change

- **Found by:** a review of the code.
- **Showed as:** a site was put back, and its rule groups were loaded as they then stood. A restore brought an edit from before that load, and the edit won.
- **Cause:** an unchanged load took a new version only above an intent or a recorded loss. A rollback leaves neither, and nor does the restore of an older backup.
- **Fix:** such a load *renews* a version that is older than the start of the node that takes the load, or that another cluster made. A renewal is a new version with a note beside it.
  Evaluators are given the version that it repeats, so no evaluation is cancelled, no owed recording is dropped, and the group does not pass for new after an outage.
- **Cost:** one more row for each change. A renewal stores the text again, at most once for each start of a node that takes loads, and does not count toward the limit on changes.
  A node of 0.7.0 takes a renewal for a change to the same rules, and counts it.
- **Limit:** two clusters that both take changes are still ordered only by the times of their versions.
- **Tests:** `TestAnUnchangedLoadOutranksWhatARollbackHid`, `TestARenewalIsNoChange` and `TestALoadBetweenTwoRestoresHolds`.
- **Not chosen:** a row for every load, which never expires. One renewal an hour, which misses a rollback within the hour.
