# A site that was put back forgot its accepted losses

- **Found by:** an independent test of operators' commands.
- **Showed as:** after the restore, rows and groups were short and unmarked, though the backup listed their loss.
- **Cause:** a restore set marks only in another cluster.
- **Fix:** a node tells the restore what its losses cover. The backup's accepted losses beyond that are marked.
- **Cost:** such a restore needs control, and a node of this release. A partial backup's other gaps are not marked, since they may have healed; that restore exits 1.
- **Test:** `TestASiteThatWasPutBackLearnsOfItsLossesFromTheBackup`.
