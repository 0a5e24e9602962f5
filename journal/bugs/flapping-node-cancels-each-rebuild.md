# A node whose visits lasted over five minutes cancelled every rebuild

- **Found by:** reading the code, when the short wait was added.
- **Showed as:** nothing in a run. Each welcome has the successors delete what they have copied, so a rebuild that took longer than the node's absences would never end.
- **Cause:** the time that a node must be back doubled only up to five minutes, and a failover of control forgot it. In a small fleet, the dead node and one silent receiver also set the brake, so that receiver kept its share.
- **Fix:** that time doubles up to `--replace-after`, and is stored with the node's other waits. The fleet is balanced without the node meanwhile. A node whose wait has ended [does not help to set the brake](second-failed-disk-never-rebuilt.md).
- **Cost:** a node that is rebuilt twice within three hours waits for its past days for up to as long. Control stores its stay about 170 times in that period.
- **Test:** `TestNeitherLongVisitsNorFailoversCancelEachRebuild` and `TestANodeThatWasGivenUpDoesNotHelpToSetTheBrake`.
