# One unreadable sector stopped a salvage for good

**Found by** an independent test of the operator's tools.

**How it showed.** Every run ended at the same I/O error, with 3,840 of 38,400 rows given. The later days' files were intact.

**Cause.** Salvage leaned on what a running node does in the background. The store only queues a check after an I/O error, so the part was still listed, and salvage took
that for a failure. The same went for a file of the directory that could not be opened, and for its label.

**Fix.** After a failed read, salvage has the store read that day's wanted files at once, and offers again (`internal/node/salvage/give.go`). A file that cannot be
opened counts as damage, so the disk gives its rows and settles no doubt.

**Cost.** A day with a bad sector is read twice.

**Tests.** `TestSalvageGoesOnPastAPartThatCannotBeRead`, `TestSalvageGoesOnPastAFileThatCannotBeOpened`.
