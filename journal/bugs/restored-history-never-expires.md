# After a rollback past a purge of series, the old history could not be expired

- **Found by** an independent test.
- **How it showed.** `expire --superseded` exited 1 and asked for a restore, which changed nothing.
- **Cause.** The restore gave the erased files' rows under new names, and the expiry looked only for the old ones.
- **Fix.** `place.Salt` derives every such name, and the expiry looks under those that a restore of the history gives.
- **Cost.** A history that was restored only in selections still needs one whole restore.
- **Test.** `TestMarkSeeds`.
