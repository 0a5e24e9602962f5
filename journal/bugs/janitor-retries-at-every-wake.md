# The janitor burnt a core while its disk refused writes

- **Found by** a simulated seed that had not ended after 18 minutes. One node had run out of file descriptors.
- **First cause.** Each failed fetch left a file to delete, and each failed deletion got its own time for the next attempt. So thousands of files woke the janitor thousands of times a second, and each wake looked at them all.
- **Second cause.** At each wake it also tried to save abandoned writes. After a failed commit, that encodes the whole index.
- **Fix.** Retries of deletions fall due together, four times a second. A failed save is tried again only after its pause.
- **Wrong guess.** The encoding led the first profile, at 42%, but mending only that left the seed slow.
- **Left.** Such a node still goes on fetching slices that it cannot store.
