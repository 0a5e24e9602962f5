# Salvage left out a segment that its node had misread

- **Found by** an independent test of 0.8.0 on real processes.
- **How it showed.** Salvage exited 0, and said that the disk had nothing to give. A node on the same disk gave 600,000 rows.
- **Cause.** Only a background task read such segments, and salvage did not wait for it.
- **Fix.** `Store.ReadWholeLog` ends the replay and reads every segment. Salvage names the files that stay unreadable, and exits with 1.
- **Cost.** Salvage reads the flushed log too. A script that salvages a damaged disk now sees a failure.
- **Tests.** `TestLyingDiskSeeds` and `TestSalvageNamesALogThatItCannotRead`.
