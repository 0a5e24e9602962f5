# A start beside an empty control threw away what the seal knew

- **Found by:** an independent test of [the fix for failed starts](failed-start-drops-the-seal.md).
- **Showed as:** half the saved rows, after control and two members had started once on empty directories, and were then put back to snapshots.
- **Cause:** such a start may be of a new cluster, so it merged nothing, and overwrote the seal. A rebuild would have marked it, but none followed.
- **Fix:** it sets the seal aside under its cluster's identity, and the next start in that cluster merges it. Refusing the start was not chosen, since a cluster that is made again on emptied directories would wait for ever.
- **Cost:** the seal of a cluster that never returns stays in tmpfs until a reboot.
- **Test:** `TestRule7AStartOnEmptyDisksBesideAnEmptyControlKeepsWhatTheSealKnows`.
