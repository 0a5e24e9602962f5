# A restore passed over a superseded history's damaged manifest in silence

- **Found by** an independent test, on real processes. No release has it.
- **How it showed.** A site was put back past a purge, and a new history began. If the last manifest of the old history was damaged, a plain `restore` succeeded without the rows that had been saved after the site's cold copy.
- **Cause.** The restore took each other history's newest *intact* manifest. That suits a backup, which goes on to find later files by their footers. In a superseded history no backup follows.
- **Fix.** The restore reads the footers of the files that are later than that manifest, with the purges that they name. So it also gives what an interrupted last backup had copied. A manifest that it cannot read counts as damage, and it exits 1.
- **Cost.** Files of 0.6.0 and earlier name no purges, so for those it only reports the damage.
- **Test.** `TestARestoreTakesTheFilesOfAnotherHistoryThatNoManifestLists`.
